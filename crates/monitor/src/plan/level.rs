//! Raising the cluster's level. It is one swap of the record, so it happens whole or not at all.
//!
//! The checks here only keep the cluster from losing a daemon that it needs. What keeps an older release from meeting newer
//! formats is that a successor gets its epoch and the level in the same map. See `models/src/levels.rs`.

use std::collections::BTreeSet;

use itertools::Itertools;
use rankfs_proto::{Level, control::Beacon};

use super::Draft;
use crate::status::monitor_name;

impl Draft<'_> {
    pub fn give_first_level(&mut self, level: Level) {
        if self.record.map.level == Level::NONE {
            self.map_mut().level = level;
        }
    }

    /// `monitors` has None for each that is not heard.
    pub(super) fn raise(&mut self, level: Level, monitors: &[Option<Level>]) -> Result<(), String> {
        if level <= self.record.map.level {
            return Ok(());
        }
        let monitors =
            (0..).zip(monitors).map(|(index, its)| (format!("monitor {}", monitor_name(index)), *its));
        let needed = self.record.holders().chain(self.record.follows.keys());
        let servers: BTreeSet<_> = needed.chain(self.survey.all_living().map(|it| &it.server)).collect();
        let servers = servers
            .into_iter()
            .map(|id| (format!("server {}", id.name), self.survey.living(id).map(|it| it.level)));
        let obstacles = monitors.chain(servers).filter_map(|(daemon, its)| match its {
            None => Some(format!("{daemon} is not heard")),
            Some(its) => (its < level).then(|| format!("{daemon} has a release of level {its}")),
        });
        let obstacles = obstacles.unique().join(", ");
        if !obstacles.is_empty() {
            return Err(format!("not every daemon is ready for level {level}: {obstacles}"));
        }
        self.map_mut().level = level;
        Ok(())
    }

    pub(super) fn knows_the_level(&self, server: &Beacon) -> bool {
        server.level.check_daemon(self.record.map.level).is_ok()
    }
}
