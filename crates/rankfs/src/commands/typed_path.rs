//! The one rule by which every command reads a path in the file system.
//!
//! - A path that leads into a mount on this machine means that place, whether it is relative or not.
//! - Any other that begins with `/` starts at the root of the file system, and so does one that begins with `:/`.
//! - One that could mean two places is refused, and so is a relative one that leads into no mount.
//!
//! The kernel resolves the path, so links, binds and mounts on top of each other count as they do for any program. The mount
//! then says [where](rankfs_mount::whereabouts) the directory is that it has led to.

use std::{
    collections::VecDeque,
    ffi::OsStr,
    fs::File,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use rankfs_admin::{
    local_paths::{self, Step, path_of},
    scan::Top,
};
use rankfs_client::{MAX_SYMLINKS_FOLLOWED, Paths};
use rankfs_mount::Whereabouts;
use rankfs_net::{ClusterConfig, Credential, CredentialError};
use rankfs_proto::{Caller, Errno};
use rustix::{
    fs::{AtFlags, StatxAttributes, StatxFlags, statx},
    io::Errno as LocalErrno,
};
use tokio::task::spawn_blocking;

use super::{session, values::printable};

pub const HELP: &str = "A path that leads into a mount means that place. Any other starts with / at the root of the file system.\n\
    One that starts with :/ always does.";

/// What a symbolic link stands for if it is the path's last name.
#[derive(Clone, Copy, PartialEq)]
pub enum LastLink {
    ItsTarget,
    Itself,
}

enum Meaning {
    FromTheRoot(Vec<u8>),
    InAMount(Mounted),
}

struct Mounted {
    typed: Vec<u8>,
    /// The last directory on the way, and the names that are left to look up in it.
    dir: File,
    rest: Vec<u8>,
    /// How many of the typed bytes it takes to enter a mount, and to reach `dir` if any do.
    entered_at: usize,
    dir_at: Option<usize>,
    /// Whether the way follows a symbolic link that lies in a mount.
    has_followed_a_link: bool,
}

/// Its path from the root of the file system that `paths` works on.
pub async fn resolve(paths: &Paths, typed: &Path, last: LastLink) -> Result<Vec<u8>> {
    Meaning::of(typed, last).await?.path(paths).await
}

/// For `du` and `find`, which follow no link in the file system: whoever owns one could aim a removal at somebody else's tree.
/// Below a path in a mount they print paths that begin with it, as `find` does, so that other programs can use those.
pub async fn top_of_scan(paths: &Paths, typed: &Path) -> Result<Top> {
    let meaning = Meaning::of(typed, LastLink::ItsTarget).await?;
    let top = Top::at(paths, &meaning.path(paths).await?).await?;
    let Meaning::InAMount(mounted) = meaning else { return Ok(top) };
    ensure!(!mounted.has_followed_a_link, "it leads through a symbolic link: give the path that it leads to");
    Ok(top.shown_as(typed.components().as_path().as_os_str().as_bytes()))
}

/// Like [`resolve`], for a command that otherwise needs no running cluster.
pub async fn resolve_alone(dir: &Path, credential: &str, typed: &Path) -> Result<Vec<u8>> {
    let mut path = Vec::new();
    match Meaning::of(typed, LastLink::ItsTarget).await? {
        Meaning::FromTheRoot(plain) => path = plain,
        meaning => {
            let ask = async |paths: &Paths| meaning.path(paths).await.map(|found| path = found);
            session::run(dir, credential, rankfs_client::current_user(), ask).await?
        }
    }
    Ok(path)
}

/// For a command that a mount can carry out by itself. Without any credential, the path can mean nothing else.
pub async fn is_in_a_mount(dir: &Path, typed: &Path, last: LastLink) -> Result<bool> {
    let Meaning::InAMount(mounted) = Meaning::of(typed, last).await? else { return Ok(false) };
    let credential = session::default_credential(dir);
    // One that this user may not read is none of theirs.
    let is_theirs = match Credential::load(dir, credential) {
        Err(CredentialError::Missing(_)) => false,
        loaded => loaded.is_ok() || rustix::process::geteuid().is_root(),
    };
    if typed.is_absolute() && is_theirs {
        let check = async |paths: &Paths| mounted.refuse_a_second_meaning(paths).await;
        session::run(dir, credential, Caller::root(), check).await?;
    }
    Ok(true)
}

/// For a local folder, which may be yet to be made, that is needed when the file system is lost or stopped.
pub fn refuse_own_mounts(dir: &Path, folder: &Path) -> Result<()> {
    let folder = std::path::absolute(folder)?;
    for above in folder.ancestors() {
        if !above.try_exists()? {
            ensure!(above.file_name().is_some(), Errno::NotFound);
        } else if rankfs_mount::is_in_a_mount(above) {
            let cluster = ClusterConfig::load(dir)?.id;
            let is_another = rankfs_mount::whereabouts(above)?.is_some_and(|it| it.cluster != cluster);
            ensure!(
                is_another,
                "it is in this very file system, and would be lost with it: name a folder elsewhere"
            );
            break;
        } else {
            break;
        }
    }
    Ok(())
}

impl Meaning {
    /// Off the runtime's thread, since a mount may have to wait for this very client to give something up.
    async fn of(typed: &Path, last: LastLink) -> Result<Meaning> {
        let typed = typed.as_os_str().as_bytes().to_vec();
        ensure!(!typed.is_empty(), Errno::NotFound);
        if typed.starts_with(b":/") {
            return Ok(Meaning::FromTheRoot(typed[1..].to_vec()));
        }
        spawn_blocking(move || walk(typed, last)).await?
    }

    async fn path(&self, paths: &Paths) -> Result<Vec<u8>> {
        let mounted = match self {
            Meaning::FromTheRoot(path) => return Ok(path.clone()),
            Meaning::InAMount(mounted) => mounted,
        };
        let place = mounted.whereabouts().await?.context("it is in a snapshot, and not in the present")?;
        ensure!(
            place.cluster == paths.client().pools().cluster,
            "it is in a mount of another cluster: name that one with --cluster, or write :/ to start at this one's root"
        );
        mounted.refuse_a_second_meaning(paths).await?;
        let is_there = match paths.resolve(&place.path, true).await {
            Err(error) if matches!(error.errno(), Errno::NotFound | Errno::NotDirectory) => false,
            found => found?.handle.ino == place.ino,
        };
        ensure!(
            is_there,
            "its mount knows it by the path {}, from which it has been moved: write :/ and its path from the root",
            printable(&place.path)
        );
        Ok(mounted.below(&place))
    }
}

impl Mounted {
    async fn whereabouts(&self) -> Result<Option<Whereabouts>> {
        let dir = self.dir.try_clone()?;
        spawn_blocking(move || rankfs_mount::whereabouts(&path_of(&dir))).await?.context(SILENT_MOUNT)
    }

    fn below(&self, place: &Whereabouts) -> Vec<u8> {
        let dir = as_path(&place.path);
        let whole = if self.rest.is_empty() { dir.to_owned() } else { dir.join(as_path(&self.rest)) };
        whole.into_os_string().into_encoded_bytes()
    }

    /// It has one if the file system too has the names by which it enters the mount, unless both ways meet. What lies further
    /// down does not count: if only one of the two places exists, the other may still be the one that is meant.
    async fn refuse_a_second_meaning(&self, paths: &Paths) -> Result<()> {
        if !self.typed.starts_with(b"/") {
            return Ok(());
        }
        let from_the_root = async |length, follow| match paths.resolve(&self.typed[..length], follow).await {
            Err(error) if matches!(error.errno(), Errno::NotFound | Errno::NotDirectory | Errno::Denied) => {
                Ok(None)
            }
            found => found.map(|entry| Some(entry.handle.ino)),
        };
        if from_the_root(self.entered_at, false).await?.is_none() {
            return Ok(());
        }
        let Some(place) = self.whereabouts().await?.filter(|it| it.cluster == paths.client().pools().cluster)
        else {
            bail!("it could mean two places: write :{} to start at the root", printable(&self.typed))
        };
        if let Some(length) = self.dir_at
            && from_the_root(length, true).await? == Some(place.ino)
        {
            return Ok(());
        }
        bail!(
            "it could mean two places: write :{} for the one in the mount, or :{} to start at the root",
            printable(&self.below(&place)),
            printable(&self.typed)
        )
    }
}

const SILENT_MOUNT: &str =
    "cannot tell where it leads on this machine (write :/ to start at the root of the file system)";

/// A name that is yet to be looked up.
struct Ahead {
    name: Vec<u8>,
    /// Where it ends in the typed path, or where the link does whose target has it.
    end: usize,
    /// It is no link's, or the last of that target.
    completes: bool,
}

fn names_in(path: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let ends = path.split(|&byte| byte == b'/').scan(0, |start, name| {
        *start += name.len() + 1;
        Some((*start - 1, name))
    });
    ends.filter(|(_, name)| !name.is_empty())
}

fn walk(typed: Vec<u8>, last: LastLink) -> Result<Meaning> {
    let (is_absolute, mounts) = (typed.starts_with(b"/"), rankfs_mount::mounted().context(SILENT_MOUNT)?);
    if is_absolute && mounts.is_empty() {
        return Ok(Meaning::FromTheRoot(typed));
    }
    // These are the kernel's own notes, so a mount that waits for a rank is not asked.
    let look = |dir: &File, name: &[u8]| {
        let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC;
        statx(dir, name, flags, StatxFlags::TYPE)
    };
    let is_mounted = |dir: &File| {
        let found = look(dir, b"").context(SILENT_MOUNT)?;
        anyhow::Ok(mounts.iter().any(|it| it.is_on(found.stx_dev_major, found.stx_dev_minor)))
    };
    let mut dir = local_paths::open(if is_absolute { "/" } else { "." }.as_ref()).context(SILENT_MOUNT)?;
    let mut ahead: VecDeque<_> =
        names_in(&typed).map(|(end, name)| Ahead { name: name.to_vec(), end, completes: true }).collect();
    let (mut entered_at, mut dir_at) = (is_mounted(&dir)?.then_some(1), Some(1));
    let (mut links, mut has_followed_a_link) = (0, false);
    while let Some(Ahead { name, end, completes }) = ahead.front() {
        let (end, completes) = (*end, *completes);
        let is_plain = || {
            !matches!(&name[..], b"." | b"..")
                && !look(&dir, name).is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        };
        if ahead.len() == 1 && last == LastLink::Itself && is_plain() {
            break;
        }
        match local_paths::step(&dir, OsStr::from_bytes(name)) {
            Ok(Step::Directory(next)) => {
                (dir, dir_at) = (next, completes.then_some(end));
                entered_at = entered_at.or(is_mounted(&dir)?.then_some(end));
                ahead.pop_front();
            }
            Ok(Step::Link(target)) => {
                links += 1;
                ensure!(links <= MAX_SYMLINKS_FOLLOWED, Errno::Loop);
                has_followed_a_link |= is_mounted(&dir)?;
                ahead.pop_front();
                for (number, name) in target.iter().rev().enumerate() {
                    ahead.push_front(Ahead {
                        name: name.as_bytes().to_vec(),
                        end,
                        completes: completes && number == 0,
                    });
                }
                dir_at = None;
            }
            Ok(Step::Other(_)) => break,
            Err(error) if leads_nowhere(&error) => break,
            Err(error) if error.is::<LocalErrno>() => return Err(error.context(SILENT_MOUNT)),
            Err(error) => return Err(error),
        }
    }
    let Some(entered_at) = entered_at else {
        ensure!(
            is_absolute,
            "it is in no mount of rankfs: give its path from the root of the file system, starting with /"
        );
        return Ok(Meaning::FromTheRoot(typed));
    };
    ensure!(
        is_mounted(&dir)?,
        "it leads out of the mount: give its path from the root of the file system, starting with :/"
    );
    // Below a name that is missing here, `..` could climb above the mount's top.
    ensure!(ahead.iter().all(|it| it.name != b".."), Errno::NotFound);
    let mut rest = ahead.into_iter().map(|it| as_path(&it.name).to_owned()).collect::<PathBuf>();
    if rest.as_os_str().is_empty() && last == LastLink::Itself {
        // It ends in `.`, `..` or a mount point, none of which is a name that could be removed or moved.
        rest.push(".");
    } else if typed.ends_with(b"/") && !rest.as_os_str().is_empty() {
        // A slash would have a link followed from the file system's root, and not from this machine's.
        let is_link = look(&dir, rest.as_os_str().as_bytes())
            .is_ok_and(|it| u32::from(it.stx_mode) & libc::S_IFMT == libc::S_IFLNK);
        ensure!(!is_link, Errno::NotDirectory);
        rest.push("");
    }
    let rest = rest.into_os_string().into_encoded_bytes();
    Ok(Meaning::InAMount(Mounted { typed, dir, rest, entered_at, dir_at, has_followed_a_link }))
}

fn leads_nowhere(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(&(LocalErrno::NOENT | LocalErrno::NOTDIR | LocalErrno::ACCESS | LocalErrno::NAMETOOLONG))
    )
}

pub fn as_path(bytes: &[u8]) -> &Path {
    OsStr::from_bytes(bytes).as_ref()
}
