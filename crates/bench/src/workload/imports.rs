//! Every client starts the same Python environment, while client 0 upgrades it or after that has sealed it.
//!
//! The upgrade replaces modules one at a time and in a known order, and a module's mode gives its
//! version. So whoever has seen a new module must never again see an old one at or before it.

use std::time::Duration;

use anyhow::{Result, ensure};
use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

use super::Stage;
use crate::{
    layout::{Layout, Place},
    probe::Probe,
};

const PACKAGES: usize = 200;
const MODULES: usize = 12;
const IMPORTS_PER_START: usize = 40;
/// The upgrade replaces the most popular packages, so that it revokes from every client.
const PACKAGES_UPGRADED: usize = 10;
const OLD: u32 = 0o644;
const NEW: u32 = 0o664;
/// Searched in vain before `site-packages`.
const SEARCH_PATH: [&str; 3] = ["scripts", "lib", "lib-dynload"];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Imports {
    pub clients: usize,
    pub sealed: bool,
}

pub struct Client {
    env: Place,
    rank: RankId,
    upgrader: bool,
    sealed: bool,
    /// Modules before this one, in the order of the upgrade, are known to be new.
    known_new: usize,
}

impl Imports {
    pub(super) fn client(self, layout: Layout, number: usize) -> Client {
        let rank = layout.busiest();
        Client {
            env: layout.subtree(rank).join("env"),
            rank,
            upgrader: number == 0,
            sealed: self.sealed,
            known_new: 0,
        }
    }
}

impl Client {
    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        match (stage, self.upgrader) {
            (Stage::PrepareShared, true) => self.install(probe).await,
            (Stage::Load, true) if !self.sealed => self.upgrade(probe).await,
            (Stage::Audit, true) => self.audit(probe).await,
            (Stage::Load | Stage::Stat, false) => self.start_interpreter(probe).await,
            _ => Ok(()),
        }
    }

    fn package(&self, package: usize) -> Place {
        self.env.join(format_args!("site-packages/package{package}"))
    }

    /// Modules are numbered through all packages, in the order of the upgrade.
    fn module(&self, module: usize) -> Place {
        self.package(module / MODULES).join(module_name(module % MODULES))
    }

    async fn install(&self, probe: &mut Probe) -> Result<()> {
        probe.mkdir(&self.env).await?;
        for dir in SEARCH_PATH.into_iter().chain(["site-packages", "staging"]) {
            probe.mkdir(&self.env.join(dir)).await?;
        }
        for module in 0..PACKAGES * MODULES {
            if module % MODULES == 0 {
                probe.mkdir(&self.package(module / MODULES)).await?;
            }
            probe.create_with_mode(&self.module(module), OLD).await?;
        }
        probe.make_safe(&self.package(PACKAGES - 1), self.rank).await?;
        if self.sealed { probe.seal(&self.env).await } else { Ok(()) }
    }

    async fn upgrade(&mut self, probe: &mut Probe) -> Result<()> {
        let staged = self.env.join("staging/module.tmp");
        for module in 0..PACKAGES_UPGRADED * MODULES {
            probe.create_with_mode(&staged, NEW).await?;
            probe.rename(&staged, &self.module(module)).await?;
            probe.make_safe(&self.package(module / MODULES), self.rank).await?;
            self.known_new = module + 1;
            // Lets clients cache what is about to be replaced.
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    async fn start_interpreter(&mut self, probe: &mut Probe) -> Result<()> {
        for _ in 0..IMPORTS_PER_START {
            let package = probe.zipf(PACKAGES);
            for dir in SEARCH_PATH {
                let elsewhere = self.env.join(format_args!("{dir}/package{package}"));
                probe.expect_absent(&elsewhere).await?;
            }
            self.import(package, probe).await?;
        }
        Ok(())
    }

    async fn import(&mut self, package: usize, probe: &mut Probe) -> Result<()> {
        probe.expect_names(&self.package(package), (0..MODULES).map(module_name)).await?;
        for module in package * MODULES..(package + 1) * MODULES {
            let file = self.module(module);
            match probe.stat(&file).await?.mode {
                NEW => self.known_new = self.known_new.max(module + 1),
                mode => {
                    ensure!(mode == OLD && module >= self.known_new, "stale read: {file} has mode {mode:o}")
                }
            }
        }
        Ok(())
    }

    async fn audit(&mut self, probe: &mut Probe) -> Result<()> {
        for package in 0..PACKAGES {
            self.import(package, probe).await?;
        }
        probe.expect_names(&self.env.join("staging"), []).await?;
        if self.sealed { probe.remove_sealed(&self.env).await } else { Ok(()) }
    }
}

fn module_name(number: usize) -> String {
    format!("module{number}.py")
}
