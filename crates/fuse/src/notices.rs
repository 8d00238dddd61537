//! What a file system tells the kernel unasked.
//!
//! The kernel acts on a notice within the `write` that brings it, and takes the locks that this needs. A request may hold such
//! a lock until it is answered. So a notice that can wait must not be sent by a thread that has to answer requests.

use std::{
    ffi::OsStr,
    io::{self, IoSlice},
    os::{
        fd::{AsFd, AsRawFd},
        unix::ffi::OsStrExt,
    },
};

use zerocopy::IntoBytes;

use crate::{Connection, Encoded, INodeNo, InitFlags, RequestId, wire};

#[derive(Clone)]
pub struct Notifier(pub(crate) Connection);

impl Notifier {
    /// Drops an inode's attributes, and its pages from `offset`: all of them if `length` is 0, and none if `offset` is
    /// negative. It waits for each page's lock, and has a dirty one written back first.
    pub fn inval_inode(&self, ino: INodeNo, offset: i64, length: i64) -> io::Result<()> {
        let notice = wire::NotifyInvalInodeOut { ino: ino.0, off: offset, len: length };
        // One comes before each access list. It goes in one piece, since the kernel pins a page for each.
        let mut whole = Encoded::notice(wire::NOTIFY_INVAL_INODE).and(&notice);
        let written = rustix::io::write(&self.0, whole.addressed_to(RequestId(0)));
        unless_forgotten(written.map(drop).map_err(Into::into))
    }

    /// Drops a name. It waits for the directory's lock.
    pub fn inval_entry(&self, dir: INodeNo, name: &OsStr) -> io::Result<()> {
        self.send_about_entry(dir, name, 0)
    }

    /// The same, but the name stays, and only has to be looked up again. Before Linux 6.2 it fails with ENOTSUP.
    pub fn expire_entry(&self, dir: INodeNo, name: &OsStr) -> io::Result<()> {
        if !self.0.agreed().flags.contains(InitFlags::FUSE_HAS_EXPIRE_ONLY) {
            return Err(io::Error::from_raw_os_error(libc::ENOTSUP));
        }
        self.send_about_entry(dir, name, wire::EXPIRE_ONLY)
    }

    fn send_about_entry(&self, dir: INodeNo, name: &OsStr, flags: u32) -> io::Result<()> {
        let notice = wire::NotifyInvalEntryOut { parent: dir.0, namelen: name.len() as u32, flags };
        unless_forgotten(self.send(wire::NOTIFY_INVAL_ENTRY, [notice.as_bytes(), name.as_bytes(), &[0]]))
    }

    /// Asks the kernel to forget those of these inodes that it is not using. Before Linux 6.18 it fails with ENOTSUP.
    pub fn prune(&self, inos: &[INodeNo]) -> io::Result<()> {
        if self.0.agreed().kernel_minor < wire::FIRST_MINOR_WITH_PRUNE {
            return Err(io::Error::from_raw_os_error(libc::ENOTSUP));
        }
        let notice = wire::NotifyPruneOut { count: inos.len() as u32, padding: 0, spare: 0 };
        let ids: Vec<u64> = inos.iter().map(|ino| ino.0).collect();
        self.send(wire::NOTIFY_PRUNE, [notice.as_bytes(), ids.as_bytes(), &[]])
    }

    /// Raises the kernel's size of a file to cover the byte at this offset. It waits for that page's lock.
    ///
    /// This is the notice that stores a byte, but with no address for the byte. The kernel raises its size before it fails to
    /// copy that, so nothing that a program has stored there is overwritten.
    #[allow(unsafe_code, reason = "no slice can stand for bytes that cannot be read")]
    pub fn begin_to_store(&self, ino: INodeNo, offset: u64) {
        let notice = wire::NotifyStoreOut { nodeid: ino.0, offset, size: 1, padding: 0 };
        let header = header(wire::NOTIFY_STORE, size_of_val(&notice) + 1);
        let part =
            |bytes: &[u8]| libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let no_byte = libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 };
        let parts = [part(header.as_bytes()), part(notice.as_bytes()), no_byte];
        // SAFETY: the kernel only reads the parts, and checks their addresses.
        unsafe { libc::writev(self.0.as_fd().as_raw_fd(), parts.as_ptr(), 3) };
    }

    fn send(&self, code: i32, [first, second, third]: [&[u8]; 3]) -> io::Result<()> {
        let header = header(code, first.len() + second.len() + third.len());
        rustix::io::writev(&self.0, &[header.as_bytes(), first, second, third].map(IoSlice::new))?;
        Ok(())
    }
}

/// A notice answers no request, and has its code in place of an error.
fn header(code: i32, body: usize) -> wire::OutHeader {
    wire::OutHeader { len: (size_of::<wire::OutHeader>() + body) as u32, error: code, unique: 0 }
}

/// What the kernel no longer has is as good as dropped.
fn unless_forgotten(sent: io::Result<()>) -> io::Result<()> {
    sent.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
