//! All that can be done with a node under `.snap`, once it has been found.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, sync::Arc};

use bytes::Bytes;
use rankfs_client::file::{Access, CAPABILITIES, Directory, File};
use rankfs_fuse::{FileHandle, FopenFlags, INodeNo, ReplyDirectory, ReplyDirectoryPlus, ReplyOpen, Whence};
use rankfs_proto::{Core, Counts, Errno, Kind, Name, access::EXECUTE, acl::Which};

use super::{
    clients::Reader,
    nodes::{Inode, Node},
};
use crate::{
    convert,
    fuse::answer::Answer,
    kernel_cache::FMODE_EXEC,
    live::Xattr,
    serve::{Call, Result, Shared},
};

/// Each keeps its client from being closed.
pub enum Opened {
    File { file: File, _reader: Arc<Reader> },
    Directory { directory: tokio::sync::Mutex<Directory>, _reader: Arc<Reader> },
    Index(Vec<Name>),
}

/// Each with its inode number, and the offset of the next.
pub struct Entries(Vec<(INodeNo, u64, Kind, Name)>);

impl Call {
    async fn past_inode(&self, id: INodeNo) -> Result<(Arc<Reader>, Arc<Inode>)> {
        let Node::Inode(inode) = self.mount.past.node(id)? else { return Err(Errno::IsDirectory) };
        Ok((self.mount.past.clients.of(inode.snapshot).await?, inode))
    }

    /// The kernel answers `access` by the mode alone. So it keeps none, and is refused them for that. They come with
    /// the inode number to show.
    pub async fn past_attributes(self, id: INodeNo) -> Result<(INodeNo, Core, Counts)> {
        let node = self.mount.past.node(id)?;
        let core = node.core();
        if matches!(core.kind, Kind::File | Kind::Directory) && self.is_asked_to_write(&core).await {
            return Err(Errno::ReadOnly);
        }
        Ok((self.mount.past.number_of(&node), core, node.counts()))
    }

    pub async fn past_readlink(self, id: INodeNo) -> Result<Bytes> {
        let (reader, inode) = self.past_inode(id).await?;
        Ok(reader.client.readlink(&self.caller, inode.attr.handle).await?)
    }

    /// A program's capabilities are left out, like its set-id bits.
    pub async fn past_getxattr(self, id: INodeNo, name: Name, room: u32) -> Result<Xattr> {
        let core = self.mount.past.node(id)?.core();
        let bytes = match Which::named(&name) {
            Some(which) => core.acl(which).ok_or(Errno::NoAttribute)?.encode(),
            None if !core.has_xattrs || *name == *CAPABILITIES => return Err(Errno::NoAttribute),
            None => {
                let (reader, inode) = self.past_inode(id).await?;
                reader.client.getxattr(&self.caller, inode.attr.handle, &name).await?
            }
        };
        Ok(Xattr { bytes, room })
    }

    pub async fn past_listxattrs(self, id: INodeNo, room: u32) -> Result<Xattr> {
        let core = self.mount.past.node(id)?.core();
        let mut names = Vec::from_iter(core.acls.names());
        if core.has_xattrs {
            let (reader, inode) = self.past_inode(id).await?;
            names = reader.client.listxattrs(&self.caller, inode.attr.handle).await?;
            names.retain(|name| **name != *CAPABILITIES);
        }
        Ok(Xattr::list(&names, room))
    }

    pub async fn past_open(self, id: INodeNo, flags: i32) -> Result<Opened> {
        let mut access = Access::from_flags(flags);
        if access.write || access.truncate {
            return Err(Errno::ReadOnly);
        }
        let (reader, inode) = self.past_inode(id).await?;
        // A program need not be readable. Nobody can write to it here, so it does not count as running.
        if flags & FMODE_EXEC != 0 {
            reader.client.may(&self.caller, EXECUTE, &inode.attr.core)?;
            access.read = false;
        }
        let (file, _) = reader.files.open(&self.caller, inode.attr.handle, access).await?;
        Ok(Opened::File { file, _reader: reader })
    }

    pub async fn past_read(self, opening: FileHandle, offset: u64, length: u32) -> Result<Bytes> {
        let Opened::File { file, .. } = &*self.mount.past.opened.get(opening)? else { return Err(Errno::Io) };
        file.read(offset, length as usize).await
    }

    pub async fn past_seek(self, opening: FileHandle, offset: u64, whence: Whence) -> Result<Option<u64>> {
        let Opened::File { file, .. } = &*self.mount.past.opened.get(opening)? else { return Err(Errno::Io) };
        file.seek(convert::region(whence), offset).await
    }

    pub async fn past_opendir(mut self, id: INodeNo) -> Result<Opened> {
        let Node::Index(index) = self.mount.past.node(id)? else {
            let (reader, inode) = self.past_inode(id).await?;
            let directory = Directory::open(&reader.client, &self.caller, inode.attr.handle).await?;
            return Ok(Opened::Directory { directory: directory.into(), _reader: reader });
        };
        self.learn_groups();
        let mut names = vec![Name::new("."), Name::new("..")];
        for snapshot in self.snapshots().await? {
            let name = Name::new(&snapshot.name);
            // One that cannot be asked is listed, and gives its error to whoever enters it.
            if name.check().is_ok() && self.can_reach(&index, snapshot.id).await != Ok(false) {
                names.push(name);
            }
        }
        Ok(Opened::Index(names))
    }

    pub async fn past_readdir(
        self,
        id: INodeNo,
        opening: FileHandle,
        offset: u64,
        attrs: bool,
    ) -> Result<Entries> {
        let past = &self.mount.past;
        Ok(Entries(match &*past.opened.get(opening)? {
            Opened::Index(names) => {
                let (rest, number) =
                    ((1..).zip(names).skip(offset as usize), past.number_of(&past.node(id)?));
                rest.map(|(next, name)| (number, next, Kind::Directory, name.clone())).collect()
            }
            Opened::Directory { directory, .. } => {
                let listing = directory.lock().await.read(offset, attrs).await?;
                let Node::Inode(dir) = past.node(id)? else { return Err(Errno::Io) };
                let mut numbers = past.numbers.lock();
                listing
                    .entries()
                    .map(|(next, name, it)| {
                        (numbers.of(dir.snapshot, it.handle.ino), next, it.kind, name.clone())
                    })
                    .collect()
            }
            Opened::File { .. } => return Err(Errno::NotDirectory),
        }))
    }
}

impl Answer<Opened> for ReplyOpen {
    fn answer(self, mount: &Shared, opened: Opened) {
        self.opened(
            mount.past.opened.insert(opened),
            FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH,
        );
    }
}

impl Answer<Entries> for ReplyDirectory {
    fn answer(mut self, _: &Shared, Entries(all): Entries) {
        _ = all.iter().any(|(id, next, kind, name)| {
            self.add(*id, *next, convert::file_type(*kind), OsStr::from_bytes(name))
        });
        self.ok();
    }
}

impl Answer<Entries> for ReplyDirectoryPlus {
    fn answer(mut self, _: &Shared, Entries(all): Entries) {
        _ = all.iter().any(|(id, next, kind, name)| {
            self.add_without_attr(*id, *next, convert::file_type(*kind), OsStr::from_bytes(name))
        });
        self.ok();
    }
}
