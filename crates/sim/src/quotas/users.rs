//! The trees, and the calls that clients make in them.

use std::time::Duration;

use bytes::Bytes;
use rankfs_proto::{
    Handle, Instant, Kind, Name,
    content::{Data, Extent},
    ops::{Change, NewNode, Outcome, RenameMode, SetAttr, Write},
    quota::{Owner, QuotaLimits},
};

use super::Administrator;
use crate::{
    check::history::{CallId, ClientId},
    cluster::{Cluster, change, make},
    dice::{Dice, micros, millis},
    random::Plan,
    world::Agenda,
};

/// No top has one of these names, so the tops stay where they are.
const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];
const OWNERS: [u32; 3] = [0, 1, 2];

pub struct Users {
    dice: Dice,
    /// How many make calls. The storm adds others, to revoke them.
    clients: usize,
    administrators: Vec<Administrator>,
    dirs: Vec<Handle>,
    files: Vec<Handle>,
    think: Duration,
    /// Each call's client and directory. They stay the same for a while, which earns early replies.
    agenda: Agenda<(ClientId, Handle)>,
    making: Vec<CallId>,
}

impl Users {
    pub fn set_up(cluster: &mut Cluster, plan: &Plan, mut dice: Dice) -> Users {
        plan.clients
            .iter()
            .map(|&(cache, _)| cache)
            .chain([0])
            .for_each(|cache| _ = cluster.add_client(cache));
        let (ranks, clients) = (cluster.live_ranks(), cluster.clients.len());
        let (mut dirs, mut files, mut maker) = (vec![Handle::ROOT], Vec::new(), cluster.by(0));
        for top in 0..3 {
            dirs.push(maker.mkdir_on(dice.one_of(&dirs), &format!("top{top}"), dice.one_of(&ranks)));
        }
        let quota_for = |&top: &Handle| {
            let owner = dice.one_of(&[Owner::Anyone, Owner::User(0), Owner::User(1), Owner::Group(2)]);
            let [bytes, files] = [400, 60].map(|most| dice.chance(0.3).then(|| dice.below(most) as u64));
            Administrator::new(top, owner, QuotaLimits { bytes, files })
        };
        let mut administrators: Vec<_> = dirs.iter().map(quota_for).collect();
        for _ in 0..dice.within(5..=60) {
            let (dir, name) = (dice.one_of(&dirs), dice.one_of(&NAMES));
            match dice.below(6) {
                _ if maker.lookup(dir, name).is_some() => {}
                0 => dirs.push(maker.mkdir_on(dir, name, dice.one_of(&ranks))),
                1 => dirs.push(maker.make(dir, name, Kind::Directory)),
                2 => files.push(maker.make(dir, name, Kind::Symlink)),
                _ => files.push(maker.make(dir, name, Kind::File)),
            }
        }
        administrators.iter_mut().filter(|_| dice.chance(0.4)).for_each(|it| _ = it.set(cluster, 0));
        let (agenda, making) = Default::default();
        Users { dice, clients, administrators, dirs, files, think: plan.think, agenda, making }
    }

    pub fn next_time(&self) -> Instant {
        self.agenda.next_time()
    }

    pub fn are_idle(&self) -> bool {
        self.next_time() == Instant::NEVER && self.administrators.iter().all(Administrator::is_idle)
    }

    pub fn burst(&mut self, mut at: Instant, calls: usize) {
        for _ in 0..calls {
            let place = (self.dice.below(self.clients), self.dice.one_of(&self.dirs));
            for _ in 0..self.dice.within(1..=8) {
                at = at + self.dice.any_scale(micros(50), self.think.max(millis(20)));
                self.agenda.add(at, place);
            }
        }
    }

    /// Call after every step.
    pub fn poll(&mut self, cluster: &mut Cluster) {
        while let Some((_, (client, dir))) = self.agenda.take(cluster.now()) {
            let chosen = self.dice.below(self.administrators.len());
            match self.dice.below(100) {
                0..3 => self.administrators[chosen].begin_setting(),
                3 => self.administrators[chosen].begin_removing(),
                4..6 => self.administrators[chosen].begin_verifying(self.dice.one_of(&cluster.live_ranks())),
                _ => {}
            }
            if let Some((client, what)) = running(cluster, client).zip(self.any_change(cluster, dir)) {
                let (makes, call) =
                    (matches!(what, Change::Make { .. }), cluster.submit(client, change(what)));
                self.making.extend(makes.then_some(call));
            }
        }
        for administrator in &mut self.administrators {
            administrator.poll(cluster, |cluster| running(cluster, self.dice.below(self.clients)));
        }
        let records = &cluster.history.records;
        for call in self.making.extract_if(.., |call| records[*call].is_finished()) {
            if let Some(Outcome::Node(made)) = records[call].outcome().filter(|_| !records[call].is_lost()) {
                if made.core.kind == Kind::Directory { &mut self.dirs } else { &mut self.files }
                    .push(made.handle);
            }
        }
    }

    fn any_change(&mut self, cluster: &Cluster, dir: Handle) -> Option<Change> {
        let dice = &mut self.dice;
        let (file, to_dir) =
            (dice.pick(&self.files), if dice.chance(0.3) { dir } else { dice.one_of(&self.dirs) });
        let [name, to_name] = [(); 2].map(|()| Name::new(dice.one_of(&NAMES)));
        Some(match dice.below(20) {
            0 if dice.chance(0.3) => {
                Change::Make { dir, name: Name::default(), node: NewNode::unnamed(0o600) }
            }
            0..4 => make(dir, &*name, dice.one_of(&[Kind::File, Kind::File, Kind::Directory])),
            4..6 => Change::unlink(dir, name),
            6 => Change::rmdir(dir, name),
            7..12 => {
                let mode = dice.one_of(&[
                    RenameMode::Replace,
                    RenameMode::Replace,
                    RenameMode::Exchange,
                    RenameMode::Whiteout,
                ]);
                Change::rename((dir, name), (to_dir, to_name), mode)
            }
            // The audit is strictest about files that have never had a second name, so a third of them never get one.
            12..14 => Change::Link { file: file.filter(|file| file.ino.0 % 3 != 0)?, dir, name },
            14..16 => {
                let [uid, gid] = [(); 2].map(|()| dice.chance(0.7).then(|| dice.one_of(&OWNERS)));
                let node = file.filter(|_| dice.chance(0.8)).unwrap_or(dir);
                Change::SetAttr { node, set: SetAttr { uid, gid, ..SetAttr::default() } }
            }
            16 => Change::SetAttr {
                node: file?,
                set: SetAttr { size: Some(dice.below(80) as u64), ..SetAttr::default() },
            },
            17 => Change::Move {
                dir,
                to: dice.one_of(&Vec::from_iter(cluster.map().serving())),
                pinned: dice.chance(0.5),
            },
            _ => {
                let data = Data::Inline(Bytes::from(vec![1; 1 + dice.below(30)]));
                let extents = vec![Extent { offset: dice.below(60) as u64, data }];
                Change::Write { file: file?, write: Write { extents, ..Write::default() } }
            }
        })
    }
}

/// The client, or the one that has replaced it, unless that cannot make a call just now.
fn running(cluster: &mut Cluster, client: ClientId) -> Option<ClientId> {
    let client = cluster.serving(client);
    let node = cluster.clients[client];
    (cluster.world.is_up(node) && !cluster.world.is_paused(node)).then_some(client)
}
