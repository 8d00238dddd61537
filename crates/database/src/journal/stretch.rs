//! The job that reads one segment from some offset to its end, and sorts the rows in it.

use rankfs_proto::{Epoch, Instant, probe::Breach};

use super::{
    Tail, ensure_last,
    frame::{Frames, Item, Label, Span},
};
use crate::{
    Gather, Ledger, Seq,
    failure::{Fallible, Flaw},
    memory::Run,
    objects::{Id, Object, Objects},
};

#[derive(Clone, Copy)]
pub struct Request {
    pub segment: Id,
    pub offset: u64,
    /// Seal first, so that what is read is all there will ever be from earlier epochs.
    pub seal: Option<Epoch>,
    pub block_bytes: usize,
}

pub struct Stretch<N> {
    /// The first frame's label and the last one's.
    pub labels: Option<(Label, Label)>,
    /// When the last was sent, on its holder's clock.
    pub sent: Option<Instant>,
    pub records: u64,
    pub rows: Option<Run>,
    pub edits: Vec<N>,
    /// Where the sound frames end, and where the segment does. A tail that is to be cut lies between.
    pub end: u64,
    pub position: u64,
    pub has_rot: bool,
    pub cuts_earlier: bool,
}

pub async fn read<L: Ledger>(objects: Objects, request: Request) -> Fallible<Stretch<L::Edit>> {
    let (object, offset) = (Object::Segment(request.segment), request.offset);
    if let Some(epoch) = request.seal.filter(|_| !Breach::NoFence.planted()) {
        objects.seal(object, epoch).await?;
    }
    let (bytes, position) = fetch(&objects, request.segment, offset).await?;
    let name = objects.name(object);
    let frames = Span { object: &name, offset, bytes: &bytes, position }.frames()?;
    // A standby leaves a torn tail to whoever takes over, rather than list the pool at every read.
    if request.seal.is_some() || frames.rot.is_some() {
        check_tail(&objects, request.segment, &frames, position).await?;
    }
    digest::<L>(&name, frames, position, request.block_bytes)
}

/// The bytes from `offset` on, and the segment's position.
pub async fn fetch(objects: &Objects, segment: Id, offset: u64) -> Fallible<(bytes::Bytes, u64)> {
    let object = Object::Segment(segment);
    let position = objects.guard(object).await?.position;
    let bytes = match position.checked_sub(offset) {
        None => return Err(Flaw::Truncated.at(&objects.name(object), position)),
        Some(0) => bytes::Bytes::new(),
        Some(length) => objects.read(object, offset, length as usize).await?,
    };
    Ok((bytes, position))
}

/// Fails unless what follows the sound frames may be cut: nobody was told of it, or it has been given up.
pub async fn check_tail(objects: &Objects, segment: Id, frames: &Frames<'_>, position: u64) -> Fallible<()> {
    if frames.end == position {
        return Ok(());
    }
    let tail = Tail { segment, offset: frames.end, end: position };
    ensure_last(objects, segment, frames.end, position).await?;
    match frames.rot {
        Some(flaw) => tail.ensure_abandoned(objects, flaw).await,
        None => Ok(()),
    }
}

pub fn digest<L: Ledger>(
    name: &str,
    frames: Frames,
    position: u64,
    block_bytes: usize,
) -> Fallible<Stretch<L::Edit>> {
    let Frames { sound, end, rot, cuts_earlier } = frames;
    let labels = sound.first().zip(sound.last()).map(|(first, last)| (first.label, last.label));
    let first: Seq = labels.map_or(0, |(first, _)| first.after);
    let (mut rows, mut edits, mut records) = (Vec::new(), L::gatherer(), 0);
    for frame in &sound {
        let in_order = first.checked_add(records) == Some(frame.label.after);
        let outlives_segment = frame.label.next.is_some() && frame.end < position;
        if !in_order || outlives_segment {
            return Err(Flaw::Malformed.at(name, frame.offset));
        }
        let visited = frame.visit(|item| match item {
            Item::Row(row) => rows.push(row),
            Item::Edit(edit) => edits.push(edit),
            Item::EndOfRecord => records += 1,
        });
        visited.map_err(|flaw| flaw.at(name, frame.offset))?;
    }
    let rows = (!rows.is_empty()).then(|| Run::from_history(&rows, block_bytes));
    let (sent, edits) = (sound.last().and_then(|frame| frame.sent), edits.finish());
    Ok(Stretch { labels, sent, records, rows, edits, end, position, has_rot: rot.is_some(), cuts_earlier })
}
