//! The machine's mounts of rankfs.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
};

use rustix::fs::{major, minor};
use serde::{Deserialize, Serialize};

use crate::callers::mount_points::unescape;

pub(crate) const TABLE: &str = "/proc/thread-self/mountinfo";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mounted {
    #[serde(with = "any_path")]
    pub source: PathBuf,
    #[serde(with = "any_path")]
    pub path: PathBuf,
    /// Its device's numbers, which no other file system has for as long as this one is in use.
    device: Vec<u8>,
    /// What it shows of the mount: `/`, unless it is a bind of a part.
    #[serde(with = "any_path")]
    pub root: PathBuf,
    pub is_writable: bool,
    /// The user who has mounted it.
    pub owner: u32,
}

/// By itself, serde takes only paths in UTF-8.
mod any_path {
    use std::{
        ffi::OsString,
        path::{Path, PathBuf},
    };

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(path: &Path, to: S) -> Result<S::Ok, S::Error> {
        path.as_os_str().serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<PathBuf, D::Error> {
        OsString::deserialize(from).map(PathBuf::from)
    }
}

impl Mounted {
    pub fn device(&self) -> String {
        String::from_utf8_lossy(&self.device).into_owned()
    }

    pub fn is_on(&self, major: u32, minor: u32) -> bool {
        self.device == format!("{major}:{minor}").as_bytes()
    }

    /// From here, for a path from the mount's top. None if this is a bind of another part.
    pub fn way_to(&self, path: &Path) -> Option<PathBuf> {
        Some(Path::new(".").join(Path::new("/").join(path).strip_prefix(&self.root).ok()?))
    }

    /// Lets the kernel read this far ahead in the mount's files. FUSE itself can only lower that, from 128 KiB. It takes root.
    pub fn set_read_ahead(&self, bytes: u32) -> std::io::Result<()> {
        let set = |suffix| {
            std::fs::write(
                format!("/sys/class/bdi/{}{suffix}/read_ahead_kb", self.device()),
                (bytes >> 10).to_string(),
            )
        };
        set("-fuseblk").or_else(|_| set(""))
    }

    /// Detaches it, unless it has left its path: another may have been mounted there since.
    pub fn unmount(&self) -> io::Result<()> {
        if top_at(&self.path).is_ok_and(|top| top.device == self.device) {
            unmount(&self.path)
        } else {
            Ok(())
        }
    }
}

/// It asks nothing of the mounts themselves, so it works while they hang.
pub fn mounted() -> io::Result<Vec<Mounted>> {
    Ok(parse(&fs::read(TABLE)?))
}

/// The latest mount of rankfs at this canonical path.
pub fn top_at(path: &Path) -> io::Result<Mounted> {
    mounted()?.into_iter().rfind(|mount| mount.path == path).ok_or(io::ErrorKind::NotFound.into())
}

/// Where the file system with this device is now, or parts of it are.
pub fn places_of(device: &str) -> Vec<Mounted> {
    places_in(&fs::read(TABLE).unwrap_or_default(), device)
}

/// The same in some process's table.
pub fn places_in(table: &[u8], device: &str) -> Vec<Mounted> {
    parse(table).into_iter().filter(|mount| mount.device == device.as_bytes()).collect()
}

/// Whether rankfs is mounted there, even if it hangs or its process has died.
pub fn is_mounted(path: &Path) -> bool {
    // A trailing slash would make this ask the mount whether it is a directory.
    let path = path.components().as_path().canonicalize();
    path.is_ok_and(|path| mounted().is_ok_and(|mounts| mounts.iter().any(|mount| mount.path == path)))
}

/// Whether this path exists, and leads into a mount of rankfs.
pub fn is_in_a_mount(path: &Path) -> bool {
    let Ok(device) = fs::metadata(path).map(|found| found.dev()) else { return false };
    mounted().is_ok_and(|mounts| mounts.iter().any(|mount| mount.is_on(major(device), minor(device))))
}

/// Detaches a mount at once. Its process ends when the last open file is closed. If none is open, this may wait for that.
pub fn unmount(path: &Path) -> io::Result<()> {
    let output = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(path).output();
    match output.map_err(|error| io::Error::other(format!("cannot run fusermount3: {error}")))? {
        output if output.status.success() => Ok(()),
        output => Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned())),
    }
}

fn owner_in(options: &[u8]) -> Option<u32> {
    str::from_utf8(options).ok()?.split(',').find_map(|it| it.strip_prefix("user_id="))?.parse().ok()
}

fn parse(table: &[u8]) -> Vec<Mounted> {
    let line = |line: &[u8]| match line.split(|&byte| byte == b' ').collect::<Vec<_>>()[..] {
        [
            _,
            _,
            device,
            root,
            path,
            own_options,
            ..,
            b"-",
            b"fuse.rankfs" | b"fuseblk.rankfs",
            source,
            options,
        ] => Some(Mounted {
            source: unescape(source),
            path: unescape(path),
            device: device.to_vec(),
            root: unescape(root),
            is_writable: own_options.starts_with(b"rw") && options.starts_with(b"rw"),
            owner: owner_in(options).unwrap_or(0),
        }),
        _ => None,
    };
    table.split(|&byte| byte == b'\n').filter_map(line).collect()
}

#[test]
fn finds_rankfs_among_other_mounts() {
    let table = b"22 1 0:5 / /proc rw - proc proc rw\n\
        41 1 0:52 / /mnt/my\\040data rw shared:7 - fuse.rankfs /etc/rankfs rw,user_id=7\n";
    let ours = Mounted {
        source: "/etc/rankfs".into(),
        path: "/mnt/my data".into(),
        device: "0:52".into(),
        root: "/".into(),
        is_writable: true,
        owner: 7,
    };
    assert_eq!(parse(table), [ours]);
}
