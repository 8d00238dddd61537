//! The contents of one append: a label, the time at which it was sent, then records. A frame with no record renews the lease.

use rankfs_proto::{Epoch, Instant};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Seq,
    failure::{Fallible, Flaw},
    format::{
        self,
        envelope::{HEADER_BYTES, Place, READABLE},
        row::Row,
    },
    objects::Id,
};

const END: u8 = 0;
const ROW: u8 = 1;
const EDIT: u8 = 2;
/// Only straight after the label.
const SENT: u8 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub epoch: Epoch,
    /// The last record before this frame.
    pub after: Seq,
    /// The manifest's version, so that followers need not poll it.
    pub manifest: u64,
    /// The bytes from this offset up to this frame were a torn or abandoned tail, and are void.
    pub cut: Option<u64>,
    /// So many bytes have been abandoned since the last record. It is zero in a frame that has records.
    pub abandoned: u64,
    /// This frame ends its segment.
    pub next: Option<Id>,
    /// The holder gave up its lease before it sent this.
    pub handover: Option<Handover>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handover {
    NoLeaseLeft,
    /// The holder had not yet outwaited its own predecessor, so its successor must.
    OlderLeaseMayRun,
}

pub fn put_row(out: &mut Vec<u8>, row: Row) {
    out.push(ROW);
    row.put(out);
}

pub fn put_edit(out: &mut Vec<u8>, edit: &impl Serialize) {
    out.push(EDIT);
    format::put(out, edit);
}

pub fn end_record(out: &mut Vec<u8>) {
    out.push(END);
}

pub fn encode(place: Place, label: &Label, sent: Instant, records: &[u8]) -> Vec<u8> {
    let (mut head, mut bytes) = (Vec::new(), Vec::new());
    format::put(&mut head, &(label, SENT, sent));
    place.wrap(&[&head, records], &mut bytes);
    bytes
}

pub struct Frame<'a> {
    pub offset: u64,
    pub end: u64,
    pub label: Label,
    /// On its holder's clock. Frames from before store 13 do not say.
    pub sent: Option<Instant>,
    records: &'a [u8],
}

pub enum Item<'a, N> {
    Row(Row<'a>),
    Edit(N),
    EndOfRecord,
}

impl<'a> Frame<'a> {
    fn open(place: Place, bytes: &'a [u8]) -> Result<Frame<'a>, Flaw> {
        let mut records = place.open(bytes)?;
        let end = place.offset + (HEADER_BYTES + records.len()) as u64;
        let label = format::take(&mut records)?;
        let sent = records.starts_with(&[SENT]).then(|| format::take::<(u8, Instant)>(&mut records));
        let sent = sent.transpose()?.map(|(_tag, sent)| sent);
        Ok(Frame { offset: place.offset, end, label, sent, records })
    }

    #[inline]
    pub fn visit<N: DeserializeOwned>(&self, each: impl FnMut(Item<'a, N>)) -> Result<(), Flaw> {
        visit(self.records, each)
    }
}

#[inline]
pub fn visit<'a, N: DeserializeOwned>(
    records: &'a [u8],
    mut visit: impl FnMut(Item<'a, N>),
) -> Result<(), Flaw> {
    let (mut rest, mut whole) = (records, true);
    while let Some((&tag, after)) = rest.split_first() {
        (rest, whole) = (after, tag == END);
        match tag {
            END => visit(Item::EndOfRecord),
            ROW => visit(Item::Row(Row::take(&mut rest)?)),
            EDIT => visit(Item::Edit(format::take(&mut rest)?)),
            _ => return Err(Flaw::Malformed),
        }
    }
    if whole { Ok(()) } else { Err(Flaw::Malformed) }
}

/// Part of a segment as it was read.
#[derive(Clone, Copy)]
pub struct Span<'a> {
    pub object: &'a str,
    pub offset: u64,
    pub bytes: &'a [u8],
    /// How long the store says that the segment is.
    pub position: u64,
}

pub struct Frames<'a> {
    pub sound: Vec<Frame<'a>>,
    /// Where the sound frames end. If that is short of the position, the rest is a bad tail.
    pub end: u64,
    /// What is wrong with the tail, if it was stored whole and has been damaged since.
    pub rot: Option<Flaw>,
    /// A frame cuts off something before this span, which the reader may have applied.
    pub cuts_earlier: bool,
}

pub enum Piece<'a> {
    Frame(Frame<'a>),
    /// Damaged bytes, as far as the next frame.
    Rubble {
        offset: u64,
        bytes: &'a [u8],
    },
}

/// Whatever looks like a row in damaged bytes. Most of those are still as they were written, but nothing says which.
pub fn apparent_rows(rubble: &[u8]) -> impl Iterator<Item = Row<'_>> {
    let starts = (0..rubble.len()).filter(|&at| rubble[at] == ROW);
    starts.filter_map(|at| {
        let mut rest = &rubble[at + 1..];
        Row::take(&mut rest).ok().filter(|row| !row.is_packed)
    })
}

impl<'a> Span<'a> {
    /// Like [`frames`](Self::frames), but it goes on past damage. A torn tail is none, nor is what a frame has cut off.
    pub fn pieces(self) -> Fallible<Vec<Piece<'a>>> {
        let (mut pieces, mut offset) = (Vec::new(), self.offset);
        while offset < self.position {
            let frame = match Frame::open(self.place(offset), self.from(offset)) {
                Ok(frame) => Some(frame),
                Err(Flaw::Checksum | Flaw::Truncated) => self.frame_after(offset),
                Err(flaw) => return Err(flaw.at(self.object, offset)),
            };
            let Some(frame) = frame else {
                pieces
                    .extend(self.rot_at(offset).map(|_| Piece::Rubble { offset, bytes: self.from(offset) }));
                break;
            };
            let bytes = &self.from(offset)[..(frame.offset - offset) as usize];
            pieces.extend((!bytes.is_empty()).then_some(Piece::Rubble { offset, bytes }));
            if let Some(cut) = frame.label.cut {
                pieces.retain(|(Piece::Frame(Frame { offset, .. }) | Piece::Rubble { offset, .. })| {
                    *offset < cut
                });
            }
            offset = frame.end;
            pieces.push(Piece::Frame(frame));
        }
        Ok(pieces)
    }

    pub fn frames(self) -> Fallible<Frames<'a>> {
        let mut frames = Frames { sound: Vec::new(), end: self.offset, rot: None, cuts_earlier: false };
        while frames.end < self.position {
            let Some(frame) = self.frame_from(frames.end)? else {
                frames.rot = self.rot_at(frames.end);
                break;
            };
            if let Some(cut) = frame.label.cut {
                frames.cuts_earlier |= cut < self.offset;
                frames.sound.retain(|earlier| earlier.offset < cut);
            }
            frames.end = frame.end;
            frames.sound.push(frame);
        }
        Ok(frames)
    }

    /// The frame at `offset`, or the one that cut off the rubble there. `None` if no sound frame is left.
    fn frame_from(self, offset: u64) -> Fallible<Option<Frame<'a>>> {
        let flaw = match Frame::open(self.place(offset), self.from(offset)) {
            Ok(frame) => return Ok(Some(frame)),
            Err(flaw @ (Flaw::Checksum | Flaw::Truncated)) => flaw,
            Err(flaw) => return Err(flaw.at(self.object, offset)),
        };
        match self.frame_after(offset) {
            Some(frame) if frame.label.cut.is_some_and(|cut| cut <= offset) => Ok(Some(frame)),
            Some(_) => Err(flaw.at(self.object, offset)),
            None => Ok(None),
        }
    }

    fn frame_after(self, offset: u64) -> Option<Frame<'a>> {
        (offset + 1..self.offset + self.bytes.len() as u64)
            .filter(|start| READABLE.contains(&self.from(*start)[0]))
            .find_map(|start| Frame::open(self.place(start), self.from(start)).ok())
    }

    /// `None` for a torn append: the store has all that it ever committed, and that is less than a frame.
    /// Rot cannot pass for that, since a frame's length is under its header's checksum.
    fn rot_at(self, offset: u64) -> Option<Flaw> {
        let lost_bytes = self.offset + (self.bytes.len() as u64) < self.position;
        let flaw = self.place(offset).open(self.from(offset)).err();
        flaw.filter(|flaw| *flaw != Flaw::Truncated || lost_bytes)
    }

    fn place(self, offset: u64) -> Place<'a> {
        Place { object: self.object, offset }
    }

    fn from(self, offset: u64) -> &'a [u8] {
        &self.bytes[(offset - self.offset) as usize..]
    }
}
