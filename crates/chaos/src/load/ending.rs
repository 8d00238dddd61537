//! Why a client's process ends: the run is over, or its client has stopped after a loss and is to be replaced.

use std::{
    io,
    path::Path,
    sync::OnceLock,
    thread::{self, JoinHandle},
};

use rankfs_mount::State;

use crate::history::{Event, Recorder};

/// The exit status that asks for a new client in this one's place.
pub const STOPPED: i32 = 3;

pub struct Ending {
    input: JoinHandle<()>,
    stop: OnceLock<()>,
}

impl Ending {
    /// The run is over when the standard input ends.
    pub fn watch() -> Ending {
        let input = thread::spawn(|| _ = io::copy(&mut io::stdin(), &mut io::sink()));
        Ending { input, stop: OnceLock::new() }
    }

    pub fn is_due(&self) -> bool {
        self.input.is_finished() || self.has_stopped()
    }

    pub fn has_stopped(&self) -> bool {
        self.stop.get().is_some()
    }

    /// For a client that says that it has stopped.
    pub fn note_stop(&self, recorder: &Recorder) {
        self.stop.get_or_init(|| recorder.record(Event::Stopped));
    }

    pub fn exit_if_stopped(&self) {
        if self.has_stopped() {
            rankfs_admin::runtime::exit(STOPPED);
        }
    }
}

pub fn mount_has_stopped(mount: &Path) -> bool {
    matches!(rankfs_mount::state(mount), Ok(State::Stopped(_)))
}
