//! A file that holds a run of an object's bytes, after a short header.

use std::{
    fs::{File, Metadata},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use bytes::{Buf, BufMut};

use super::head::ExtentId;

/// Names the format and its version.
const MAGIC: &[u8; 4] = b"rfs1";
pub const HEADER_BYTES: usize = 48;

#[derive(Clone, Copy)]
pub struct Header {
    /// Tells the object from any other that had its name.
    pub object_id: u64,
    /// The epoch that the object was created with.
    pub first_epoch: u64,
    /// Where this run starts in the object.
    pub start: u64,
    /// Has the bytes before `start`, if there are any.
    pub previous: ExtentId,
}

impl Header {
    pub fn original(object_id: u64, first_epoch: u64) -> Self {
        Self { object_id, first_epoch, start: 0, previous: ExtentId::ORIGINAL }
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        for field in
            [self.object_id, self.first_epoch, self.start, self.previous.position, self.previous.nonce]
        {
            bytes.put_u64(field);
        }
        bytes.put_u32(crc32c::crc32c(&bytes));
        bytes
    }

    fn decode(bytes: &[u8; HEADER_BYTES]) -> Option<Self> {
        let mut fields = bytes.strip_prefix(MAGIC)?;
        let header = Self {
            object_id: fields.get_u64(),
            first_epoch: fields.get_u64(),
            start: fields.get_u64(),
            previous: ExtentId { position: fields.get_u64(), nonce: fields.get_u64() },
        };
        (header.encode() == bytes).then_some(header)
    }
}

pub struct Extent {
    file: File,
    pub header: Header,
}

impl Extent {
    /// The contents are durable on return, but the name is not.
    pub fn create(path: &Path, header: Header, data: &[u8]) -> io::Result<Self> {
        Self::fill(File::create_new(path)?, header, data)
    }

    /// The same in an empty file that is already open.
    pub fn fill(file: File, header: Header, data: &[u8]) -> io::Result<Self> {
        let extent = Self { file, header };
        extent.file.write_all_at(&header.encode(), 0)?;
        extent.write(header.start, data)?;
        Ok(extent)
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut bytes = [0; HEADER_BYTES];
        let header = match file.read_exact_at(&mut bytes, 0) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
            read => read.map_err(unreadable).map(|()| Header::decode(&bytes))?,
        };
        let unreadable = || {
            let name = path.file_name().unwrap_or_default().display();
            io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the file {name} is damaged, or of an unknown version"),
            )
        };
        Ok(Self { file, header: header.ok_or_else(unreadable)? })
    }

    /// Offsets are the object's, not the file's.
    pub fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.write_all_at(data, self.file_offset(offset))?;
        self.file.sync_data()
    }

    /// If the file was cut short, the rest of `buffer` is left alone, for the caller's checksums to find.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.file.read_exact_at(buffer, self.file_offset(offset)) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(()),
            other => other.map_err(unreadable),
        }
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    pub fn length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len().saturating_sub(HEADER_BYTES as u64))
    }

    fn file_offset(&self, offset: u64) -> u64 {
        HEADER_BYTES as u64 + offset - self.header.start
    }
}

/// A disk that answers a read with EIO has lost those bytes.
fn unreadable(error: io::Error) -> io::Error {
    match error.raw_os_error() {
        Some(libc::EIO) => io::Error::new(io::ErrorKind::InvalidData, error),
        _ => error,
    }
}
