//! The keys of a table, stored a second time: one small object beside each of the table's own.
//!
//! A read that cannot tell whether a damaged table has its key must fail. So these are read once a table is found to be
//! damaged, and at no other time. If they are lost too, or were never restored, the table costs its whole range.

use futures::future::try_join_all;

use super::stored::StoredTable;
use crate::{
    failure::Fallible,
    format::{block::Block, envelope::Place},
    objects::{Object, Objects},
};

/// In order, one block for each object of the table. Their rows have no values.
pub struct Keys(Vec<Block>);

impl Keys {
    pub fn encode(objects: &Objects, object: Object, keys: &Block) -> Vec<u8> {
        let mut bytes = Vec::new();
        Place { object: &objects.name(object), offset: 0 }.wrap(&[&keys.encode()], &mut bytes);
        bytes
    }

    /// None if any is missing or damaged.
    pub async fn read(objects: Objects, table: StoredTable) -> Fallible<Option<Keys>> {
        let read = async |object| {
            let (bytes, _) = objects.load(object).await?;
            Place { object: &objects.name(object), offset: 0 }.decode(&bytes, Block::decode)
        };
        match try_join_all(table.objects().filter_map(Object::keys).map(read)).await {
            Err(failure) if failure.is_damage() => Ok(None),
            other => other.map(|blocks| Some(Keys(blocks))),
        }
    }

    /// The table's first key from `key` on, if it has any.
    pub fn next_from(&self, key: &[u8]) -> Option<&[u8]> {
        let passed = self.0.partition_point(|block| block.row(block.len() - 1).key < key);
        Some(self.0.get(passed)?.rows_from(key).next()?.key)
    }
}
