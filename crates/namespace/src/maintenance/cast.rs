//! Casts the shadows of a long path in steps, for an operation that found too many missing to do it in one.
//!
//! A shadow must hang on its parent's, so they are cast from the top down. But a path can only be followed
//! upwards. So the task climbs a step at a time, notes where each step began, and casts on its way back.

use rankfs_proto::{Handle, Ino, RankId, mark};

use crate::{
    stop::{Step, Stop},
    view::{View, shadows},
};

pub struct Cast {
    dir: Handle,
    /// Where each step above `dir` began, the highest last.
    climbed: Vec<Handle>,
    ranks: Vec<RankId>,
}

impl Cast {
    pub fn new(dir: Handle, ranks: Vec<RankId>) -> Cast {
        Cast { dir, climbed: Vec::new(), ranks }
    }

    /// The directory whose shadows the operation waits for.
    pub fn dir(&self) -> Ino {
        self.dir.ino
    }

    pub fn run(&mut self, view: &mut View) -> Step<()> {
        match shadows::cast(view, *self.climbed.last().unwrap_or(&self.dir), &self.ranks) {
            Err(Stop::NeedsShadows(above, _)) => {
                mark!("rank: climbs a long path in steps, to cast its shadows");
                self.climbed.push(above);
                *view.remote = Default::default();
                Err(Stop::Yield)
            }
            other => other,
        }
    }

    pub fn advance(&mut self) -> bool {
        self.climbed.pop().is_some()
    }
}
