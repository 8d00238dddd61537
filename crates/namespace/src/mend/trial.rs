//! Mending rows that fit in memory, and auditing the result. It is for tests and the simulator.

use std::collections::BTreeMap;

use itertools::Itertools;
use rankfs_database::Value;
use rankfs_proto::{Ino, RankId, Timestamp, control::RankMap};

use super::{Health, Mended, Mender, Survey};
use crate::{audit, rows::Key};

pub type Rows = BTreeMap<(RankId, Key), Value>;

/// Fails unless the rows pass the audit afterwards, and mending them again changes nothing.
pub fn mend(rows: &mut Rows, unsound: &[RankId], map: &RankMap) -> Result<Mended, String> {
    let mut mended = plan(rows, unsound, map);
    for (&rank, changes) in &mut mended.changes {
        for source in changes.hollow.keys().cloned().collect_vec() {
            // The simulator leaves out the bytes that lie in packs. Such a chunk stays hollow.
            changes.fill(&source, &rows[&(rank, source.clone())]);
        }
        let purges =
            (0..).zip(&changes.purges).map(|(at, purge)| (Key::Purge(u64::MAX, at), purge.row(0, 0).1));
        for (key, value) in changes.rows.clone().into_iter().chain(purges) {
            rows.remove(&(rank, key.clone()));
            rows.extend(value.map(|value| ((rank, key), value)));
        }
    }
    let raw = rows.iter().map(|((rank, key), value)| (*rank, key.encode(), value)).collect_vec();
    let damage = audit::check(raw.iter().map(|(rank, key, value)| (*rank, &key[..], &value[..])), map);
    match plan(rows, &[], map) {
        _ if !damage.is_empty() => Err(format!("a repair has left damage: {}", damage.iter().join("; "))),
        again if again.changes.is_empty() && again.findings.is_empty() => Ok(mended),
        again => Err(format!("a repair would change sound rows: {:?} {:?}", again.changes, again.findings)),
    }
}

fn plan(rows: &Rows, unsound: &[RankId], map: &RankMap) -> Mended {
    let mut survey = Survey::new(unsound.iter().map(|&rank| (rank, Health::Gaps)).collect());
    let clues = rows.iter().filter_map(|((rank, key), value)| survey.see(*rank, key.clone(), value));
    let clues = BTreeMap::from_iter(clues.into_group_map());
    let spare = Ino(survey.last_inodes.get(&0).unwrap_or(&0) + (1 << 20));
    let mut mender = Mender::new(survey, map, Timestamp::default(), spare);
    clues.into_iter().for_each(|(ino, clues)| mender.mend(ino, clues));
    mender.finish()
}
