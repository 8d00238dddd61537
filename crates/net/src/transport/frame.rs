//! A frame is a message's length, as four little-endian bytes, and then the message in postcard.

use std::sync::LazyLock;

use rankfs_proto::{
    Message,
    control::{Control, Replays, ReplaysWanted},
    message::MAX_MESSAGE_BYTES,
    session::SessionToken,
};

use super::Refusal;

const HEADER_BYTES: usize = 4;
/// The first byte of a [`Message::ToRank`], and of a [`Message::Peer`], which is plain bytes.
const MAY_BE_LARGE: [u8; 2] = [0, 3];
/// The second byte tells one [`Control`] from another.
const KIND_BYTES: usize = 2;
/// A message of that kind has requests too, on their way round a broken path.
static REPLAYS: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let question = ReplaysWanted { seat: (0, 0), client: 0, session: SessionToken(0), after: None };
    let none = Control::Replays(Replays { question, replays: Vec::new(), are_the_last: true });
    postcard::to_stdvec(&Message::from(none)).expect("a message always encodes")
});
/// For all else that a client sends, which is a few words to a monitor.
const MAX_OTHER_CLIENT_BYTES: usize = 8 << 10;

/// Appends a frame to `out`.
pub fn encode(message: &Message, out: &mut Vec<u8>) -> Result<(), Refusal> {
    let start = out.len();
    out.extend([0; HEADER_BYTES]);
    postcard::to_io(message, &mut *out).map_err(|_| Refusal::Malformed)?;
    let length = out.len() - start - HEADER_BYTES;
    if length > MAX_MESSAGE_BYTES {
        return Err(Refusal::Oversized(length));
    }
    out[start..start + HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(())
}

/// The length of the first frame's message, if its header has arrived.
pub fn length(bytes: &[u8]) -> Option<usize> {
    bytes.first_chunk::<HEADER_BYTES>().map(|header| u32::from_le_bytes(*header) as usize)
}

/// The same for each frame that has arrived whole.
pub fn whole_lengths(mut bytes: &[u8]) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let length = length(bytes)?;
        bytes = bytes.get(HEADER_BYTES + length..)?;
        Some(length)
    })
}

/// Refuses the first frame, before it is decoded, if it is longer than any of its kind that a client has reason to send. A
/// message can take thirty times as much memory as its frame, and only requests are bounded and charged for that.
pub fn check_from_client(bytes: &[u8]) -> Result<(), Refusal> {
    let may_be_large = |kind: &[u8]| MAY_BE_LARGE.contains(&kind[0]) || *kind == REPLAYS[..KIND_BYTES];
    match (length(bytes), bytes.get(HEADER_BYTES..HEADER_BYTES + KIND_BYTES)) {
        (Some(length), Some(kind)) if length > MAX_OTHER_CLIENT_BYTES && !may_be_large(kind) => {
            Err(Refusal::Malformed)
        }
        _ => Ok(()),
    }
}

/// Takes one frame off the front of `bytes`, if all of it has arrived. A claimed length allocates
/// nothing.
pub fn decode(bytes: &mut &[u8]) -> Result<Option<Message>, Refusal> {
    let Some(length) = length(bytes) else { return Ok(None) };
    if length > MAX_MESSAGE_BYTES {
        return Err(Refusal::Oversized(length));
    }
    let Some((body, rest)) = bytes[HEADER_BYTES..].split_at_checked(length) else { return Ok(None) };
    let Ok((message, [])) = postcard::take_from_bytes(body) else { return Err(Refusal::Malformed) };
    *bytes = rest;
    Ok(Some(message))
}
