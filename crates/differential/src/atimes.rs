//! Times of access, which get a round of their own once the faults are over.
//!
//! A mount tells of a read a moment later, and a takeover may lose that. So no single answer would be right amid the
//! other steps, whose mounts have `noatime`. Here each new inode gets a time by hand and then one use, and all must end
//! with their times moved, or not, as on the local disk.

use std::{
    fs::{self, File, FileTimes},
    io::{self, Read, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rustix::fs::{OFlags, StatVfsMountFlags, statvfs};

const INODES: usize = 200;
const PATIENCE: Duration = Duration::from_secs(120);
const HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug)]
enum Use {
    /// Or lists, if it is a directory.
    Read,
    ReadWithNoAtime,
    Stat,
    Chmod,
    /// Appends, or makes a name inside.
    Change,
}

#[derive(Debug)]
struct Trial {
    name: String,
    is_directory: bool,
    /// The times of a file with two names are never cached.
    has_two_names: bool,
    /// One in the future is later than any change, so no read moves it.
    atime: SystemTime,
    used: Use,
    /// The mounts through which it is made and used.
    mounts: [usize; 2],
}

/// Returns how many of the times moved. A local disk that moves none is no model, and nothing is compared.
pub fn compare(seed: u64, local: &Path, mounts: &[PathBuf]) -> Result<usize> {
    if statvfs(local)?.f_flag.intersects(StatVfsMountFlags::NOATIME | StatVfsMountFlags::NODIRATIME) {
        return Ok(0);
    }
    let (mut random, now) = (SmallRng::seed_from_u64(seed), SystemTime::now());
    let trials: Vec<_> =
        (0..INODES).map(|number| Trial::draw(number, &mut random, now, mounts.len())).collect();
    let mut moved = Vec::new();
    for trial in &trials {
        let [maker, user] = trial.mounts.map(|mount| &*mounts[mount]);
        for (maker, user) in [(local, local), (maker, user)] {
            trial.make(maker)?;
            trial.use_once(user)?;
        }
        moved.push(trial.has_moved(local)?);
    }
    // Those that must move come first, so that any which must not has had its time to.
    let mut verdicts: Vec<_> = trials.iter().zip(moved).collect();
    verdicts.sort_by_key(|&(_, must_move)| !must_move);
    let start = Instant::now();
    for &(trial, must_move) in &verdicts {
        for mount in mounts {
            while trial.has_moved(mount)? != must_move {
                let side = if must_move { "locally" } else { "on the mounts" };
                ensure!(
                    must_move && start.elapsed() < PATIENCE,
                    "the time of access moved only {side}: {trial:?}"
                );
                thread::sleep(Duration::from_millis(20));
            }
        }
    }
    Ok(verdicts.iter().filter(|(_, must_move)| *must_move).count())
}

impl Trial {
    fn draw(number: usize, random: &mut SmallRng, now: SystemTime, mounts: usize) -> Trial {
        let uses =
            [Use::Read, Use::Read, Use::Read, Use::ReadWithNoAtime, Use::Stat, Use::Chmod, Use::Change];
        let is_directory = random.random_ratio(1, 3);
        Trial {
            name: format!("accessed{number}"),
            is_directory,
            has_two_names: !is_directory && random.random_ratio(1, 3),
            atime: [now - 1000 * HOUR, now - HOUR, now + HOUR][random.random_range(0..3)],
            used: *uses.choose(random).expect("there are some"),
            mounts: [(); 2].map(|()| random.random_range(0..mounts)),
        }
    }

    fn make(&self, top: &Path) -> io::Result<()> {
        let path = top.join(&self.name);
        if self.is_directory { fs::create_dir(&path) } else { fs::write(&path, "contents") }?;
        if self.has_two_names {
            fs::hard_link(&path, path.with_extension("link"))?;
        }
        open_unnoticed(&path)?.set_times(FileTimes::new().set_accessed(self.atime))
    }

    fn use_once(&self, top: &Path) -> io::Result<()> {
        let path = top.join(&self.name);
        match (self.used, self.is_directory) {
            (Use::Read, true) => fs::read_dir(path)?.try_for_each(|entry| entry.map(drop)),
            (Use::Read, false) => fs::read(path).map(drop),
            (Use::ReadWithNoAtime, true) => {
                Ok(rustix::fs::Dir::new(open_unnoticed(&path)?)?.try_for_each(|entry| entry.map(drop))?)
            }
            (Use::ReadWithNoAtime, false) => open_unnoticed(&path)?.read_to_end(&mut Vec::new()).map(drop),
            (Use::Stat, _) => path.metadata().map(drop),
            (Use::Chmod, _) => fs::set_permissions(path, fs::Permissions::from_mode(0o700)),
            (Use::Change, true) => fs::write(path.join("inside"), ""),
            (Use::Change, false) => File::options().append(true).open(path)?.write_all(b"more"),
        }
    }

    fn has_moved(&self, top: &Path) -> io::Result<bool> {
        Ok(top.join(&self.name).metadata()?.accessed()? != self.atime)
    }
}

fn open_unnoticed(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(OFlags::NOATIME.bits() as i32).open(path)
}
