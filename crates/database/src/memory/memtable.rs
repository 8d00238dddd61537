//! The newest rows, in the only structure that changes.

use std::collections::BTreeMap;

use crate::{
    Key, Value,
    format::{
        filter::{Filter, Hashed},
        row::Row,
    },
};

/// Counted for each row, so that a memtable of tiny rows is bounded too.
const ROW_OVERHEAD: usize = 8;
const TYPICAL_ROW_BYTES: usize = 32;

pub struct Memtable {
    rows: BTreeMap<Key, Option<Value>>,
    filter: Filter,
    bytes: usize,
}

impl Memtable {
    pub fn with_room(bytes: usize) -> Memtable {
        Memtable { rows: BTreeMap::new(), filter: Filter::with_room(bytes / TYPICAL_ROW_BYTES), bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn insert(&mut self, key: Hashed, value: Option<&[u8]>) {
        self.filter.insert(key.hash);
        self.bytes += ROW_OVERHEAD + key.key.len() + value.map_or(0, <[u8]>::len);
        self.rows.insert(Key::from_slice(key.key), value.map(Value::from_slice));
    }

    #[inline]
    pub fn get(&self, key: Hashed) -> Option<Row<'_>> {
        if !self.filter.may_contain(key.hash) {
            return None;
        }
        self.rows.get_key_value(key.key).map(row)
    }

    pub fn rows_from<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = Row<'a>> + use<'a> {
        self.rows.range(Key::from_slice(key)..).map(row)
    }
}

fn row<'a>((key, value): (&'a Key, &'a Option<Value>)) -> Row<'a> {
    Row { key, value: value.as_deref() }
}
