//! What sealing stores beside an inode.

use rankfs_proto::{Ino, Name, RankId, Timestamp, name::MAX_NAME, seal::SealId};
use serde::{Deserialize, Serialize};

/// A directory has one. A file has one for each tree that it is linked into.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub seal: SealId,
    /// These two go on changing through a file's other names, and the tree shows them as they were.
    pub links: u32,
    pub ctime: Timestamp,
    pub stage: Stage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// A directory whose names up to this one are complete.
    Marking(Name),
    /// All below it is marked.
    Complete,
    /// A directory of a removed tree that has begun to lose its names.
    Dismantling,
}

/// A directory of a removed tree that nobody holds, whose names are to go.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dismantle {
    /// Where it was last seen.
    pub rank: RankId,
    /// The names up to this one have been dealt with.
    pub after: Name,
}

impl Dismantle {
    pub fn at(rank: RankId) -> Dismantle {
        Dismantle { rank, after: Name::default() }
    }
}

/// The name that a removed tree has in the root. No request can name it, and no listing shows it.
///
/// It ends in the tree's old `path`, so that a confined credential can go on reading what it could. If that does not
/// fit, it ends in a name that no path has. It also says whether only root could search a directory on that path.
pub fn hidden_name(top: Ino, path: &[Name], was_closed: bool) -> Name {
    let mut hidden = format!("/{top}").into_bytes();
    hidden.extend(was_closed.then_some(CLOSED));
    for name in path {
        hidden.push(b'/');
        if hidden.len() + name.len() + 2 > MAX_NAME {
            hidden.push(0);
            break;
        }
        hidden.extend_from_slice(name);
    }
    Name::new(hidden)
}

const CLOSED: u8 = b'!';

/// Whether it is the hidden name of a tree that only root could reach.
pub fn was_closed(name: &[u8]) -> bool {
    name.split(|&byte| byte == b'/').nth(1).is_some_and(|top| top.ends_with(&[CLOSED]))
}

pub fn is_hidden(name: &[u8]) -> bool {
    name.starts_with(b"/")
}

/// Where a listing goes on. If that is among the hidden names, it would give one away, so it skips them all.
pub fn past_hidden(after: Name) -> Name {
    if after.starts_with(b"/0") { Name::new("/1") } else { after }
}

/// The steps of the path that a hidden name stands for.
pub fn steps_of(name: &[u8]) -> impl DoubleEndedIterator<Item = Name> {
    let steps = name.split(|&byte| byte == b'/').skip(2);
    steps.map(Name::new).collect::<Vec<_>>().into_iter()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hidden_name_stands_for_the_old_path_or_for_none_at_all() {
        let [short, long] = [Name::new("a"), Name::new([b'x'; 250])];
        let steps = |path: &[Name]| steps_of(&hidden_name(Ino(7), path, true)).collect::<Vec<_>>();
        assert_eq!(steps(&[short.clone(), short.clone()]), [short.clone(), short.clone()]);
        assert_eq!(steps(&[short.clone(), long, short.clone()]), [short, Name::new([0])]);
    }
}
