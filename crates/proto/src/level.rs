//! The cluster's level, which lets two releases work together.
//!
//! A level names a set of messages, stored formats and rules. Each release knows its own and the one before. The rank map
//! says which is in force, and daemons keep to that one whatever their release, so they can be replaced one by one, and put
//! back. Only `rankfs upgrade finish` raises it. CONTRIBUTING.md says how to add a level.

use std::fmt;

use serde::{Deserialize, Serialize, Serializer};

use crate::probe::{self, Breach};

/// The number in `rankfs --version`, the packages and CHANGELOG.md. Releases that differ only in its last part have one level.
pub const RELEASE: &str = "0.4.0";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Level(pub u16);

impl Level {
    /// Of a store from before there were levels. No process of such a release can talk to ours, so the first monitor to
    /// lead gives the cluster its own level.
    pub const NONE: Level = Level(0);
    /// This release's.
    pub const NEWEST: Level = Level(3);

    /// The oldest that a release of this level knows.
    pub fn previous(self) -> Level {
        Level(self.0.saturating_sub(1).max(1))
    }

    /// Whether a daemon or a command of this level can work in such a cluster.
    pub fn check_daemon(self, cluster: Level) -> Result<(), Misfit> {
        if cluster > self {
            Err(Misfit::Outdated { own: self, cluster })
        } else if cluster < self.previous() && cluster != Level::NONE {
            Err(Misfit::Skips { own: self, cluster })
        } else {
            Ok(())
        }
    }

    /// A mount or a program of the library has no code for any level but its own. One that is too old is refused
    /// sooner, in the handshake.
    pub fn check_client(self, cluster: Level, is_command: bool) -> Result<(), Misfit> {
        match cluster {
            _ if cluster >= self || cluster == Level::NONE => Ok(()),
            _ if is_command => self.check_daemon(cluster),
            _ => Err(Misfit::Early { own: self, cluster }),
        }
    }
}

impl Default for Level {
    fn default() -> Level {
        Level::NEWEST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What only the newest level may send or store. The release before could not decode it, so it can be made and opened only by
/// naming the level that is in force: the rank map's, or the lower of that and the connection's.
///
/// It adds no bytes, and is taken off again when the next level comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Newest<T>(T);

impl<T> Newest<T> {
    pub fn at(level: Level, value: T) -> Option<Newest<T>> {
        (level >= Level::NEWEST || Breach::NewestTooSoon.planted()).then_some(Newest(value))
    }

    /// A peer may have sent it too soon.
    pub fn open(&self, level: Level) -> Option<&T> {
        (level >= Level::NEWEST).then_some(&self.0)
    }
}

impl<T: Serialize> Serialize for Newest<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        probe::note_newest();
        self.0.serialize(out)
    }
}

/// Why a program's release does not suit the cluster's level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misfit {
    #[error(
        "the cluster has been upgraded to level {cluster}, and this release of rankfs knows only level {own}: \
         install the release that the cluster runs"
    )]
    Outdated { own: Level, cluster: Level },
    #[error(
        "the cluster is at level {cluster}, and this release of rankfs has level {own}, which is more than one step: \
         go through each release in between, or stop every monitor, server and mount and then run `rankfs upgrade finish`"
    )]
    Skips { own: Level, cluster: Level },
    #[error(
        "the cluster is still at level {cluster}, and this release of rankfs needs level {own}: \
         upgrade the daemons and run `rankfs upgrade finish`, or use the earlier release here until then"
    )]
    Early { own: Level, cluster: Level },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_fits_its_own_level_and_only_its_daemons_and_commands_fit_the_one_before() {
        let fitted = |fits: fn(Level) -> Result<(), Misfit>| {
            Vec::from_iter((0..6).filter(|&cluster| fits(Level(cluster)).is_ok()))
        };
        assert_eq!(fitted(|cluster| Level(4).check_daemon(cluster)), [0, 3, 4]);
        assert_eq!(fitted(|cluster| Level(4).check_client(cluster, true)), [0, 3, 4, 5]);
        assert_eq!(fitted(|cluster| Level(4).check_client(cluster, false)), [0, 4, 5]);
    }
}
