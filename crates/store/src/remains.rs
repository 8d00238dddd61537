//! Reading round the bad parts of an object.
//!
//! A failing disk gives an error for any read that touches a bad sector, and so does an erasure-coded pool for a stripe
//! that it has lost. The rest can be read in smaller pieces. Zeros stand in for what cannot, and the caller's checksums
//! find those as they find garbled bytes.

use std::ops::Range;

use bytes::Bytes;

use crate::{Store, StoreError};

/// A piece of up to this length is not divided further. Only its two ends are searched for sound bytes.
const SMALLEST_PIECE: u64 = 4096;
/// No object is longer.
const LONGEST_OBJECT: u64 = 128 << 20;

/// All that can be read of an object. It fails with [`StoreError::Damaged`] only if that is nothing.
pub async fn remains(store: &dyn Store, name: &str) -> Result<Bytes, StoreError> {
    let damage = match store.load(name).await {
        Err(damage @ StoreError::Damaged(_)) => damage,
        loaded => return loaded.map(|(bytes, _)| bytes),
    };
    match store.scavenge(name).await? {
        Some(bytes) if bytes.is_empty() => Err(damage),
        Some(bytes) => Ok(bytes),
        None => in_pieces(0..LONGEST_OBJECT, |offset, length| store.read(name, offset, length), damage).await,
    }
}

/// Like `read(offset, length)`, but damage fails it only if none of those bytes can be read.
pub async fn read_around<F: Future<Output = Result<Bytes, StoreError>>>(
    offset: u64,
    length: usize,
    read: impl Fn(u64, usize) -> F,
) -> Result<Bytes, StoreError> {
    match read(offset, length).await {
        Err(damage @ StoreError::Damaged(_)) => in_pieces(offset..offset + length as u64, read, damage).await,
        other => other,
    }
}

async fn in_pieces<F: Future<Output = Result<Bytes, StoreError>>>(
    wanted: Range<u64>,
    read: impl Fn(u64, usize) -> F,
    damage: StoreError,
) -> Result<Bytes, StoreError> {
    // An object that fails even beyond its end has no part that can be read.
    read(LONGEST_OBJECT, 1).await?;
    let attempt = |piece: Range<u64>| {
        let read = read(piece.start, (piece.end - piece.start) as usize);
        async {
            match read.await {
                Err(StoreError::Damaged(_)) => Ok(None),
                other => other.map(Some),
            }
        }
    };
    let (mut found, mut end, mut pieces) = (Vec::new(), wanted.end, vec![wanted.clone()]);
    while let Some(piece) = pieces.pop().filter(|piece| piece.start < end) {
        let mut sound = Vec::new();
        if let Some(bytes) = attempt(piece.clone()).await? {
            sound.push((piece, bytes));
        } else if piece.end - piece.start > SMALLEST_PIECE {
            let middle = piece.start.midpoint(piece.end);
            pieces.extend([middle..piece.end, piece.start..middle]);
        } else {
            let length = piece.end - piece.start;
            sound.extend(longest_sound(length, |bytes| piece.start..piece.start + bytes, &attempt).await?);
            sound.extend(longest_sound(length, |bytes| piece.end - bytes..piece.end, &attempt).await?);
        }
        for (piece, bytes) in sound {
            if piece.start + (bytes.len() as u64) < piece.end {
                end = end.min(piece.start + bytes.len() as u64);
            }
            if !bytes.is_empty() {
                found.resize((piece.start - wanted.start) as usize, 0);
                found.extend(bytes);
            }
        }
    }
    if found.is_empty() {
        return Err(damage);
    }
    found.resize((end - wanted.start) as usize, 0);
    Ok(found.into())
}

/// The longest of the pieces `part(1)` to `part(failing - 1)` that can be read. Each includes the shorter ones.
async fn longest_sound<F: Future<Output = Result<Option<Bytes>, StoreError>>>(
    mut failing: u64,
    part: impl Fn(u64) -> Range<u64>,
    attempt: impl Fn(Range<u64>) -> F,
) -> Result<Option<(Range<u64>, Bytes)>, StoreError> {
    // Most bad pieces are bad throughout, which one byte shows.
    let (mut longest, mut sound, mut next) = (None, 0, 1);
    while sound < next && next < failing {
        match attempt(part(next)).await? {
            Some(bytes) => (longest, sound) = (Some((part(next), bytes)), next),
            None => failing = next,
        }
        next = sound.midpoint(failing);
    }
    Ok(longest)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::MemoryStore;

    #[test]
    fn only_the_bytes_that_fail_are_lost() {
        for bad in [0..1, 0..5000, 4095..4097, 777..40_000, 49_990..50_000, 1..50_000] {
            let (store, mut expected) = (MemoryStore::new(), vec![7; 50_000]);
            store.create("object", 0, expected.clone().into()).now_or_never().unwrap().unwrap();
            store.make_unreadable_at("object", bad.clone()).unwrap();
            expected[bad.clone()].fill(0);
            assert!(remains(&store, "object").now_or_never().unwrap().unwrap() == expected, "{bad:?}");
            let part = read_around(0, 45_000, |offset, length| store.read("object", offset, length));
            assert!(part.now_or_never().unwrap().unwrap() == expected[..45_000], "{bad:?}");
        }
    }

    #[test]
    fn an_object_of_which_nothing_can_be_read_is_not_taken_for_zeros() {
        let store = MemoryStore::new();
        store.create("object", 0, vec![7; 9000].into()).now_or_never().unwrap().unwrap();
        store.make_unreadable_at("object", 0..9000).unwrap();
        assert!(matches!(remains(&store, "object").now_or_never(), Some(Err(StoreError::Damaged(_)))));
    }
}
