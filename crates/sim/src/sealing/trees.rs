//! A few trees, each on its way from free to sealed to removed, and the calls that clients make on them.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use rankfs_client::{
    Error, SealError,
    machine::{Call, Read},
};
use rankfs_proto::{
    Caller, Handle, Ino, Instant, Kind, Name,
    content::{Data, Extent},
    mark,
    ops::{Change, Outcome, RenameMode, SetAttr, Write, XattrMode},
    seal::SealStep,
};

use super::{Sealer, witness::Witness};
use crate::{
    check::history::{CallId, ClientId},
    cluster::{Cluster, change, make},
    dice::{Dice, micros, millis, seconds},
    promise,
    random::Plan,
    world::Agenda,
};

const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

enum State {
    Free,
    Sealing(Sealer),
    Sealed,
    Removing(CallId),
    Removed,
}

struct Tree {
    name: Name,
    top: Handle,
    state: State,
    /// The directories that reads have shown since it was sealed.
    sealed_dirs: Vec<Handle>,
    /// Has held the top since before any removal began, and so may read on after it.
    holder: ClientId,
}

enum Due {
    Meddle,
    Read,
    Advance,
}

pub struct Trees {
    dice: Dice,
    /// How many make calls. The storm adds others, to revoke them.
    clients: usize,
    trees: Vec<Tree>,
    /// Has the tops, and other names of the trees' files.
    outside: Handle,
    dirs: Vec<Handle>,
    files: Vec<Handle>,
    /// The chance that a call tries a change.
    meddling: f64,
    think: Duration,
    agenda: Agenda<Due>,
    /// With their trees.
    reads: Vec<(CallId, usize)>,
    witness: Witness,
}

impl Trees {
    pub fn make(cluster: &mut Cluster, plan: &Plan, mut dice: Dice) -> Trees {
        let (ranks, clients) = (cluster.live_ranks(), cluster.clients.len());
        let outside = cluster.by(0).mkdir_on(Handle::ROOT, "outside", dice.one_of(&ranks));
        let (mut trees, mut dirs, mut files) = (Vec::new(), vec![outside], Vec::new());
        for tree in 0..dice.within(1..=3) {
            let (name, mut maker) = (format!("tree{tree}"), cluster.by(dice.below(clients)));
            let mut own = vec![maker.mkdir_on(outside, &name, dice.one_of(&ranks))];
            for _ in 0..dice.within(1..=20) {
                let (dir, name) = (dice.one_of(&own), dice.one_of(&NAMES));
                match (dice.below(8), dice.pick(&files)) {
                    _ if maker.lookup(dir, name).is_some() => {}
                    (0, _) => own.push(maker.mkdir_on(dir, name, dice.one_of(&ranks))),
                    (1, _) => own.push(maker.make(dir, name, Kind::Directory)),
                    (2 | 3, Some(file)) => {
                        _ = maker.change(Change::Link { file, dir, name: Name::new(name) })
                    }
                    (4, _) => files.push(maker.make(dir, name, Kind::Symlink)),
                    _ => files.push(maker.make(dir, name, Kind::File)),
                }
            }
            let (top, holder) = (own[0], dice.below(clients));
            cluster.by(holder).lookup(Handle::ROOT, "outside");
            cluster.by(holder).open(top);
            trees.push(Tree {
                name: Name::new(name),
                top,
                state: State::Free,
                sealed_dirs: vec![top],
                holder,
            });
            dirs.extend(own);
        }
        let (meddling, (agenda, reads, witness)) = (dice.one_of(&[0.02, 0.1, 0.5]), Default::default());
        Trees {
            dice,
            clients,
            trees,
            outside,
            dirs,
            files,
            meddling,
            think: plan.think,
            agenda,
            reads,
            witness,
        }
    }

    pub fn next_time(&self) -> Instant {
        let wakes = |tree: &Tree| {
            if let State::Sealing(sealer) = &tree.state { sealer.next_time() } else { Instant::NEVER }
        };
        self.trees.iter().map(wakes).fold(self.agenda.next_time(), Instant::min)
    }

    pub fn are_idle(&self) -> bool {
        let is_busy = |tree: &Tree| matches!(tree.state, State::Sealing(_) | State::Removing(_));
        self.agenda.next_time() == Instant::NEVER && self.reads.is_empty() && !self.trees.iter().any(is_busy)
    }

    /// Some of the calls come long after, when a removed tree would have been taken apart.
    pub fn burst(&mut self, now: Instant, calls: usize) {
        let mut at = now;
        for call in 0..3 * calls {
            let due = match call % 16 {
                0 => Due::Advance,
                _ if self.dice.chance(self.meddling) => Due::Meddle,
                _ => Due::Read,
            };
            at = at + self.dice.any_scale(micros(50), self.think.max(millis(5)));
            self.agenda.add(
                if self.dice.chance(0.05) { at + self.dice.evenly(millis(1), seconds(15)) } else { at },
                due,
            );
        }
    }

    /// Call after every step.
    pub fn poll(&mut self, cluster: &mut Cluster) {
        while let Some((_, due)) = self.agenda.take(cluster.now()) {
            let (client, tree) = (self.dice.below(self.clients), self.dice.below(self.trees.len()));
            let client = cluster.serving(client);
            match due {
                _ if !is_running(cluster, client) => {}
                Due::Meddle => {
                    _ = self.meddling_change(cluster).map(|what| cluster.submit(client, change(what)))
                }
                Due::Read => self.read(cluster, client, tree),
                Due::Advance => self.advance(cluster, client, tree),
            }
        }
        self.trees.iter_mut().for_each(|tree| tree.poll(cluster));
        let records = &cluster.history.records;
        for (call, tree) in self.reads.extract_if(.., |(call, _)| records[*call].reply.is_some()) {
            let (record, tree) = (&records[call], &mut self.trees[tree]);
            if matches!(tree.state, State::Sealed) || !cluster.history.was_ever_evicted(tree.holder) {
                for dir in self.witness.hear(record) {
                    tree.sealed_dirs.extend((!tree.sealed_dirs.contains(&dir)).then_some(dir));
                }
            }
        }
    }

    fn advance(&mut self, cluster: &mut Cluster, client: ClientId, tree: usize) {
        let tree = &mut self.trees[tree];
        match tree.state {
            State::Free => tree.state = State::Sealing(Sealer::new(client, Caller::root(), tree.top)),
            State::Sealed if self.dice.chance(0.2) => {
                let remove = Change::Seal { node: self.outside, step: SealStep::Remove(tree.name.clone()) };
                tree.state = State::Removing(cluster.submit(client, change(remove)));
            }
            _ => {}
        }
    }

    fn read(&mut self, cluster: &mut Cluster, client: ClientId, index: usize) {
        let tree = &self.trees[index];
        if matches!(tree.state, State::Free | State::Sealing(_)) {
            return;
        }
        let (dir, name) = (self.dice.one_of(&tree.sealed_dirs), Name::new(self.dice.one_of(&NAMES)));
        let after = if self.dice.chance(0.6) { Name::default() } else { name.clone() };
        let read = match self.dice.below(4) {
            0 => Read::Lookup { dir, name },
            1 => Read::SealedLookup { dir, name },
            2 => Read::List { dir, after, limit: self.dice.one_of(&[1, 3, 100]), attrs: true },
            _ => Read::SealedList { dir, after },
        };
        self.reads.push((cluster.submit(client, Call::Read { caller: Caller::root(), read }), index));
    }

    /// Any change but one to a top's name.
    fn meddling_change(&mut self, cluster: &Cluster) -> Option<Change> {
        let dice = &mut self.dice;
        let (dir, to_dir, file) = (dice.one_of(&self.dirs), dice.one_of(&self.dirs), dice.pick(&self.files));
        let (name, to_name) = (Name::new(dice.one_of(&NAMES)), Name::new(dice.one_of(&NAMES)));
        let node = file.filter(|_| dice.chance(0.7)).unwrap_or(dir);
        let (mode, byte) = (0o700 | dice.below(0o100) as u16, Bytes::from(vec![dice.any() as u8]));
        Some(match dice.below(12) {
            0 => make(dir, &*name, dice.one_of(&[Kind::File, Kind::Directory])),
            1 => Change::unlink(dir, name),
            2 => Change::rmdir(dir, name),
            3 => {
                let mode = dice.one_of(&[RenameMode::Replace, RenameMode::Exchange]);
                Change::rename((dir, name), (to_dir, to_name), mode)
            }
            4 => Change::Link { file: file?, dir: dice.one_of(&[dir, self.outside, self.outside]), name },
            5 => Change::unlink(self.outside, name),
            6 => Change::SetAttr { node, set: SetAttr { mode: Some(mode), ..SetAttr::default() } },
            7 => Change::SetAttr {
                node: file?,
                set: SetAttr { size: Some(mode.into()), ..SetAttr::default() },
            },
            8 => {
                Change::SetXattr { node, name: Name::new("user.a"), value: Some(byte), mode: XattrMode::Any }
            }
            9 => {
                let extents = vec![Extent { offset: 0, data: Data::Inline(byte) }];
                Change::Write { file: file?, write: Write { extents, ..Write::default() } }
            }
            _ => Change::Move {
                dir,
                to: dice.one_of(&cluster.map().serving().collect::<Vec<_>>()),
                pinned: true,
            },
        })
    }

    pub fn let_go(&self, cluster: &mut Cluster) {
        cluster.heal();
        self.trees.iter().for_each(|tree| cluster.close(tree.holder, tree.top.ino));
    }

    /// `tops` are those that the audit found sealed.
    pub fn conclude(&self, tops: &BTreeSet<Ino>) {
        self.witness.conclude();
        let sealed = self.trees.iter().filter(|tree| matches!(tree.state, State::Sealed));
        let told: BTreeSet<_> = sealed.map(|tree| tree.top.ino).collect();
        promise!(told == *tops, "the sealers were told of {told:?}, and what is sealed is {tops:?}");
    }
}

impl Tree {
    fn poll(&mut self, cluster: &mut Cluster) {
        match &mut self.state {
            State::Sealing(sealer) if is_running(cluster, sealer.client) => match sealer.poll(cluster) {
                Some(Ok(())) => {
                    mark!("seal: a tree is sealed");
                    self.state = State::Sealed;
                }
                Some(Err(SealError::Changed | SealError::Failed(_, Error::Lost(_) | Error::Stopped))) => {
                    self.state = State::Free
                }
                Some(Err(error)) => promise!(false, "sealing {:?} gave {error:?}", self.top),
                None => {}
            },
            State::Sealing(sealer) => sealer.pause(cluster.now()),
            &mut State::Removing(call) if cluster.history.records[call].is_finished() => {
                let record = &cluster.history.records[call];
                let is_done = record.outcome() == Some(Outcome::Done);
                let is_stopped = record.result() == Some(&Err(Error::Stopped));
                promise!(
                    is_done || is_stopped || record.is_lost(),
                    "a removal failed: {}",
                    cluster.history.describe(call)
                );
                self.state = if is_done { State::Removed } else { State::Sealed };
            }
            _ => {}
        }
    }
}

fn is_running(cluster: &Cluster, client: ClientId) -> bool {
    let node = cluster.clients[client];
    cluster.world.is_up(node) && !cluster.world.is_paused(node)
}
