//! Jobs with working directories and read-only binds on one mount, while another mount moves those directories about.
//!
//! The kernel answers `..` and keeps binds by its own tree, which must be made to follow. That takes locks which other jobs on the
//! same mount keep busy here.

use std::{
    env,
    fs::{self, File},
    io,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::symlink,
    },
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rustix::{
    fs::{Mode, OFlags, open},
    mount::{MountFlags, UnmountFlags, mount_bind, mount_remount, unmount},
    process::fchdir,
};

const TREE: &str = "jobs";
const DIRECTORIES: usize = 8;
const JOBS: usize = 3;
const STEPS: usize = 300;
const NEIGHBOURS_OF_A_KIND: usize = 2;
/// The first use of an old name that has mounts inside may be interrupted, as `docs/known-limits.md` says.
const TRIES: usize = 10;

/// Paths are from the top of the tree, or else from a job's working directory.
#[derive(Debug)]
enum Call {
    Move(PathBuf, PathBuf),
    Bind(PathBuf),
    Enter { job: usize, path: PathBuf, is_relative: bool },
    Read { job: Option<usize>, path: PathBuf },
    Write { job: Option<usize>, path: PathBuf },
}

/// The local disk, or the two mounts.
struct Side {
    top: PathBuf,
    /// The same tree, as whoever moves its directories sees it.
    movers_top: PathBuf,
    working_directories: Vec<OwnedFd>,
}

/// Gives how many moves and binds both sides have made.
pub fn compare(seed: u64, local: &Path, [here, there]: &[PathBuf; 2]) -> Result<(usize, usize)> {
    let (local, here, there) = (local.join(TREE), here.join(TREE), there.join(TREE));
    let (mut disk, mut mounts) = (Side::new(&local, &local)?, Side::new(&here, &there)?);
    let (has_ended, home) = (AtomicBool::new(false), File::open(".")?);
    let compared = thread::scope(|scope| {
        for number in 0..2 * NEIGHBOURS_OF_A_KIND {
            let (here, has_ended) = (&here, &has_ended);
            scope.spawn(move || keep_busy(here, number, has_ended).expect("a neighbour's calls succeed"));
        }
        let compared = take_steps(SmallRng::seed_from_u64(seed), &mut disk, &mut mounts);
        has_ended.store(true, Relaxed);
        compared
    });
    fchdir(home)?;
    [local, here].iter().try_for_each(|top| unmount(top, UnmountFlags::DETACH))?;
    compared
}

fn take_steps(mut random: SmallRng, disk: &mut Side, mounts: &mut Side) -> Result<(usize, usize)> {
    let directories: Vec<_> =
        (0..DIRECTORIES).map(|it| hold(&disk.top.join(it.to_string()))).collect::<Result<_, _>>()?;
    let (mut old_paths, mut bound, mut history) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..STEPS {
        let (number, job) = (random.random_range(0..DIRECTORIES), random.random_range(0..JOBS));
        let path = disk.path_of(&directories[number])?;
        let depth = disk.path_of(&disk.working_directories[job])?.iter().count();
        let mut way_up = PathBuf::new();
        for _ in 0..random.random_range(1..=2).min(depth) {
            way_up.push(["..", "up"].choose(&mut random).expect("there are two"));
        }
        let call = match random.random_range(0..100) {
            0..25 => {
                let parent = directories.choose(&mut random).filter(|_| random.random_ratio(2, 3));
                let parent = parent.map_or(Ok(PathBuf::new()), |it| disk.path_of(it))?;
                Call::Move(path, parent.join(number.to_string()))
            }
            25..30 if !bound.contains(&number) => {
                bound.push(number);
                Call::Bind(path.join("input"))
            }
            30..40 => Call::Enter { job, path, is_relative: false },
            40..45 => Call::Enter { job, path: way_up.join("."), is_relative: true },
            45..70 => Call::Read { job: Some(job), path: way_up.join("name") },
            70..80 => Call::Write { job: Some(job), path: "input/data".into() },
            80..90 => Call::Write { job: None, path: path.join("input/data") },
            _ => Call::Read { job: None, path: old_paths.choose(&mut random).unwrap_or(&path).join("name") },
        };
        let (local, mounted) = (disk.answer(&call), mounts.answer(&call));
        history.push(format!("{call:?} -> {local:?}"));
        ensure!(local == mounted, "{}\nbut the mount gave {mounted:?}", history.join("\n"));
        if let (Call::Move(old, _), Ok(_)) = (call, local) {
            old_paths.push(old);
        }
    }
    Ok((old_paths.len(), bound.len()))
}

/// Some hold the lock of the tree's top, and the others the mount's lock for renames.
fn keep_busy(top: &Path, number: usize, has_ended: &AtomicBool) -> io::Result<()> {
    let [own, away] = [top.to_owned(), top.join("input")].map(|dir| dir.join(format!("busy{number}")));
    while !has_ended.load(Relaxed) {
        File::create(&own)?;
        if number < NEIGHBOURS_OF_A_KIND {
            fs::rename(&own, &away).and_then(|()| fs::rename(&away, &own))?;
        }
        fs::remove_file(&own)?;
    }
    Ok(())
}

fn hold(dir: &Path) -> io::Result<OwnedFd> {
    Ok(open(dir, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

impl Side {
    fn new(top: &Path, movers_top: &Path) -> Result<Side> {
        let below = (0..DIRECTORIES).map(|it| (movers_top.join(it.to_string()), it.to_string()));
        for (dir, name) in [(movers_top.to_owned(), "top".into())].into_iter().chain(below) {
            fs::create_dir_all(dir.join("input"))?;
            fs::write(dir.join("name"), name)?;
            symlink("..", dir.join("up"))?;
        }
        // To detach this one takes all the other binds away.
        mount_bind(top, top)?;
        let working_directories =
            (0..JOBS).map(|it| hold(&top.join(it.to_string()))).collect::<Result<_, _>>()?;
        Ok(Side { top: top.into(), movers_top: movers_top.into(), working_directories })
    }

    fn path_of(&self, dir: &OwnedFd) -> Result<PathBuf> {
        Ok(fs::read_link(format!("/proc/self/fd/{}", dir.as_raw_fd()))?.strip_prefix(&self.top)?.into())
    }

    fn answer(&mut self, call: &Call) -> Result<String, io::ErrorKind> {
        let mut answers = (0..TRIES).map(|_| self.make(call).map_err(|error| error.kind()));
        answers.find(|it| *it != Err(io::ErrorKind::Interrupted)).unwrap_or(Err(io::ErrorKind::Interrupted))
    }

    fn make(&mut self, call: &Call) -> io::Result<String> {
        let start = |job: &Option<usize>| match *job {
            Some(job) => Ok(fchdir(&self.working_directories[job])?),
            None => env::set_current_dir(&self.top),
        };
        match call {
            Call::Move(old, new) => fs::rename(self.movers_top.join(old), self.movers_top.join(new))?,
            Call::Bind(path) => {
                let path = self.top.join(path);
                mount_bind(&path, &path)?;
                mount_remount(&path, MountFlags::BIND | MountFlags::RDONLY, "")?;
            }
            Call::Enter { job, path, is_relative } => {
                start(&is_relative.then_some(*job))?;
                env::set_current_dir(path)?;
                self.working_directories[*job] = hold(".".as_ref())?;
            }
            Call::Read { job, path } => return start(job).and_then(|()| fs::read_to_string(path)),
            Call::Write { job, path } => start(job).and_then(|()| fs::write(path, ""))?,
        }
        Ok(String::new())
    }
}
