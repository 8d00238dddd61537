//! Removing names that a scan has found, if all that it saw still holds. See `rankfs_proto::expiry`.
//!
//! It runs at the file's rank, which alone knows whether the file is open. The directory may be on another.

use rankfs_proto::{
    Core, Counts, Errno, Handle, Ino, Kind, Name, Resource, Timestamp,
    atime::a_day_after,
    attr::{EXPIRED, SUPERSEDED},
    expiry::{Doomed, Fate, Successor, UNCHECKED, digest_of_path},
    probe::Breach,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    changes::{Xattrs, replace},
    rows::{self, Inode, Key, ORIGIN_XATTR},
    stop::{Step, Stop},
    view::{Claim, Mode, Node, View, shadows},
};

/// Jobs' requests wait for a whole step, so it is only as long as a few of those. See journal 320.
const NAMES_PER_STEP: usize = 4;

/// Where a scan has seen a file.
pub struct Sighting {
    pub dir: Handle,
    /// That of `dir`, with a slash before each name. The root's is empty.
    pub path: Vec<u8>,
    pub name: Name,
}

/// What to send to the file's rank, in this order, to remove it from these places.
pub fn doom<'a>(
    file: Ino,
    inode: &'a Inode,
    counts: Counts,
    places: &'a [Sighting],
) -> impl Iterator<Item = Doomed> + 'a {
    (0..).zip(places).map(move |(earlier, Sighting { dir, path, name })| Doomed {
        file,
        home: inode.parent,
        dir: *dir,
        name: name.clone(),
        path: digest_of_path(path),
        links: counts.links.saturating_sub(earlier),
        state: digest(inode, counts, earlier > 0),
        is_further_name: earlier > 0,
        traceless_until: match inode.core.seal.has_marks() {
            true => Timestamp { seconds: i64::MAX, nanos: 0 },
            false => a_day_after(counts.atime.max(counts.mtime)),
        },
        successor: None,
    })
}

fn digest(inode: &Inode, Counts { atime, mtime, ctime, .. }: Counts, is_further_name: bool) -> u64 {
    xxh3_64(&rows::encode(&(inode, atime, mtime, (!is_further_name).then_some(ctime))))
}

/// Of all that a user can set of a file, apart from its contents and its time of access. A ctime would not do, since the
/// replacement of one of its names moves that.
pub fn digest_of_settings(
    Core { mode, uid, gid, acls, .. }: &Core,
    mtime: Timestamp,
    xattrs: &Xattrs,
) -> u64 {
    let shown = Vec::from_iter(xattrs.iter().filter(|(name, _)| !name.starts_with(ORIGIN_XATTR)));
    xxh3_64(&rows::encode(&(mode, uid, gid, acls, mtime, shown)))
}

/// A batch, to be worked off in steps.
pub struct Expiring {
    names: Vec<Doomed>,
    unused_since: Option<Timestamp>,
    /// A client that cannot tell may have used the files, at any time from this one on that matters.
    blind_since: Option<Timestamp>,
    is_given_up: bool,
    /// Of the names so far.
    fates: Vec<Fate>,
    /// Those of the last step, which count only once that has committed.
    planned: Vec<Fate>,
    /// The next step ends at this name, whose removal has failed halfway and spoilt a plan.
    refused: Option<(usize, Errno)>,
}

impl Expiring {
    pub fn new(
        names: Vec<Doomed>,
        unused_since: Option<Timestamp>,
        blind_since: Option<Timestamp>,
    ) -> Expiring {
        Expiring {
            names,
            unused_since,
            blind_since,
            is_given_up: false,
            fates: Vec::new(),
            planned: Vec::new(),
            refused: None,
        }
    }

    pub fn fates(&self) -> &[Fate] {
        &self.fates
    }

    /// Moves on past the step that has just ended, and says whether any names are left.
    pub fn advance(&mut self) -> bool {
        self.fates.append(&mut self.planned);
        self.fates.len() < self.names.len()
    }

    /// Leaves the rest of the names alone. They are still looked at, since an earlier holder may have removed some.
    pub fn give_up(&mut self) {
        self.is_given_up = true;
    }

    /// The files that the next step may remove.
    pub fn next_files(&self) -> impl Iterator<Item = Ino> {
        self.names[self.fates.len()..].iter().take(NAMES_PER_STEP).map(|it| it.file)
    }

    /// `idle` has those of the [next files](Self::next_files) that no client uses.
    pub fn run(&mut self, view: &mut View, idle: &[Ino]) -> Step<()> {
        self.planned.clear();
        let mut last_dir = None;
        for (place, doomed) in self.names.iter().enumerate().skip(self.fates.len()).take(NAMES_PER_STEP) {
            if let Some((_, errno)) = self.refused.filter(|&(refused, _)| refused == place) {
                self.planned.push(Fate::Refused(errno));
                break;
            }
            let objection = match self.is_given_up {
                true => Some(Fate::Untried),
                false => (!idle.contains(&doomed.file)).then_some(Fate::InUse),
            };
            let fate = expire(view, doomed, objection, (self.unused_since, self.blind_since), &mut last_dir)
                .map_err(|stop| {
                    let errno = match stop {
                        Stop::Fail(errno) => errno,
                        Stop::Damaged => Errno::Io,
                        Stop::OverBudget => Errno::TooBig,
                        passing => return passing,
                    };
                    self.refused = Some((place, errno));
                    Stop::Yield
                })?;
            self.planned.push(fate);
            if !view.has_room() {
                break;
            }
        }
        Ok(())
    }
}

/// `last_dir` is a directory that this step has found in its place, with the digest of that.
fn expire(
    view: &mut View,
    doomed: &Doomed,
    objection: Option<Fate>,
    (unused_since, blind_since): (Option<Timestamp>, Option<Timestamp>),
    last_dir: &mut Option<(Ino, u64)>,
) -> Step<Fate> {
    // It is followed even to another rank, since an earlier sending of the batch may have removed this name.
    let file = unless_purged(view.node(Handle { ino: doomed.file, rank: view.rank }))?;
    let counts = file.as_ref().map(|file| view.exact_counts(file)).transpose()?.unwrap_or_default();
    let dir = unless_purged(view.node(doomed.dir))?;
    let entry = dir.as_ref().map(|dir| view.entry(dir, &doomed.name)).transpose()?.flatten();
    let (mut file, dir) = match (file, dir, entry) {
        (Some(file), Some(dir), Some(entry)) if entry.handle.ino == file.ino => (file, dir),
        (.., Some(entry)) if doomed.successor.as_ref().is_some_and(|it| it.file == entry.handle.ino) => {
            return Ok(Fate::Removed);
        }
        (.., Some(_)) => return Ok(Fate::Changed),
        (.., None) => return Ok(if counts.links < doomed.links { Fate::Gone } else { Fate::Moved }),
    };
    if file.rank != view.rank {
        return Ok(Fate::Moved);
    }
    let is_known =
        *last_dir == Some((dir.ino, doomed.path)) || (doomed.successor.is_some() && doomed.path == UNCHECKED);
    if !is_known && !shadows::has_path(view, dir.handle(), doomed.path)? {
        return Ok(Fate::Moved);
    }
    *last_dir = Some((dir.ino, doomed.path));
    if let Some(successor) = &doomed.successor {
        return objection.map_or_else(|| supersede(view, (&dir, doomed), file, counts, successor), Ok);
    }
    let state = (counts.links, digest(&file.inode, counts, doomed.is_further_name));
    if file.is_directory() {
        return Ok(Fate::Refused(Errno::IsDirectory));
    } else if !matches!(file.inode.core.kind, Kind::File | Kind::Symlink) {
        return Ok(Fate::Special);
    } else if let Some(fate) = objection {
        return Ok(fate);
    } else if state != (doomed.links, doomed.state) && !Breach::ExpiryOfChangedFiles.planted() {
        return Ok(Fate::Changed);
    }
    // No read moves a sealed file's times, by whichever name.
    if unused_since.is_some() && view.is_sealed(&file)? {
        return Ok(Fate::Refused(Errno::NotPermitted));
    } else if unused_since.is_some_and(|since| may_hide_reads_since(since, file.core().kind, counts))
        || blind_since.is_some_and(|since| since < doomed.traceless_until)
    {
        return Ok(Fate::Unproven);
    }
    shut(view, &mut file, counts, EXPIRED)?;
    view.count_links(&file, -1)?;
    view.set_entry(&dir, &doomed.name, None)?;
    view.count_entries(&dir, -1, 0).map(|()| Fate::Removed)
}

/// Kernels follow a symlink without asking. And once a read has moved a file's time of access, no other does for a day.
fn may_hide_reads_since(since: Timestamp, kind: Kind, counts: Counts) -> bool {
    kind == Kind::Symlink || (counts.atime > counts.mtime && since < a_day_after(counts.atime))
}

fn supersede(
    view: &mut View,
    (dir, Doomed { name, state, .. }): (&Node, &Doomed),
    mut file: Node,
    counts: Counts,
    successor: &Successor,
) -> Step<Fate> {
    let xattrs = if file.core().has_xattrs { view.get(file.rank, Key::Xattrs(file.ino))? } else { None };
    let settings = digest_of_settings(file.core(), counts.mtime, &xattrs.unwrap_or_default());
    if file.core().version != successor.version || ![UNCHECKED, settings].contains(state) {
        return Ok(Fate::Changed);
    }
    let stage = view.node(successor.dir)?;
    let new =
        view.child(&stage, &successor.name)?.filter(|it| it.ino == successor.file && !it.is_directory());
    shut(view, &mut file, counts, SUPERSEDED)?;
    replace(view, (&stage, &successor.name, new.ok_or(Errno::NotFound)?), (dir, name, Some(file)))?;
    Ok(Fate::Removed)
}

/// For a file that is about to lose a name.
fn shut(view: &mut View, file: &mut Node, counts: Counts, mark: u32) -> Step<()> {
    // Any step may become a transaction, which commits later. This makes an open wait until then, so none comes in between.
    view.claim(Claim::new(Resource::core(file.ino), Mode::Exclusive, Some(file.scope()), false))?;
    // A job may have looked the name up, and be about to open the file. What it then wrote would be lost.
    if counts.links == 1 && file.core().kind == Kind::File {
        file.inode.core.rdev = mark;
        view.save(file)?;
    }
    Ok(())
}

fn unless_purged(found: Step<Node>) -> Step<Option<Node>> {
    if let Err(Stop::Fail(Errno::Stale)) = found { Ok(None) } else { found.map(Some) }
}
