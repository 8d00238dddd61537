//! Telling commands which directory of which file system a directory in a mount is.
//!
//! The table of mounts cannot say: it shows neither `root=` nor a snapshot, and several folders may stand for one cluster.

use std::{io, os::unix::ffi::OsStrExt, path::Path};

use bytes::Bytes;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Errno, Ino, validate::MAX_XATTR_VALUE_BYTES};

use crate::serve::{Call, Result};

/// An extended attribute of every directory, which no listing shows: the cluster's id, the inode and the path, with a space
/// between them.
pub(crate) const WHEREABOUTS: &str = "system.rankfs.whereabouts";

pub struct Whereabouts {
    pub cluster: String,
    pub ino: Ino,
    /// From the root of the file system, as the mount last knew it. Check that it still leads to `ino`.
    pub path: Vec<u8>,
}

/// Of a directory in a mount. None if it is in a snapshot.
pub fn whereabouts(dir: &Path) -> io::Result<Option<Whereabouts>> {
    let mut text = vec![0; MAX_XATTR_VALUE_BYTES];
    let length = match rustix::fs::getxattr(dir, WHEREABOUTS, &mut text[..]) {
        Err(rustix::io::Errno::NODATA | rustix::io::Errno::NOTSUP) => return Ok(None),
        length => length?,
    };
    let mut fields = text[..length].splitn(3, |&byte| byte == b' ');
    let mut parse = || {
        let cluster = str::from_utf8(fields.next()?).ok()?.to_owned();
        let ino = Ino(str::from_utf8(fields.next()?).ok()?.parse().ok()?);
        Some(Whereabouts { cluster, ino, path: fields.next()?.to_vec() })
    };
    parse().map(Some).ok_or(io::ErrorKind::InvalidData.into())
}

impl Call {
    pub(crate) fn whereabouts(&self, id: INodeNo) -> Result<Bytes> {
        let client = &self.mount.client;
        if client.snapshot().is_some() {
            return Err(Errno::NoAttribute);
        }
        let mut path = Path::new("/").join(&self.mount.past.root);
        let names = self.path_to(id).ok_or(Errno::NotFound)?;
        path.extend(names.iter().map(|name| std::ffi::OsStr::from_bytes(name)));
        let head = format!("{} {} ", client.pools().cluster, self.handle(id)?.ino.0);
        Ok([head.as_bytes(), path.as_os_str().as_bytes()].concat().into())
    }
}
