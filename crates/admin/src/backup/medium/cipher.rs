//! Encrypts tables and indexes for a place that others run.
//!
//! A file is a row of segments, so that any range can be read by itself. Each is a random nonce, up to 64 KiB under
//! AES-256-GCM, and a tag. The key depends on the file's name, and the tag on the segment's number. What is cut off at the end
//! is noticed by the hashes in the index.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::{Context, Result};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};

const PLAIN: u64 = 64 << 10;
const OVERHEAD: u64 = (NONCE_LEN + MAX_TAG_LEN) as u64;
const STORED: u64 = PLAIN + OVERHEAD;

pub struct Cipher([u8; 32]);

impl Cipher {
    /// The file has 64 hexadecimal digits. Space among them is ignored, since it may have been typed in from paper.
    pub fn load(path: &Path) -> Result<Cipher> {
        let text = fs::read_to_string(path).with_context(|| {
            format!(
                "cannot read the key {}: name the one that its backups were made with, by --key",
                path.display()
            )
        })?;
        let digits: String = text.trim_start_matches('\u{feff}').split_whitespace().collect();
        let key = blake3::Hash::from_hex(digits).ok();
        Ok(Cipher(
            *key.with_context(|| format!("{} does not have 64 hexadecimal digits", path.display()))?
                .as_bytes(),
        ))
    }

    /// Unless the file exists. It is durable before anything is encrypted with it.
    pub fn make_key(path: &Path) -> Result<()> {
        if path.exists() {
            return Ok(());
        }
        let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let made = || {
            let create = |draft: &Path| File::options().write(true).create_new(true).mode(0o600).open(draft);
            let mut draft = tempfile::Builder::new().make_in(folder, create)?;
            writeln!(draft, "{}", blake3::Hash::from_bytes(rand::random()))?;
            draft.as_file().sync_all()?;
            draft.persist_noclobber(path)?;
            File::open(folder)?.sync_all()
        };
        made().with_context(|| format!("cannot make the key {}", path.display()))
    }

    fn key_of(&self, name: &str) -> LessSafeKey {
        let key = blake3::keyed_hash(&self.0, name.as_bytes());
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("the key has 256 bits"))
    }

    pub fn seal(&self, name: &str, plain: &[u8]) -> Vec<u8> {
        let (key, mut stored) = (self.key_of(name), Vec::new());
        for (number, segment) in (0u64..).zip(plain.chunks(PLAIN as usize)) {
            let (nonce, mut segment) = (rand::random(), segment.to_vec());
            let (unique, place) = (Nonce::assume_unique_for_key(nonce), Aad::from(number.to_le_bytes()));
            key.seal_in_place_append_tag(unique, place, &mut segment).expect("a segment is short enough");
            stored.extend_from_slice(&nonce);
            stored.extend_from_slice(&segment);
        }
        stored
    }

    /// The part of the stored file that has this range of the plain one.
    pub fn stored_range(plain: &Range<u64>) -> Range<u64> {
        plain.start / PLAIN * STORED..plain.end.div_ceil(PLAIN).saturating_mul(STORED)
    }

    pub fn plain_length(stored: u64) -> u64 {
        stored.saturating_sub(stored.div_ceil(STORED) * OVERHEAD)
    }

    /// `stored` is what the file has of the [`stored_range`](Self::stored_range).
    pub fn open(&self, name: &str, range: Range<u64>, mut stored: Vec<u8>) -> io::Result<Vec<u8>> {
        let (key, mut plain) = (self.key_of(name), Vec::with_capacity(stored.len()));
        for (number, segment) in (range.start / PLAIN..).zip(stored.chunks_mut(STORED as usize)) {
            let opened = segment.split_first_chunk_mut().and_then(|(nonce, rest)| {
                key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(number.to_le_bytes()), rest)
                    .ok()
            });
            plain.extend_from_slice(
                opened.ok_or(io::Error::new(io::ErrorKind::InvalidData, "it is damaged"))?,
            );
        }
        plain.drain(..plain.len().min((range.start % PLAIN) as usize));
        plain.truncate(range.end.saturating_sub(range.start).try_into().unwrap_or(usize::MAX));
        Ok(plain)
    }
}

#[test]
fn any_range_comes_back_and_nothing_does_under_another_name_key_or_place() {
    let (cipher, plain) = (Cipher([1; 32]), Vec::from_iter((0..3 * PLAIN).map(|at| (at % 251) as u8)));
    let edges = [0, 1, PLAIN - 1, PLAIN, PLAIN + 1, 2 * PLAIN, 3 * PLAIN];
    let part = |of: &[u8], range: Range<u64>| {
        of[range.start.min(of.len() as u64) as usize..range.end.min(of.len() as u64) as usize].to_vec()
    };
    for plain in edges.map(|length| &plain[..length as usize]) {
        let stored = cipher.seal("table", plain);
        assert_eq!(Cipher::plain_length(stored.len() as u64), plain.len() as u64);
        for (start, end) in
            itertools::iproduct!(edges, edges.into_iter().chain([u64::MAX])).filter(|it| it.0 <= it.1)
        {
            let read = part(&stored, Cipher::stored_range(&(start..end)));
            assert_eq!(cipher.open("table", start..end, read).unwrap(), part(plain, start..end));
        }
    }
    let stored = cipher.seal("table", &plain);
    assert!(cipher.open("other", 0..9, stored.clone()).is_err());
    assert!(cipher.open("table", PLAIN..PLAIN + 9, stored.clone()).is_err());
    assert!(Cipher([2; 32]).open("table", 0..9, stored).is_err());
}
