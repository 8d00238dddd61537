//! Callers from outside the mount's PID namespace.
//!
//! The kernel gives them all one number, so the mount could learn neither their groups nor their calls. They get EACCES. Only
//! what saves data is done for them, and what `df`, `umount` and a bind of the mount need. They may also read a file that an
//! insider has opened, as the kernel's thread does for a loop device.
//!
//! A sealed tree's own mount serves them
//! fully, since the kernel decides everything there.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rankfs_fuse::Request;
use rankfs_proto::Caller;

use crate::succession::Parts;
use crate::{
    callers::UNSEEN,
    serve::{Shared, caller_of},
};

pub const REFUSAL: &str = "callers from outside its PID namespace get EACCES: mount it in the host's";

/// What `rankfs status` says of this mount.
#[derive(Default)]
pub struct Shortcomings {
    has_met_an_outsider: AtomicBool,
    all: Mutex<Vec<String>>,
}

impl Shared {
    /// For a request that a program has made, and not the kernel by itself.
    pub fn is_an_outsider(&self, pid: u32) -> bool {
        let is_one = pid == UNSEEN && !self.sealed.kernel_decides;
        if is_one && !self.shortcomings.has_met_an_outsider.swap(true, Relaxed) {
            self.report_shortcoming(REFUSAL);
        }
        is_one
    }

    /// An outsider's groups are unknown. Where it is served, the kernel has judged it by them already.
    pub fn identity_of(&self, request: &Request) -> Caller {
        if request.pid() == UNSEEN && self.sealed.kernel_decides {
            Caller::root()
        } else {
            caller_of(request)
        }
    }

    pub fn pass_shortcomings(&self, parts: &mut Parts) {
        let Shortcomings { has_met_an_outsider, all } = &self.shortcomings;
        parts.flag("has met an outsider", has_met_an_outsider);
        parts.pass(
            "shortcomings",
            || all.lock().clone(),
            |all: Vec<String>| all.iter().for_each(|it| self.report_shortcoming(it)),
        );
    }

    pub fn report_shortcoming(&self, effect: &str) {
        tracing::warn!("{effect}");
        let mut all = self.shortcomings.all.lock();
        all.push(effect.to_owned());
        self.client.report_fallback(all.join("; "));
    }
}
