//! Why a task did not run to its end.

use std::hash::Hash;

use rankfs_database::{Cold, Miss};
use rankfs_namespace::{Obstacle, Stop, Writer, rows::SessionNo};
use rankfs_proto::{Ino, Instant, RankId, Resource, session::RequestId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Wait {
    Block(Cold),
    Unlock(Resource),
    /// For every client that was told to drop this resource.
    Revoked(Resource),
    /// For other nodes to drop this file's pages, or for the change that has recalled them.
    Recalled(Ino),
    /// For another node to commit the lines that it has buffered for this log.
    Log(Ino),
    /// For a session to come back, to empty its cache, or to end.
    Session(SessionNo),
    /// For what has been deposited for a session to be read, or for one of those requests to be replayed.
    Deposits(SessionNo),
    /// For every client to lose its grant in a directory that is to leave.
    Vacated(Ino),
    /// For some of a file's locks of ended sessions to be dropped.
    LockSweep(Ino),
    /// For a background task to cast the shadows of this directory.
    Shadows(Ino),
    /// For a client to say that this change is still wanted, or for the change to be out of the way.
    Caller(SessionNo, RequestId),
    Peer(RankId),
    /// For a background task to be let out of quarantine.
    Quarantine,
    /// For every rank to have made its cut.
    Snapshot,
    Throttle,
    /// For the journal to have room for more of files' bytes.
    RoomForContents,
    Until(Instant),
}

impl From<Obstacle> for Wait {
    fn from(obstacle: Obstacle) -> Wait {
        match obstacle {
            Obstacle::Block(block) => Wait::Block(block),
            Obstacle::Lock(resource) => Wait::Unlock(resource),
            Obstacle::Writer(Writer::Session(session)) => Wait::Session(session),
            Obstacle::Writer(Writer::Coordinator(rank)) => Wait::Peer(rank),
            Obstacle::Occupied(dir) => Wait::Vacated(dir),
            Obstacle::DeadLocks(file) => Wait::LockSweep(file),
        }
    }
}

pub enum Interrupt {
    Wait(Wait),
    /// Its operation stopped for some other reason than to wait.
    Stop(Stop),
}

pub type Progress<T> = Result<T, Interrupt>;

impl From<Stop> for Interrupt {
    fn from(stop: Stop) -> Interrupt {
        match stop {
            Stop::Wait(obstacle) => Interrupt::Wait(obstacle.into()),
            stop => Interrupt::Stop(stop),
        }
    }
}

impl From<Wait> for Interrupt {
    fn from(wait: Wait) -> Interrupt {
        Interrupt::Wait(wait)
    }
}

impl From<Miss> for Interrupt {
    fn from(miss: Miss) -> Interrupt {
        Stop::from(miss).into()
    }
}
