//! Takes a restore, an undoing and a repair through every operation that they make on the pools. In turn that operation
//! fails, loses its answer, is where the command is killed, and lands only after another command and a start.
//!
//! `cases/backups/every_request.py` does the same for the requests to a backup's destination.

mod gate;
mod site;

use std::{collections::BTreeSet, thread};

use anyhow::{Context, Result, ensure};
use rankfs_admin::backup::Present;

use self::{
    gate::{Fault, Gate},
    site::{Command, Image, Objects, Site, Tree, objects_in},
};
use super::Mounts;

const RESTORE: Command = Command::Restore(Present::Keep);
/// A command's first two operations take its turn. One that stalls before that has not begun.
const TAKING_THE_TURN: usize = 2;

struct Trial {
    /// It has the backup's folder.
    _mounts: Mounts,
    image: Image,
    command: Command,
    /// Before the command, unless that cannot be read, and after it.
    trees: (Option<Tree>, Tree),
    /// The objects that may be changed at any time: damaged ones, and the segments that a repair has rewritten.
    damaged: BTreeSet<String>,
}

impl Trial {
    /// The cluster has been backed up, has done `later`, and has been stopped.
    fn new(later: &str, command: Command, prepare: impl FnOnce(&mut Image) -> BTreeSet<String>) -> Trial {
        let mounts = Mounts::start();
        mounts.sh(&format!(
            "for top in a a/one; do head -c 70000 /dev/urandom > $top/large; head -c 3000 /dev/urandom > $top/small; done
            $RANKFS backup copy; {later}"
        ));
        mounts.stop();
        let config = mounts.cluster.config().unwrap();
        let objects =
            [config.store.open_metadata(), config.store.open_data()].map(|it| objects_in(&*it.unwrap()));
        let mut image = Image { config, backup: mounts.cluster.scratch().join("copy"), objects };
        let sound = Site::new(&image).tree().unwrap();
        let mut damaged = prepare(&mut image);
        let site = Site::new(&image);
        let before = (command != Command::Repair && site.start()).then(|| site.tree().unwrap());
        site.run(command, None).unwrap();
        let (after, [left, _]) = (site.tree().unwrap(), site.objects());
        if command == Command::Repair {
            damaged.extend(
                image.objects[0]
                    .keys()
                    .filter(|it| it.contains(".journal.") && !left.contains_key(*it))
                    .cloned(),
            );
        }
        assert_eq!(after == sound, matches!(command, Command::Undo | Command::Repair));
        Trial { _mounts: mounts, image, command, trees: (before, after), damaged }
    }

    fn restore() -> Trial {
        Trial::new("echo later > a/later; sync a/later", RESTORE, |image| {
            damage(image, &[".pack.", "block."])
        })
    }

    fn restore_from_nothing() -> Trial {
        Trial::new("touch a/later; sync a/later", Command::Restore(Present::Erase), |image| {
            image.objects = Objects::default();
            BTreeSet::new()
        })
    }

    fn undo() -> Trial {
        Trial::new("head -c 70000 /dev/urandom > a/later; sync a/later", Command::Undo, |image| {
            let site = Site::new(image);
            site.run(RESTORE, None).unwrap();
            image.objects = site.objects();
            BTreeSet::new()
        })
    }

    fn repair() -> Trial {
        Trial::new("", Command::Repair, |image| {
            damage(image, &[".pack.", "block.", "rank.1.manifest", "rank-map"])
        })
    }

    /// `attempt` says whether the command has an operation of that number.
    fn at_every_operation(&self, first: usize, what: &str, attempt: impl Fn(&Site, usize) -> Result<bool>) {
        let has = |&at: &usize| {
            attempt(&Site::new(&self.image), at)
                .unwrap_or_else(|error| panic!("{what} at operation {at}: {error:#}"))
        };
        let operations = (first..).take_while(has).count();
        println!("{what}: {operations} operations");
        assert!(operations > 100);
    }

    fn interrupt(&self) {
        for fault in [Fault::ObjectFails, Fault::AnswerIsLost, Fault::Kill] {
            self.at_every_operation(0, &format!("{fault:?}"), |site, at| {
                let gate = Gate::new(fault, at);
                let has_succeeded = site.run(self.command, Some(&gate)).is_ok();
                gate.note_end();
                let Some(object) = gate.await_fault() else { return Ok(false) };
                self.finish(site, has_succeeded).context(object).map(|()| true)
            });
        }
    }

    /// While it is held, `next` is run if there is one, and the cluster is started if it can be.
    fn hold(&self, next: Option<Command>) {
        self.at_every_operation(TAKING_THE_TURN, &format!("held for {next:?}"), |site, at| {
            let gate = Gate::new(Fault::Hold, at);
            let (object, started, has_succeeded) = thread::scope(|scope| {
                let held = scope.spawn(|| (site.run(self.command, Some(&gate)).is_ok(), gate.note_end()).0);
                let object = gate.await_fault();
                // A restore that is run again after its end would be a second one.
                let has_ended =
                    || site.objects()[0].get("cluster-id").is_some_and(|it| !it.0.contains(&b','));
                if let Some(next) = next.filter(|&it| it == Command::Repair || !has_ended()) {
                    _ = site.run(next, None);
                }
                let started = site.start().then(|| site.objects());
                gate.release();
                (object, started, held.join().unwrap())
            });
            let Some(object) = object else { return Ok(false) };
            let unchanged =
                started.map_or(Ok(()), |started| self.ensure_unchanged(&started, &site.objects()));
            let is_done = has_succeeded && next.is_none_or(|it| it == self.command);
            unchanged.and_then(|()| self.finish(site, is_done)).context(object).map(|()| true)
        });
    }

    fn ensure_unchanged(&self, started: &Objects, now: &Objects) -> Result<()> {
        let is_the_commands = |name: &str| name.starts_with("replaced.") || name.starts_with("generation.");
        for (started, now) in started.iter().zip(now) {
            for (name, (bytes, _)) in
                started.iter().filter(|(it, _)| !is_the_commands(it) && !self.damaged.contains(*it))
            {
                ensure!(
                    now.get(name).is_some_and(|it| it.0 == bytes),
                    "it has changed {name} after the start"
                );
            }
        }
        Ok(())
    }

    /// The cluster starts only on one whole file system. Run again, the command succeeds and has lost nothing.
    fn finish(&self, site: &Site, has_succeeded: bool) -> Result<()> {
        let (before, after) = &self.trees;
        let found = (self.command != Command::Repair && site.start()).then(|| site.tree()).transpose()?;
        ensure!(
            found.is_none() || found == *before || found.as_ref() == Some(after),
            "the cluster starts on a mixture"
        );
        if !has_succeeded && found.as_ref() != Some(after) {
            site.run(self.command, None).context("it cannot be run again")?;
        }
        ensure!(site.tree()? == *after, "the file system is not the one that was asked for");
        site.ensure_sound()?;
        if self.command == RESTORE {
            site.run(Command::Undo, None)?;
            ensure!(Some(site.tree()?) == *before, "the undoing has not brought the file system back");
            site.ensure_sound()?;
        }
        Ok(())
    }
}

/// Of the objects whose names have one of these, it garbles the first, and deletes any second.
fn damage(image: &mut Image, kinds: &[&str]) -> BTreeSet<String> {
    let mut damaged = BTreeSet::new();
    for (pool, kind) in [0, 1].into_iter().flat_map(|pool| kinds.iter().map(move |kind| (pool, kind))) {
        let pool = &mut image.objects[pool];
        let names = Vec::from_iter(pool.keys().filter(|name| name.contains(kind)).take(2).cloned());
        if let Some((bytes, _)) = names.first().and_then(|first| pool.get_mut(first)) {
            *bytes =
                bytes.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at == bytes.len() / 2)).collect();
        }
        names.get(1).and_then(|second| pool.remove(second));
        damaged.extend(names);
    }
    assert!(damaged.len() >= kinds.len());
    damaged
}

#[test]
fn a_restore_that_is_interrupted_anywhere_loses_nothing() {
    Trial::restore().interrupt();
}

#[test]
fn a_restore_onto_empty_pools_that_is_interrupted_or_held_anywhere_loses_nothing() {
    let trial = Trial::restore_from_nothing();
    trial.interrupt();
    trial.hold(Some(trial.command));
}

#[test]
fn a_restore_that_is_held_anywhere_changes_nothing_after_its_rerun_an_undoing_or_a_start() {
    let trial = Trial::restore();
    [Some(RESTORE), Some(Command::Undo), None].into_iter().for_each(|next| trial.hold(next));
}

#[test]
fn an_undoing_that_is_interrupted_anywhere_loses_nothing() {
    Trial::undo().interrupt();
}

#[test]
fn an_undoing_that_is_held_anywhere_changes_nothing_after_its_rerun_or_a_start() {
    let trial = Trial::undo();
    [Some(Command::Undo), None].into_iter().for_each(|next| trial.hold(next));
}

#[test]
fn a_repair_that_is_interrupted_anywhere_loses_nothing() {
    Trial::repair().interrupt();
}

#[test]
fn a_repair_that_is_held_anywhere_changes_nothing_after_its_rerun() {
    Trial::repair().hold(Some(Command::Repair));
}
