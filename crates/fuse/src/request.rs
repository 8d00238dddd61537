//! A request, as it lies in a reader's buffer.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use zerocopy::{FromBytes, IntoBytes};

use crate::{Errno, FileHandle, INodeNo, RequestId, WriteFlags, wire};

macro_rules! opcodes {
    ($($name:ident = $number:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub enum Opcode {
            $($name = $number,)*
            /// It is answered with ENOSYS, after which the kernel does without it.
            Other = 0,
        }

        impl Opcode {
            fn of(number: u32) -> Opcode {
                match number {
                    $($number => Opcode::$name,)*
                    _ => Opcode::Other,
                }
            }
        }
    };
}

opcodes! {
    Lookup = 1, Forget = 2, Getattr = 3, Setattr = 4, Readlink = 5, Symlink = 6, Mknod = 8, Mkdir = 9, Unlink = 10,
    Rmdir = 11, Rename = 12, Link = 13, Open = 14, Read = 15, Write = 16, Statfs = 17, Release = 18, Fsync = 20,
    Setxattr = 21, Getxattr = 22, Listxattr = 23, Removexattr = 24, Flush = 25, Init = 26, Opendir = 27, Readdir = 28,
    Releasedir = 29, Fsyncdir = 30, Getlk = 31, Setlk = 32, Setlkw = 33, Access = 34, Create = 35, Interrupt = 36,
    Destroy = 38, Ioctl = 39, BatchForget = 42, Fallocate = 43, Readdirplus = 44, Rename2 = 45, Lseek = 46, Syncfs = 50,
    Tmpfile = 51,
}

impl Opcode {
    /// False for those that the kernel takes no answer to.
    pub fn is_answered(self) -> bool {
        !matches!(self, Opcode::Forget | Opcode::BatchForget | Opcode::Interrupt)
    }
}

pub struct Request<'a> {
    header: wire::InHeader,
    opcode: Opcode,
    body: &'a [u8],
}

impl<'a> Request<'a> {
    /// From all that one `read` of the device gave.
    pub fn parse(bytes: &'a [u8]) -> Option<Request<'a>> {
        let (header, body) = wire::InHeader::read_from_prefix(bytes).ok()?;
        Some(Request { header, opcode: Opcode::of(header.opcode), body })
    }

    pub fn opcode(&self) -> Opcode {
        self.opcode
    }

    pub fn request_id(&self) -> RequestId {
        RequestId(self.header.unique)
    }

    /// The inode that it is about, or the directory of the name that it is about.
    pub fn node(&self) -> INodeNo {
        INodeNo(self.header.nodeid)
    }

    /// None if the caller's has no number in the mount's user namespace.
    pub fn uid(&self) -> Option<u32> {
        Some(self.header.uid).filter(|&uid| uid != u32::MAX)
    }

    pub fn gid(&self) -> Option<u32> {
        Some(self.header.gid).filter(|&gid| gid != u32::MAX)
    }

    /// The calling thread. It is 0 if there is none, or if that is outside the mount's PID namespace.
    pub fn pid(&self) -> u32 {
        self.header.pid
    }

    /// What follows the header.
    pub fn body(&self) -> &'a [u8] {
        self.body
    }

    /// The name that a look-up or a `getxattr` asks for.
    pub fn name(&self) -> Option<&'a OsStr> {
        let mut arguments = self.arguments();
        match self.opcode {
            Opcode::Lookup => arguments.name().ok(),
            Opcode::Getxattr => arguments.next::<wire::Xattr>().and_then(|_| arguments.name()).ok(),
            _ => None,
        }
    }

    /// How long a value a `getxattr` can take.
    pub fn room_of_getxattr(&self) -> Option<u32> {
        let get: wire::Xattr = self.arguments().next().ok().filter(|_| self.opcode == Opcode::Getxattr)?;
        Some(get.size)
    }

    /// The open file of a `getattr` that has one.
    pub fn file_of_getattr(&self) -> Option<FileHandle> {
        let get: wire::GetattrIn = self.arguments().next().ok().filter(|_| self.opcode == Opcode::Getattr)?;
        (get.getattr_flags & wire::GETATTR_FH != 0).then_some(FileHandle(get.fh))
    }

    /// Whether it is the write-back of a mapping's pages.
    pub fn is_write_back(&self) -> bool {
        let is_of_the_cache =
            |it: wire::TransferIn| it.transfer_flags & WriteFlags::FUSE_WRITE_CACHE.bits() != 0;
        self.opcode == Opcode::Write && self.arguments().next().is_ok_and(is_of_the_cache)
    }

    /// Whether it sets a file's length.
    pub fn is_a_truncation(&self) -> bool {
        let sets_size = |it: wire::SetattrIn| it.valid & wire::FATTR_SIZE != 0;
        self.opcode == Opcode::Setattr && self.arguments().next().is_ok_and(sets_size)
    }

    /// As the device gave it.
    pub fn to_bytes(&self) -> Vec<u8> {
        [self.header.as_bytes(), self.body].concat()
    }

    pub(crate) fn arguments(&self) -> Arguments<'a> {
        Arguments(self.body)
    }
}

/// The part of a body that has not been decoded yet. One that is too short fails its request with EIO.
pub(crate) struct Arguments<'a>(&'a [u8]);

impl<'a> Arguments<'a> {
    pub fn next<T: FromBytes>(&mut self) -> Result<T, Errno> {
        T::read_from_bytes(self.bytes(size_of::<T>())?).map_err(|_| Errno::EIO)
    }

    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8], Errno> {
        self.0.split_off(..count).ok_or(Errno::EIO)
    }

    pub fn name(&mut self) -> Result<&'a OsStr, Errno> {
        let length = self.0.iter().position(|&byte| byte == 0).ok_or(Errno::EIO)?;
        Ok(OsStr::from_bytes(&self.bytes(length + 1)?[..length]))
    }
}
