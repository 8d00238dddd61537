//! Reading names and attributes, in any order, from the output of `find`.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
    str::FromStr,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use rankfs_proto::{Core, Kind, Timestamp, access::NO_ID};
use serde::{Deserialize, Serialize};

use super::{rows::Attributes, tree::Stamp};

/// For `find DIR -printf`: type, mode, owner, group, size, time, links, device, inode, path and link target.
pub const FIND_FORMAT: &str = r"%y %m %U %G %s %T@ %n %D %i %P\0%l\0";
/// So that a file that is no listing cannot fill the memory.
const MAX_FIELD_BYTES: u64 = 1 << 20;

/// The letter that `find` prints for each kind.
pub const KINDS: [(Kind, &[u8]); 7] = [
    (Kind::File, b"f"),
    (Kind::Directory, b"d"),
    (Kind::Symlink, b"l"),
    (Kind::Fifo, b"p"),
    (Kind::Socket, b"s"),
    (Kind::CharDevice, b"c"),
    (Kind::BlockDevice, b"b"),
];

#[derive(Serialize, Deserialize)]
pub struct Found {
    /// From the top, whose own path is empty.
    pub path: Bytes,
    pub attributes: Attributes,
    /// Its device and inode at the source, if it has several names there.
    pub shared: Option<[u64; 2]>,
}

impl Found {
    /// A symlink or an empty file arrives whole, so only its stamp tells a later import that no user has made it.
    pub fn stamped(mut self, top: &[u8]) -> Found {
        let core = &mut self.attributes.core;
        if core.kind == Kind::Symlink || (core.kind, core.size) == (Kind::File, 0) {
            core.version = Stamp::of(&[top, b"/", &self.path].concat()).version();
        }
        self
    }
}

/// `has_no_acls` says that no file of the source has an access control list.
pub fn parse(file: &Path, has_no_acls: bool) -> Result<impl Iterator<Item = Result<Found>>> {
    let mut input: Box<dyn BufRead> = if file == Path::new("-") {
        Box::new(io::stdin().lock())
    } else {
        Box::new(BufReader::new(File::open(file).with_context(|| format!("cannot open {}", file.display()))?))
    };
    Ok((1u64..).map_while(move |number| {
        let wrong = || format!("record {number} is not what `find DIR -printf '{FIND_FORMAT}'` prints");
        next_record(&mut input, has_no_acls).with_context(wrong).transpose()
    }))
}

fn next_record(input: &mut dyn BufRead, has_no_acls: bool) -> Result<Option<Found>> {
    if input.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let (line, target) = (until_nul(input)?, until_nul(input)?);
    let fields: Vec<_> = line.splitn(10, |&byte| byte == b' ').collect();
    let &[kind, mode, uid, gid, size, time, links, device, inode, path] = &fields[..] else {
        bail!("it has {} fields of 10", fields.len());
    };
    let &(kind, _) = KINDS.iter().find(|(_, letter)| *letter == kind).context("its type is unknown")?;
    let mode = u16::from_str_radix(&String::from_utf8_lossy(mode), 8).ok().filter(|mode| *mode <= 0o7777);
    let mut core = Core {
        uid: number(uid, "owner")?,
        gid: number(gid, "group")?,
        size: number(size, "size")?,
        ..Core::new(kind, mode.context("its mode is not up to four octal digits")?)
    };
    ensure!(core.uid != NO_ID && core.gid != NO_ID, "its owner or group is -1");
    let identity = [number(device, "device")?, number(inode, "inode")?];
    // Beside a list, the group's bits are only its mask, and the group itself may have no rights at all.
    let only_the_groups = if has_no_acls { 0 } else { core.mode & 0o070 & !(core.mode << 3) };
    core.mode &= !only_the_groups;
    let narrowed = (kind == Kind::Directory && only_the_groups != 0).then_some(identity[1]);
    Ok(Some(Found {
        path: line.slice_ref(path),
        attributes: Attributes { core, mtime: timestamp(time)?, target, narrowed },
        shared: (number::<u64>(links, "link count")? > 1).then_some(identity),
    }))
}

fn until_nul(input: &mut dyn BufRead) -> Result<Bytes> {
    let mut field = Vec::new();
    input.take(MAX_FIELD_BYTES).read_until(0, &mut field)?;
    ensure!(field.pop() == Some(0), "it is cut short, or lacks its two NUL bytes");
    Ok(field.into())
}

fn number<T: FromStr>(field: &[u8], what: &str) -> Result<T> {
    let parsed = str::from_utf8(field).ok().and_then(|text| text.parse().ok());
    parsed.with_context(|| format!("its {what} is \"{}\"", field.escape_ascii()))
}

fn timestamp(field: &[u8]) -> Result<Timestamp> {
    let mut halves = field.splitn(2, |&byte| byte == b'.');
    let seconds = number(halves.next().unwrap_or_default(), "time")?;
    let nanos: Vec<_> = halves.next().unwrap_or_default().iter().chain(&[b'0'; 9]).take(9).copied().collect();
    Ok(Timestamp { seconds, nanos: number(&nanos, "time")? })
}
