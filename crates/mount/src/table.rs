//! The machine's mounts of rankfs.

use std::{
    ffi::OsString,
    fs, io,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
    process::Command,
};

#[derive(Debug, PartialEq, Eq)]
pub struct Mounted {
    pub source: PathBuf,
    pub path: PathBuf,
}

/// It asks nothing of the mounts themselves, so it works while they hang.
pub fn mounted() -> io::Result<Vec<Mounted>> {
    Ok(parse(&fs::read("/proc/self/mounts")?))
}

/// Whether rankfs is mounted there, even if it hangs or its process has died.
pub fn is_mounted(path: &Path) -> bool {
    // A trailing slash would make this ask the mount whether it is a directory.
    let path = path.components().as_path().canonicalize();
    path.is_ok_and(|path| mounted().is_ok_and(|mounts| mounts.iter().any(|mount| mount.path == path)))
}

/// Detaches a mount at once. Its process ends when the last open file is closed.
pub fn unmount(path: &Path) -> io::Result<()> {
    let output = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(path).output();
    match output.map_err(|error| io::Error::other(format!("cannot run fusermount3: {error}")))? {
        output if output.status.success() => Ok(()),
        output => Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned())),
    }
}

fn parse(table: &[u8]) -> Vec<Mounted> {
    let line = |line: &[u8]| match line.split(|&byte| byte == b' ').collect::<Vec<_>>()[..] {
        [source, path, b"fuse.rankfs", ..] => {
            Some(Mounted { source: unescape(source), path: unescape(path) })
        }
        _ => None,
    };
    table.split(|&byte| byte == b'\n').filter_map(line).collect()
}

/// The kernel writes awkward bytes as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for part in parts {
        let (digits, rest) = part.split_at(part.len().min(3));
        bytes.push(digits.iter().fold(0, |byte, digit| (byte << 3) | (digit & 7)));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}

#[test]
fn finds_rankfs_among_other_mounts() {
    let table = b"proc /proc proc rw 0 0\n/etc/rankfs /mnt/my\\040data fuse.rankfs rw 0 0\n";
    assert_eq!(parse(table), [Mounted { source: "/etc/rankfs".into(), path: "/mnt/my data".into() }]);
}
