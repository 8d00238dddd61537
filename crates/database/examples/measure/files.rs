//! Rows with the shapes and sizes of a rank's. Everything about a file follows from its number.

use rankfs_database::{Database, Key, Ledger, Miss, Value};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::driver::Holder;

/// This many directories fill up at a time, each with so many files.
const OPEN_DIRECTORIES: u64 = 256;
pub const FILES_PER_DIRECTORY: u64 = 500;
pub const BATCH: u64 = OPEN_DIRECTORIES * FILES_PER_DIRECTORY;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Results {
    pub count: u64,
}

impl Ledger for Results {
    /// A session, a request and its result.
    type Edit = (u64, u64, [u8; 16]);

    fn apply(&mut self, _: Self::Edit) {
        self.count += 1;
    }
}

#[derive(Clone, Copy)]
pub struct File(pub u64);

pub type Row = (Key, Value);

fn key(tag: u8, ino: u64, suffix: &[u8]) -> Key {
    let mut key = Key::from_slice(&[tag]);
    key.extend_from_slice(&ino.to_be_bytes());
    key.extend_from_slice(suffix);
    key
}

impl File {
    /// The first `count` files, rounded up to whole directories, in the order of their entries and inodes.
    pub fn sorted(count: u64) -> impl Iterator<Item = File> {
        let directory = |start| (0..FILES_PER_DIRECTORY).map(move |i| File(start + i * OPEN_DIRECTORIES));
        (0..count)
            .step_by(BATCH as usize)
            .flat_map(move |batch| (batch..batch + OPEN_DIRECTORIES).flat_map(directory))
    }

    fn directory(self) -> u64 {
        (self.0 / BATCH * OPEN_DIRECTORIES + self.0 % OPEN_DIRECTORIES) << 12
    }

    fn place(self) -> u64 {
        self.0 % BATCH / OPEN_DIRECTORIES
    }

    fn ino(self) -> u64 {
        self.directory() + 1 + self.place()
    }

    fn noise(self) -> [u8; 8] {
        xxh3_64(&self.0.to_le_bytes()).to_le_bytes()
    }

    pub fn entry(self) -> Row {
        let mut name = *b"part-000-xxx.bam";
        name[5..8].copy_from_slice(&[100, 10, 1].map(|unit| b'0' + (self.place() / unit % 10) as u8));
        name[9..12].iter_mut().zip(self.noise()).for_each(|(letter, noise)| *letter = b'a' + noise % 26);
        let mut value = Value::from_slice(&[1; 10]);
        value[..8].copy_from_slice(&self.ino().to_le_bytes());
        (key(1, self.directory(), &name), value)
    }

    /// Six of its bytes do not compress, like the low digits of a time and a size.
    fn attributes(self, suffix: u8, length: usize) -> Row {
        let mut value = Value::from_slice(&b"mode-owner-group-and-time"[..length]);
        value[length - 6..].copy_from_slice(&self.noise()[2 * usize::from(suffix)..][..6]);
        (key(2, self.ino(), &[suffix]), value)
    }

    pub fn inode(self) -> [Row; 2] {
        [self.attributes(0, 25), self.attributes(1, 20)]
    }

    /// Creates or unlinks it, and touches its directory.
    pub fn change(self, database: &mut Database<Results>, exists: bool) {
        let [core, counts] = self.inode();
        let rows = [self.entry(), core, counts.clone()].map(|(key, value)| (key, exists.then_some(value)));
        let directory = (key(2, self.directory(), &[1]), Some(counts.1));
        database.commit(rows.into_iter().chain([directory]), [(self.0 % OPEN_DIRECTORIES, self.0, [0; 16])]);
    }

    /// How many entries its directory has.
    pub fn siblings(self, holder: &mut Holder) -> u64 {
        let (mut next, to, mut count) =
            (Some(key(1, self.directory(), &[])), key(1, self.directory() + 1, &[]), 0);
        while let Some(from) = next {
            next = holder.retry(|database| {
                database.scan(&from, &to, |_, _| {
                    count += 1;
                    true
                })
            });
        }
        count
    }

    /// Three gets if it should exist, and one if not.
    pub fn check(self, database: &mut Database<Results>, exists: bool) -> Result<(), Miss> {
        let (key, value) = self.entry();
        assert_eq!(database.get(&key)?, exists.then_some(&value[..]));
        if exists {
            for (key, value) in self.inode() {
                assert_eq!(database.get(&key)?, Some(&value[..]));
            }
        }
        Ok(())
    }
}
