//! Operations by path.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rankfs_proto::{
    Attr, Caller, Core, Entry, Errno, Handle, Ino, Kind, Name,
    access::EXECUTE,
    attr::{PLANTED, STICKY},
    name::first_component,
    ops::{Change, NewNode, RenameMode, SetAttr},
};

use crate::{
    Client, PageEntry, Reply, Result,
    protections::{Protections, is_trusted},
};

pub const MAX_SYMLINKS_FOLLOWED: usize = 40;
const MAX_PATH_BYTES: usize = 4095;

/// Operations by path, on behalf of one caller. Symbolic links are followed as POSIX says. A relative
/// path starts at the working directory, which is the root unless [`at`](Paths::at) has set it.
#[derive(Clone)]
pub struct Paths {
    client: Client,
    caller: Caller,
    working_dir: Handle,
    /// If it distrusts links: the first that it has refused to follow.
    refused_link: Option<Arc<OnceLock<UntrustedLink>>>,
    protections: Protections,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0:?} is a symbolic link that a user may have put there: give the path that it should lead to")]
pub struct UntrustedLink(pub Name);

/// Whether only root can have given a symbolic link its name. Whoever may write to its directory could have moved it there,
/// even to a sticky one.
pub fn is_roots_link(owner: u32, (dir_owner, dir_mode): (u32, u16)) -> bool {
    owner == 0 && dir_owner == 0 && dir_mode & 0o022 == 0
}

/// A path, resolved up to its last component.
struct Place<'a> {
    dir: Handle,
    /// Empty for the root.
    name: &'a [u8],
    /// The path ends in a slash, so it must name a directory.
    slash: bool,
}

impl Place<'_> {
    /// Whether the last component can be made or removed. Otherwise it names a directory that exists.
    fn is_name(&self) -> bool {
        !matches!(self.name, b"" | b"." | b"..")
    }
}

impl Paths {
    pub(crate) fn new(client: Client, caller: Caller) -> Paths {
        Paths {
            client,
            caller,
            working_dir: Handle::ROOT,
            refused_link: None,
            protections: Protections::default(),
        }
    }

    /// As root it then follows only [root's own links](is_roots_link). By any other, a user could aim a command at
    /// somebody else's tree, so that gives `Denied`.
    pub fn distrusting_links(self) -> Paths {
        Paths { refused_link: (self.caller.uid == 0).then(Arc::default), ..self }
    }

    pub fn with(self, protections: Protections) -> Paths {
        Paths { protections, ..self }
    }

    pub fn refused_link(&self) -> Option<UntrustedLink> {
        self.refused_link.as_ref()?.get().cloned()
    }

    /// With `dir` as the working directory.
    pub fn at(self, dir: Handle) -> Paths {
        Paths { working_dir: dir, ..self }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn caller(&self) -> &Caller {
        &self.caller
    }

    /// What the path names. With `follow`, that is never a symbolic link.
    pub async fn resolve(&self, path: impl AsRef<[u8]>, follow: bool) -> Result<Entry> {
        self.walk(self.working_dir, checked(path.as_ref())?, follow).await
    }

    /// The directory that holds the path's last component, and that component.
    pub async fn resolve_parent<'a>(&self, path: &'a [u8]) -> Result<(Handle, &'a [u8])> {
        self.place(path).await.map(|place| (place.dir, place.name))
    }

    pub async fn stat(&self, path: impl AsRef<[u8]>) -> Result<Attr> {
        self.attributes(path.as_ref(), true).await
    }

    pub async fn lstat(&self, path: impl AsRef<[u8]>) -> Result<Attr> {
        self.attributes(path.as_ref(), false).await
    }

    pub async fn readlink(&self, path: impl AsRef<[u8]>) -> Result<Bytes> {
        self.client.readlink(&self.caller, self.resolve(path, false).await?.handle).await
    }

    /// The whole directory, in byte order.
    pub async fn list(&self, path: impl AsRef<[u8]>, attrs: bool) -> Result<Vec<PageEntry>> {
        self.client.list_all(&self.caller, self.resolve(path, true).await?.handle, attrs).await
    }

    pub async fn make(&self, path: impl AsRef<[u8]>, node: NewNode) -> Result<Reply<Attr>> {
        let place = self.new_place(path.as_ref(), node.kind).await?;
        gone_if_stale(self.client.make(&self.caller, place.dir, place.name, node).await)
    }

    /// Makes an empty file. It fails if the name exists.
    pub async fn create(&self, path: impl AsRef<[u8]>, mode: u16) -> Result<Reply<Attr>> {
        let place = self.new_place(path.as_ref(), Kind::File).await?;
        gone_if_stale(self.client.create(&self.caller, place.dir, place.name, mode).await)
    }

    pub async fn mkdir(&self, path: impl AsRef<[u8]>, mode: u16) -> Result<Reply<Attr>> {
        let place = self.new_place(path.as_ref(), Kind::Directory).await?;
        gone_if_stale(self.client.mkdir(&self.caller, place.dir, place.name, mode).await)
    }

    /// Makes each directory on the path that is missing, and returns the last.
    pub async fn mkdir_all(&self, path: impl AsRef<[u8]>, mode: u16) -> Result<Handle> {
        let path = checked(path.as_ref())?;
        let mut dir = start_of(path, self.working_dir);
        for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
            dir = loop {
                match self.walk(dir, name, true).await {
                    Err(error) if error.errno() == Errno::NotFound => {}
                    found => break directory(found?)?,
                }
                match self.client.mkdir(&self.caller, dir, name, mode).await {
                    // Somebody else made it first, unless it is a link to nowhere.
                    Err(error) if error.errno() == Errno::Exists && !self.is_symlink(dir, name).await => {}
                    made => break gone_if_stale(made)?.outcome.handle,
                }
            };
        }
        Ok(dir)
    }

    pub async fn symlink(&self, target: impl AsRef<[u8]>, path: impl AsRef<[u8]>) -> Result<Reply<Attr>> {
        let place = self.new_place(path.as_ref(), Kind::Symlink).await?;
        gone_if_stale(self.client.symlink(&self.caller, place.dir, place.name, target.as_ref()).await)
    }

    /// Gives `existing` another name. If it is a symbolic link, the link itself gets it.
    pub async fn link(&self, existing: impl AsRef<[u8]>, new: impl AsRef<[u8]>) -> Result<Reply<Attr>> {
        let file = self.resolve(existing, false).await?;
        let place = self.new_place(new.as_ref(), file.kind).await?;
        if self.protections.hardlinks != 0
            && !self.caller.is_root()
            && !self.protections.allow_link(&self.caller, &self.core(file.handle).await?)
        {
            return Err(match self.enter(place.dir, place.name).await.map_err(Errno::from) {
                Ok(_) => Errno::Exists,
                Err(Errno::NotFound) => Errno::NotPermitted,
                Err(errno) => errno,
            }
            .into());
        }
        gone_if_stale(self.client.link(&self.caller, file.handle, place.dir, place.name).await)
    }

    pub async fn unlink(&self, path: impl AsRef<[u8]>) -> Result<Reply<()>> {
        let place = self.place(path.as_ref()).await?;
        if !place.is_name() || place.slash {
            directory(self.enter(place.dir, place.name).await?)?;
            return Err(Errno::IsDirectory.into());
        }
        self.change_names(Change::unlink(place.dir, Name::new(place.name))).await
    }

    pub async fn rmdir(&self, path: impl AsRef<[u8]>) -> Result<Reply<()>> {
        let place = self.place(path.as_ref()).await?;
        match place.name {
            b"" => Err(Errno::Busy.into()),
            b"." => Err(Errno::Invalid.into()),
            b".." => Err(Errno::NotEmpty.into()),
            name => self.change_names(Change::rmdir(place.dir, Name::new(name))).await,
        }
    }

    pub async fn rename(
        &self,
        from: impl AsRef<[u8]>,
        to: impl AsRef<[u8]>,
        mode: RenameMode,
    ) -> Result<Reply<()>> {
        let (from, to) = (self.place(from.as_ref()).await?, self.place(to.as_ref()).await?);
        if !from.is_name() || !to.is_name() {
            return Err(Errno::Busy.into());
        }
        if from.slash || to.slash {
            directory(self.enter(from.dir, from.name).await?)?;
        }
        let [from, to] = [from, to].map(|place| (place.dir, Name::new(place.name)));
        self.change_names(Change::rename(from, to, mode)).await
    }

    /// Follows a symbolic link. For the link itself, use [`resolve`](Paths::resolve) and its handle.
    pub async fn setattr(&self, path: impl AsRef<[u8]>, set: SetAttr) -> Result<Reply<Attr>> {
        self.client.setattr(&self.caller, self.resolve(path, true).await?.handle, set).await
    }

    /// For a symbolic link in that directory, at the end of a path.
    pub async fn check_following(&self, dir: Handle, link: Handle) -> Result<()> {
        let is_allowed = self.protections.symlinks == 0
            || self.protections.allow_following(
                &self.caller,
                &self.core(dir).await?,
                &self.core(link).await?,
            );
        if is_allowed { Ok(()) } else { Err(Errno::Denied.into()) }
    }

    /// Whether an `open` with `O_CREAT` must [check](Self::check_planted) a file that it finds there.
    pub async fn guards_creation_in(&self, dir: Handle) -> Result<bool> {
        Ok(self.protections.regular != 0 && self.protections.guard_creation_in(&self.core(dir).await?))
    }

    pub async fn check_planted(&self, dir: Handle, file: Handle) -> Result<()> {
        let is_trusted = is_trusted(&self.caller, &self.core(dir).await?, &self.core(file).await?);
        if is_trusted { Ok(()) } else { Err(Errno::Denied.into()) }
    }

    async fn core(&self, node: Handle) -> Result<Core> {
        gone_if_stale(self.client.core(&self.caller, node).await)
    }

    async fn change_names(&self, change: Change) -> Result<Reply<()>> {
        gone_if_stale(self.client.change_as_found(&self.caller, change).await)
    }

    /// Takes one request where it can, and gives the file or `NotFound` if the name changes meanwhile.
    async fn attributes(&self, path: &[u8], follow: bool) -> Result<Attr> {
        let place = self.place(path).await?;
        if place.is_name() && !place.slash {
            let found = self.client.lookup(&self.caller, place.dir, place.name).await;
            let attr = gone_if_stale(found)?;
            if !follow || attr.core.kind != Kind::Symlink {
                return Ok(attr);
            }
        }
        let entry = self.walk(self.working_dir, path, follow).await?;
        gone_if_stale(self.client.getattr(&self.caller, entry.handle).await)
    }

    async fn place<'a>(&self, path: &'a [u8]) -> Result<Place<'a>> {
        let path = checked(path)?;
        let Some(last) = path.iter().rposition(|&byte| byte != b'/') else {
            return Ok(Place { dir: Handle::ROOT, name: b"", slash: true });
        };
        let first = path[..last].iter().rposition(|&byte| byte == b'/').map_or(0, |slash| slash + 1);
        let dir = directory(self.walk_along(self.working_dir, &path[..first], true, false).await?)?;
        Ok(Place { dir, name: &path[first..=last], slash: last + 1 < path.len() })
    }

    async fn new_place<'a>(&self, path: &'a [u8], kind: Kind) -> Result<Place<'a>> {
        let place = self.place(path).await?;
        if !place.is_name() || (place.slash && kind != Kind::Directory) {
            self.enter(place.dir, place.name).await?;
            return Err(Errno::Exists.into());
        }
        Ok(place)
    }

    async fn walk(&self, from: Handle, path: &[u8], follow: bool) -> Result<Entry> {
        self.walk_along(from, path, follow, true).await
    }

    /// Without `is_whole`, the caller's path has one more name.
    async fn walk_along(&self, from: Handle, path: &[u8], follow: bool, is_whole: bool) -> Result<Entry> {
        let mut at = directory_entry(start_of(path, from));
        let mut spliced: Vec<u8>;
        let mut rest = path;
        let mut followed = 0;
        while !rest.is_empty() {
            let (dir, uncached) = self.client.cached_walk(&self.caller, directory(at)?, rest);
            let name;
            (name, rest) = first_component(uncached);
            let found = self.enter(dir, name).await?;
            if found.kind != Kind::Symlink || (rest.is_empty() && !follow) {
                at = found;
                continue;
            }
            followed += 1;
            if followed > MAX_SYMLINKS_FOLLOWED {
                return Err(Errno::Loop.into());
            }
            if let Some(refused) = &self.refused_link
                && !self.is_roots_link(dir, found.handle).await?
            {
                refused.get_or_init(|| UntrustedLink(Name::new(name)));
                return Err(Errno::Denied.into());
            }
            if is_whole && rest.iter().all(|&byte| byte == b'/') {
                self.check_following(dir, found.handle).await?;
            }
            let target = gone_if_stale(self.client.readlink(&self.caller, found.handle).await)?;
            spliced = [checked(&target)?, rest].concat();
            (at, rest) = (directory_entry(start_of(&spliced, dir)), &spliced);
        }
        Ok(at)
    }

    async fn is_roots_link(&self, dir: Handle, link: Handle) -> Result<bool> {
        let link = self.core(link).await?;
        let dir = self.core(dir).await?;
        // Unlike a local disk, the ranks mark what a user brings into a sticky directory, such as `/`.
        let is_vouched_for = (link.uid, dir.uid) == (0, 0) && dir.mode & STICKY != 0;
        Ok(link.rdev != PLANTED && (is_vouched_for || is_roots_link(link.uid, (dir.uid, dir.mode))))
    }

    async fn enter(&self, dir: Handle, name: &[u8]) -> Result<Entry> {
        if matches!(name, b"." | b"..") {
            let core = self.core(dir).await?;
            self.client.may(&self.caller, EXECUTE, &core)?;
        }
        let found = match name {
            b"" | b"." => Ok(directory_entry(dir)),
            b".." if dir.ino == Ino::ROOT => Ok(directory_entry(dir)),
            b".." => self.client.parent(&self.caller, dir).await,
            _ => self.client.step(&self.caller, dir, name).await.map(|step| step.entry),
        };
        gone_if_stale(found)
    }

    async fn is_symlink(&self, dir: Handle, name: &[u8]) -> bool {
        self.enter(dir, name).await.is_ok_and(|entry| entry.kind == Kind::Symlink)
    }
}

fn checked(path: &[u8]) -> Result<&[u8], Errno> {
    match path.len() {
        0 => Err(Errno::NotFound),
        1..=MAX_PATH_BYTES => Ok(path),
        _ => Err(Errno::NameTooLong),
    }
}

fn directory(entry: Entry) -> Result<Handle, Errno> {
    if entry.kind == Kind::Directory { Ok(entry.handle) } else { Err(Errno::NotDirectory) }
}

fn directory_entry(handle: Handle) -> Entry {
    Entry { handle, kind: Kind::Directory }
}

/// A path names no inode, so one that was purged during the walk is simply not there.
fn gone_if_stale<T>(result: Result<T>) -> Result<T> {
    result.map_err(|error| if error.errno() == Errno::Stale { Errno::NotFound.into() } else { error })
}

fn start_of(path: &[u8], relative_to: Handle) -> Handle {
    if path.starts_with(b"/") { Handle::ROOT } else { relative_to }
}
