//! Uses the rows that a run ends with to try the rules of a repair: on real stubs, shadows, seals and links.

use rankfs_namespace::{
    mend::trial::{Rows, mend},
    rows::Key,
};
use rankfs_proto::{RankId, control::RankMap};

/// A repair must leave sound rows alone, and make them sound again whichever are taken away.
pub fn try_repairs<'a>(
    sound: impl Iterator<Item = (RankId, &'a [u8], &'a [u8])>,
    map: &RankMap,
) -> Result<(), String> {
    let sound: Rows =
        sound.filter_map(|(rank, key, value)| Some(((rank, Key::decode(key)?), value.into()))).collect();
    let needless = mend(&mut sound.clone(), &[], map)?.changes;
    if !needless.is_empty() {
        return Err(format!("a repair would change sound rows: {needless:?}"));
    }
    let (ranks, one_in) = (Vec::from_iter(map.living()), 1 + sound.len() % 7);
    let victim = ranks[sound.len() % ranks.len()];
    let left =
        sound.into_iter().enumerate().filter(|(at, ((rank, _), _))| *rank != victim || at % one_in != 0);
    mend(&mut left.map(|(_, row)| row).collect(), &[victim], map).map(drop)
}
