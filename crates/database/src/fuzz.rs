//! Entry points for fuzzers: no input may make one panic or allocate without bound.
//!
//! A fuzzer cannot forge checksums, so each also treats its input as a body that has passed them.

use crate::{
    Ledger,
    format::{self, block::Block, dense::Dense, envelope::Place, filter::Hashed},
    journal::{frame::Span, stretch},
    manifest::Manifest,
    table::stored::{Index, Mask, decode_directory},
};

const PLACE: Place = Place { object: "fuzzed", offset: 0 };

pub fn journal<L: Ledger>(input: &[u8]) {
    let mut framed = Vec::new();
    PLACE.wrap(&[input], &mut framed);
    for bytes in [input, &framed, &[input, &framed].concat()] {
        let (object, position) = (PLACE.object, bytes.len() as u64);
        let Ok(frames) = (Span { object, offset: 0, bytes, position }).frames() else { continue };
        let Ok(stretch) = stretch::digest::<L>(object, frames, position, 64) else { continue };
        stretch.rows.iter().for_each(|run| assert!(run.rows_from(&[]).is_sorted_by_key(|row| row.key)));
    }
}

pub fn table(input: &[u8]) {
    for body in [input, &format::compress(input)] {
        if let Ok(block) = Block::decode(body) {
            assert!(block.rows().all(|row| block.get(Hashed::new(row.key)) == Some(row)));
            if let Ok(dense) = Dense::of(&block) {
                assert!(block.rows().all(|row| dense.get(Hashed::new(row.key)) == Some(row.kept())));
            }
        }
        let _ = decode_directory(body);
        if let Ok(index) = Index::decode(body) {
            index.filter.may_contain(Hashed::new(input).hash);
            index.select(Mask::MAX);
        }
    }
}

/// The manifest, and the ledger that it names.
pub fn manifest<L: Ledger>(input: &[u8]) {
    let _ = (PLACE.open(input), format::decompress(input), format::take::<L>(&mut &*input));
    if let Ok(manifest) = format::take::<Manifest>(&mut &*input) {
        manifest.hot.iter().for_each(|hot| _ = hot.cold(&manifest.tables));
    }
}
