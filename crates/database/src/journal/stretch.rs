//! The job that reads one segment from some offset to its end, and sorts the rows in it.

use rankfs_proto::{Epoch, probe::Breach};
use serde::de::DeserializeOwned;

use super::frame::{Frames, Item, Label, Span};
use crate::{
    Seq,
    failure::{Failure, Fallible, Flaw},
    memory::Run,
    objects::{Id, Object, Objects},
};

/// Failed creations leave gaps in the numbers of segments, so a search for the next looks this far.
const FOLLOWING_NAMES: u64 = 8;

#[derive(Clone, Copy)]
pub struct Request {
    pub segment: Id,
    pub offset: u64,
    /// The epoch that is known to have written here last.
    pub writer: Epoch,
    /// Seal first, so that what is read is all there will ever be from earlier epochs.
    pub seal: Option<Epoch>,
    pub block_bytes: usize,
}

pub struct Stretch<N> {
    /// The first frame's label and the last one's.
    pub labels: Option<(Label, Label)>,
    pub records: u64,
    pub rows: Option<Run>,
    pub notes: Vec<N>,
    /// Where the sound frames end, and where the segment does. A torn tail lies between.
    pub end: u64,
    pub position: u64,
    pub cuts_earlier: bool,
}

pub async fn read<N: DeserializeOwned>(objects: Objects, request: Request) -> Fallible<Stretch<N>> {
    let (object, offset) = (Object::Segment(request.segment), request.offset);
    if let Some(epoch) = request.seal.filter(|_| !Breach::NoFence.planted()) {
        objects.seal(object, epoch).await?;
    }
    let (bytes, position) = fetch(&objects, request.segment, offset).await?;
    let name = objects.name(object);
    let frames = Span { object: &name, offset, bytes: &bytes, position }.frames()?;
    check_tail(&objects, request.segment, request.writer, &frames, position).await?;
    digest(&name, frames, position, request.block_bytes)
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

/// A damaged frame that named the next segment looks like a torn tail, unless one looks for that segment.
pub async fn check_tail(
    objects: &Objects,
    segment: Id,
    writer: Epoch,
    frames: &Frames<'_>,
    position: u64,
) -> Fallible<()> {
    let (offset, writer) = (frames.end, frames.sound.last().map_or(writer, |frame| frame.label.epoch));
    if offset == position {
        return Ok(());
    }
    for ahead in 1..=FOLLOWING_NAMES {
        let next = Object::Segment(Id { epoch: writer, number: segment.number.wrapping_add(ahead) });
        if objects.find(next).await?.is_some_and(|guard| guard.position > 0) {
            let (name, next) = (objects.name(Object::Segment(segment)), objects.name(next));
            let message =
                format!("cannot use {name} at offset {offset}: it is damaged, and {next} follows it");
            return Err(Failure::Damaged(message));
        }
    }
    Ok(())
}

pub fn digest<N: DeserializeOwned>(
    name: &str,
    frames: Frames,
    position: u64,
    block_bytes: usize,
) -> Fallible<Stretch<N>> {
    let Frames { sound, end, cuts_earlier } = frames;
    let labels = sound.first().zip(sound.last()).map(|(first, last)| (first.label, last.label));
    let first: Seq = labels.map_or(0, |(first, _)| first.after);
    let (mut rows, mut notes, mut records) = (Vec::new(), Vec::new(), 0);
    for frame in &sound {
        let in_order = first.checked_add(records) == Some(frame.label.after);
        let outlives_segment = frame.label.next.is_some() && frame.end < position;
        if !in_order || outlives_segment {
            return Err(Flaw::Malformed.at(name, frame.offset));
        }
        let visited = frame.visit(|item| match item {
            Item::Row(row) => rows.push(row),
            Item::Note(note) => notes.push(note),
            Item::EndOfRecord => records += 1,
        });
        visited.map_err(|flaw| flaw.at(name, frame.offset))?;
    }
    let rows = (!rows.is_empty()).then(|| Run::from_history(&rows, block_bytes));
    Ok(Stretch { labels, records, rows, notes, end, position, cuts_earlier })
}
