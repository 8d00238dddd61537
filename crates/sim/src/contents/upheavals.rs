//! What can happen to files and blocks while jobs use them, besides the storm's faults of servers and clients.

use std::time::Duration;

use rankfs_proto::{
    Handle, Instant, Name,
    ops::{Change, Outcome, RenameMode},
};

use super::{
    clients::Clients,
    files::{FileId, Files},
};
use crate::{
    check::history::{CallId, ClientId},
    cluster::{Cluster, Fault, FaultId, Ways, change},
    dice::{Dice, micros, millis, seconds},
    random::swarm,
    world::{Agenda, Objects, STORE},
};

/// In one run, so that it ends although each fault that is lifted brings a burst.
const MOST_UPHEAVALS: usize = 12;

#[derive(Clone, Copy)]
enum Kind {
    MoveDirectory,
    /// To another directory, and so perhaps another rank.
    MoveFile,
    /// Another name. With two the file no longer moves with either, and with three it follows the directory where it was made.
    LinkFile,
    RemoveLink,
    RemoveFile,
    /// A client's uploads and fetches wait, while it still reaches the ranks.
    CutOffFromStore,
    /// The reverse, while its jobs go on.
    CutOffFromServers,
    StallBlocks,
    StallPacks,
    FillDataPool,
    FailUpload,
}

const KINDS: &[(Kind, u32)] = &[
    (Kind::MoveDirectory, 10),
    (Kind::MoveFile, 10),
    (Kind::LinkFile, 10),
    (Kind::RemoveLink, 3),
    (Kind::RemoveFile, 1),
    (Kind::CutOffFromStore, 8),
    (Kind::CutOffFromServers, 8),
    (Kind::StallBlocks, 5),
    (Kind::StallPacks, 3),
    (Kind::FillDataPool, 6),
    (Kind::FailUpload, 4),
];

enum Due {
    Begin(Kind),
    Lift(FaultId),
    EmptyDataPool,
}

pub struct Upheavals {
    administrator: ClientId,
    dice: Dice,
    kinds: Vec<(Kind, u32)>,
    left: usize,
    agenda: Agenda<Due>,
    /// One at a time, so that each file's directory is known.
    rename: Option<(CallId, FileId, Handle)>,
    /// The further names that have been asked for.
    links: Vec<(Handle, Name)>,
}

impl Upheavals {
    pub fn new(administrator: ClientId, mut dice: Dice) -> Upheavals {
        let (kinds, left) = (swarm(&mut dice, KINDS), dice.below(MOST_UPHEAVALS + 1));
        Upheavals {
            administrator,
            dice,
            kinds,
            left,
            agenda: Agenda::default(),
            rename: None,
            links: Vec::new(),
        }
    }

    pub fn next_time(&self) -> Instant {
        self.agenda.next_time()
    }

    /// Aims a few into the burst that begins now.
    pub fn plan(&mut self, now: Instant) {
        for _ in 0..self.dice.below(4).min(self.left) {
            let Some(kind) = self.dice.weighted(&self.kinds) else { return };
            self.left -= 1;
            self.agenda.add(now + self.dice.any_scale(micros(100), millis(200)), Due::Begin(kind));
        }
    }

    /// Call after every step.
    pub fn poll(&mut self, cluster: &mut Cluster, files: &mut Files, clients: &mut Clients) {
        if let Some((call, file, to)) =
            self.rename.take_if(|(call, ..)| cluster.history.records[*call].is_finished())
        {
            let record = &cluster.history.records[call];
            if !record.is_lost() && !matches!(record.outcome(), Some(Outcome::Error(_)) | None) {
                files.all[file].directory = Some(to);
            }
        }
        while let Some((_, due)) = self.agenda.take(cluster.now()) {
            match due {
                Due::Begin(kind) => self.begin(cluster, files, clients, kind),
                Due::Lift(fault) => cluster.lift(fault),
                Due::EmptyDataPool => clients.set_data_full(cluster, false),
            }
        }
    }

    fn begin(&mut self, cluster: &mut Cluster, files: &mut Files, clients: &mut Clients, kind: Kind) {
        self.administrator = cluster.serving(self.administrator);
        let (file, to_dir) = (self.dice.below(files.all.len()), self.dice.one_of(&files.directories));
        let (name, from_dir) =
            (Name::new(Files::name(file)), files.all[file].directory.filter(|_| self.rename.is_none()));
        let client = self.dice.one_of(&clients.ids().collect::<Vec<_>>());
        let node = cluster.clients[client];
        let (ways, lasts) = (
            self.dice.one_of(&[Ways::Both, Ways::Out, Ways::In]),
            self.dice.any_scale(millis(10), seconds(3)),
        );
        match (kind, from_dir) {
            (Kind::MoveDirectory, _) => {
                let to = self.dice.one_of(&cluster.map().serving().collect::<Vec<_>>());
                cluster.submit(self.administrator, change(Change::Move { dir: to_dir, to, pinned: true }));
            }
            (Kind::MoveFile, Some(from_dir)) => {
                let (from_name, to_name, mode) = (name.clone(), name, RenameMode::Replace);
                let rename = change(Change::rename((from_dir, from_name), (to_dir, to_name), mode));
                self.rename = Some((cluster.submit(self.administrator, rename), file, to_dir));
            }
            (Kind::RemoveFile, Some(dir)) => {
                files.all[file].directory = None;
                cluster.submit(self.administrator, change(Change::unlink(dir, name)));
            }
            (Kind::LinkFile, Some(_)) => {
                let (file, name) = (files.all[file].handle, Name::new(format!("link{}", self.links.len())));
                self.links.push((to_dir, name.clone()));
                cluster.submit(self.administrator, change(Change::Link { file, dir: to_dir, name }));
            }
            (Kind::RemoveLink, _) if self.links.is_empty() => {}
            (Kind::RemoveLink, _) => {
                let (dir, name) = self.links[self.dice.below(self.links.len())].clone();
                cluster.submit(self.administrator, change(Change::unlink(dir, name)));
            }
            (Kind::MoveFile | Kind::LinkFile | Kind::RemoveFile, None) => {}
            (Kind::CutOffFromStore, _) => {
                self.inflict(cluster, Fault::Isolate { node, from: vec![STORE], ways }, lasts)
            }
            (Kind::CutOffFromServers, _) => {
                // A client that reached a monitor would never be evicted.
                let from = [cluster.servers.clone(), cluster.monitors.clone()].concat();
                self.inflict(cluster, Fault::Isolate { node, from, ways }, lasts)
            }
            (Kind::StallBlocks, _) => {
                self.inflict(cluster, Fault::StoreStall(Objects::Named("block.")), lasts)
            }
            (Kind::StallPacks, _) => {
                self.inflict(cluster, Fault::StoreStall(Objects::Named(".pack.")), lasts)
            }
            (Kind::FailUpload, _) => clients.fail_next_upload(client),
            (Kind::FillDataPool, _) => {
                if ways == Ways::Both {
                    clients.give_data_pool_a_reserve(cluster);
                }
                clients.set_data_full(cluster, true);
                self.agenda.add(cluster.now() + lasts, Due::EmptyDataPool);
            }
        }
    }

    fn inflict(&mut self, cluster: &mut Cluster, fault: Fault, lasts: Duration) {
        self.agenda.add(cluster.now() + lasts, Due::Lift(cluster.inflict(fault)));
    }
}
