//! Giving back what a change will touch along with the change, which saves the rank a revoke.
//! This is only a guess: the rank revokes whatever is left out.

use rankfs_proto::{Entry, Ino, Kind, Name, Topic, ops::Change};

use super::{Released, Table};

impl Table {
    /// Drops the topics that we hold and that the change will touch, until its `learn_reply`.
    pub fn release_for(&mut self, change: &Change) -> Released {
        self.note_new_name(change);
        let mut topics = if self.slots.is_empty() { Released::new() } else { self.touched_by(change) };
        topics.retain(|topic| self.remove(*topic));
        topics.iter().for_each(|&topic| self.bars.change_sent(topic));
        topics
    }

    fn touched_by(&mut self, change: &Change) -> Released {
        let mut topics = Released::new();
        if let Change::Make { dir, .. }
        | Change::Unlink { dir, .. }
        | Change::Rmdir { dir, .. }
        | Change::Link { dir, .. }
        | Change::Rename { from_dir: dir, .. } = change
        {
            self.directories.note_change(dir.ino);
            topics.push(Topic::directory(dir.ino));
        }
        match change {
            Change::Make { dir, name, .. } => topics.extend(name_topics(dir.ino, name)),
            Change::Unlink { dir, name } | Change::Rmdir { dir, name } => {
                self.removal(dir.ino, name, &mut topics)
            }
            Change::Rename { from_dir, from_name, to_dir, to_name, .. } => {
                topics.extend(name_topics(from_dir.ino, from_name));
                self.removal(to_dir.ino, to_name, &mut topics);
                if let Some(Entry { handle, kind }) = self.entry(from_dir.ino, from_name).flatten() {
                    topics.push(Topic::counts(handle.ino));
                    let reparented = kind == Kind::Directory && from_dir.ino != to_dir.ino;
                    if reparented || from_dir.rank != to_dir.rank {
                        topics.push(Topic::core(handle.ino));
                    }
                }
            }
            Change::Link { file, dir, name } => {
                topics.extend(name_topics(dir.ino, name));
                topics.push(Topic::counts(file.ino));
            }
            Change::SetAttr { node, .. }
            | Change::SetXattr { node, .. }
            | Change::Write { file: node, .. } => {
                let home = self.home_of(node.ino).unwrap_or(node.ino);
                topics.extend([Topic::core(node.ino), Topic::counts(node.ino), Topic::directory(home)]);
            }
            Change::ReserveBlocks { .. }
            | Change::ReleaseBlocks { .. }
            | Change::Lock { .. }
            | Change::Seal { .. }
            | Change::Move { .. }
            | Change::Spread { .. } => {}
        }
        topics
    }

    fn removal(&mut self, dir: Ino, name: &Name, topics: &mut Released) {
        topics.extend(name_topics(dir, name));
        if let Some(Entry { handle, kind }) = self.entry(dir, name).flatten() {
            topics.push(Topic::counts(handle.ino));
            // The core of a file with other names stays valid, and is worth keeping.
            if kind == Kind::Directory || self.attr(handle.ino).is_some_and(|attr| attr.counts.links <= 1) {
                topics.push(Topic::core(handle.ino));
            }
        }
    }
}

fn name_topics(dir: Ino, name: &Name) -> [Topic; 2] {
    [Topic::name(dir, name), Topic::counts(dir)]
}
