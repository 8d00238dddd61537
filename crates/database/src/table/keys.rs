//! The keys of a table, stored a second time: one small object beside each of the table's own.
//!
//! A read that cannot tell whether a damaged table has its key must fail. So these are read once a table is found to be
//! damaged, and at no other time. If they are lost too, the table costs its whole range.

use futures::future::try_join_all;

use super::stored::StoredTable;
use crate::{
    Key,
    failure::{Fallible, Flaw},
    format::{
        self,
        block::{Block, BlockBuilder},
        envelope::Place,
        row::Row,
    },
    objects::{Object, Objects},
};

/// In order, one block for each object of the table that has rows. Their rows have no values.
pub struct Keys(Vec<Block>);

impl Keys {
    /// None if any is missing or damaged.
    pub async fn read(objects: Objects, table: StoredTable) -> Fallible<Option<Keys>> {
        let read = async |object| {
            let (bytes, _) = objects.load(object).await?;
            Place { object: &objects.name(object), offset: 0 }.decode(&bytes, decode)
        };
        match try_join_all(table.objects().filter_map(Object::keys).map(read)).await {
            Err(failure) if failure.is_damage() => Ok(None),
            other => other.map(|blocks| Some(Keys(blocks.into_iter().flatten().collect()))),
        }
    }

    /// The table's first key from `key` on, if it has any.
    pub fn next_from(&self, key: &[u8]) -> Option<&[u8]> {
        let passed = self.0.partition_point(|block| block.row(block.len() - 1).key < key);
        Some(self.0.get(passed)?.rows_from(key).next()?.key)
    }
}

/// Each key is stored as how many bytes it shares with the one before, and the rest.
#[derive(Default)]
pub struct KeysBuilder {
    last: Key,
    plain: Vec<u8>,
}

impl KeysBuilder {
    /// Keys must come in ascending order.
    pub fn push(&mut self, key: &[u8]) {
        let shared = self.last.iter().zip(key).take_while(|(a, b)| a == b).count();
        format::put(&mut self.plain, &(shared, &key[shared..]));
        self.last = key.into();
    }

    pub fn finish(self, objects: &Objects, object: Object) -> Vec<u8> {
        let mut bytes = Vec::new();
        Place { object: &objects.name(object), offset: 0 }
            .wrap(&[&format::compress(&self.plain)], &mut bytes);
        bytes
    }
}

/// A table's last object may have only its root.
fn decode(stored: &[u8]) -> Result<Option<Block>, Flaw> {
    let plain = format::decompress(stored)?;
    let (mut rest, mut last, mut keys) = (&plain[..], Vec::new(), BlockBuilder::default());
    while !rest.is_empty() {
        let (shared, end): (usize, Vec<u8>) = format::take(&mut rest)?;
        let key = [last.get(..shared).ok_or(Flaw::Malformed)?, &end].concat();
        if key <= last && !keys.is_empty() {
            return Err(Flaw::Malformed);
        }
        keys.push(Row::new(&key, None));
        last = key;
    }
    Ok((!keys.is_empty()).then(|| keys.finish()))
}
