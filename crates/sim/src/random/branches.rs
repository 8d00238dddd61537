//! Small trees that every worker knows, so that sessions earn intents for whole subtrees and meet each other there.

use rankfs_proto::{Handle, Kind};

use super::known::Known;
use crate::{cluster::Cluster, dice::Dice};

/// Gives the workers one on each rank.
pub fn set_up(cluster: &mut Cluster, known: &mut Known, dice: &mut Dice) {
    for rank in cluster.live_ranks() {
        let top = cluster.by(0).mkdir_on(Handle::ROOT, &format!("tree{rank}"), rank);
        for branch in 0..dice.within(1..=4) {
            let mut dir = top;
            for name in [format!("b{branch}"), "d".to_owned()].iter().take(dice.one_of(&[1, 2, 2])) {
                let parent = dir;
                dir = cluster.by(0).make(parent, name, Kind::Directory);
                known.name_directory(parent, name, dice);
            }
            let file = cluster.by(0).make(dir, "a", Kind::File);
            known.keep(dir, Some(file));
        }
    }
}
