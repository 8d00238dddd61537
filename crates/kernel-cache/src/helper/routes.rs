//! The helper's way into the mount, which may have been moved, bound elsewhere or detached.

use std::path::{Path, PathBuf};

use rustix::{
    fs::{Mode, OFlags, ResolveFlags, open, openat2},
    io::{Errno, Result},
};

use super::{
    acts, binds, directory_name,
    errand::{Act, Briefing, Done, Errand, Outcome},
    renames,
};
use crate::{
    callers::{self, links},
    mount_table,
};

const ONLY_A_PATH: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

pub struct Routes {
    mount_point: PathBuf,
    secret: i64,
    device: String,
    directory: PathBuf,
}

fn is_a_shortage(errno: Errno) -> bool {
    [Errno::MFILE, Errno::NFILE, Errno::NOMEM].contains(&errno)
}

impl Routes {
    pub fn new(mount_point: &Path, Briefing { secret, device }: Briefing) -> Routes {
        Routes {
            mount_point: mount_point.to_owned(),
            secret,
            device,
            directory: directory_name(secret).into(),
        }
    }

    pub fn carry_out(&self, errand: &Errand) -> Outcome {
        let uses_its_directory = matches!(errand, Errand::File(..) | Errand::WalkToOwn(_));
        let run_at = |top: &Path| self.run_at(top, errand);
        let in_a_bind = uses_its_directory.then(|| binds::run_in_the_last(run_at)).flatten();
        let outcome = match in_a_bind.map_or_else(|| run_at(&self.mount_point), Ok) {
            Err(errno) if !is_a_shortage(errno) => self.run_elsewhere(errand, uses_its_directory, errno),
            outcome => outcome,
        };
        match outcome {
            Ok(done) => Outcome::Done(done),
            Err(errno) if is_a_shortage(errno) => Outcome::Shortage,
            Err(errno) => Outcome::Failed(errno.raw_os_error()),
        }
    }

    /// For an errand that has failed with `errno` at the place where the mount was made.
    fn run_elsewhere(&self, errand: &Errand, uses_its_directory: bool, errno: Errno) -> Result<Done> {
        let run_at = |top: &Path| self.run_at(top, errand);
        let table = std::fs::read(mount_table::TABLE).map_err(|error| Errno::from_io_error(&error));
        let places = match table {
            Err(Some(errno)) if is_a_shortage(errno) => return Err(errno),
            table => mount_table::places_in(&table.unwrap_or_default(), &self.device),
        };
        let is_whole = |place: &mount_table::Mounted| place.root == Path::new("/");
        let mut outcomes = places.iter().filter_map(|place| match errand {
            _ if is_whole(place) => Some(run_at(&place.path)),
            _ if uses_its_directory => None,
            Errand::Walk(path) => Some(walk_from(&place.path, &place.way_to(path.as_ref())?)),
            _ => Some(run_at(&place.path)),
        });
        let settles_it = |errno: &Errno| *errno == Errno::ROFS || is_a_shortage(*errno);
        let outcome = outcomes.find(|it| it.as_ref().err().is_none_or(settles_it)).unwrap_or(Err(errno));
        let has_no_way = match outcome {
            Ok(_) => false,
            Err(Errno::ROFS) => places.iter().any(|place| place.is_writable),
            Err(errno) => !is_a_shortage(errno) && !places.iter().any(is_whole),
        };
        let in_a_bind = || uses_its_directory.then(|| binds::run_in_any(&places, run_at))?;
        has_no_way.then(|| in_a_bind().or_else(|| self.run_detached(errand))).flatten().unwrap_or(outcome)
    }

    fn run_at(&self, top: &Path, errand: &Errand) -> Result<Done> {
        // Another mount may have this one's old place, and the same paths.
        let own_top = || callers::number_on(&self.device, top).map(|_| top).ok_or(Errno::NOENT);
        match errand {
            Errand::File(id, act) => {
                let path = top.join(&self.directory).join(act.name_for(*id));
                acts::run(act, acts::Target { path: &path, is_a_link: false, id: *id, secret: self.secret })
            }
            Errand::Walk(path) => walk_from(own_top()?, path.as_ref()),
            Errand::WalkToOwn(None) => walk_from(own_top()?, &self.directory),
            Errand::WalkToOwn(Some(name)) => walk_from(own_top()?, &self.directory.join(name)),
            Errand::OpenAgain(path) => open_again(own_top()?, path.as_ref()),
            Errand::Number(path) => {
                callers::number_on(&self.device, path.as_ref()).map(Done::Number).ok_or(Errno::NOENT)
            }
            Errand::Rename { from, to } => {
                renames::rename(top, &self.device, from.as_ref(), to.as_ref()).map(|()| Done::Nothing)
            }
        }
    }

    /// Through some program's descriptor or mapping. None if there is none, or the errand is for the sake of a look-up.
    fn run_detached(&self, errand: &Errand) -> Option<Result<Done>> {
        let Errand::File(id, act) = errand else { return None };
        let run_on = |path: &Path| {
            acts::run(act, acts::Target { path, is_a_link: true, id: *id, secret: self.secret })
        };
        let run_among = |kind| links::run_on_file_in_use((&self.device, id.0), kind, run_on);
        match act {
            Act::LookUp { .. } | Act::Links | Act::DirtyCanary | Act::Syncfs => None,
            Act::Touch | Act::Outwait | Act::Size { .. } => run_among(links::descriptors),
            Act::WriteBack { .. } | Act::Fsync | Act::Evict(_) | Act::ReadAhead(_) => {
                run_among(links::descriptors).or_else(|| run_among(links::mappings))
            }
        }
    }
}

fn walk_from(top: &Path, path: &Path) -> Result<Done> {
    let top = open(top, ONLY_A_PATH, Mode::empty())?;
    openat2(top, path, ONLY_A_PATH, Mode::empty(), ResolveFlags::NO_SYMLINKS).map(|_| Done::Nothing)
}

fn open_again(top: &Path, path: &Path) -> Result<Done> {
    let within = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    let step = |from, to: &Path| openat2(from, to, ONLY_A_PATH, Mode::empty(), within);
    let mut dir = open(top, ONLY_A_PATH, Mode::empty())?;
    if let Some(parent) = path.parent().filter(|parent| parent != &Path::new("")) {
        dir = step(dir, parent)?;
    }
    step(dir, path.file_name().unwrap_or_default().as_ref()).map(|_| Done::Nothing)
}
