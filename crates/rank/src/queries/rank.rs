//! Questions about the rank as a whole.

use bytes::Bytes;
use rankfs_proto::ops::Answer;

use crate::{
    chores::Chore,
    namespace::{Step, View},
    rows::{Key, Table},
    tasks::cost_of_row,
};

pub fn usage(view: &mut View) -> Step<Answer> {
    view.plan.depends_on = view.db.submitted();
    let (mut next, mut exporting) = (Some(Table::Exports.start()), false);
    while let Some(from) = next.take_if(|_| !exporting && view.has_room()) {
        let scanned = view.scan(&from, &Table::Exports.end(), 1)?;
        // Whoever waits for the others must not wait for one that will not run.
        let mut chores = scanned.rows.iter().filter_map(|(key, _)| Chore::for_migration(key));
        exporting = chores.any(|chore| !view.quarantine.is_set_aside(chore.name()));
        next = scanned.resume;
    }
    // A large migration leaves more tombstones than one step can cross.
    exporting |= next.is_some() && view.migrating;
    Ok(Answer::Usage { inodes: view.db.ledger().inodes, exporting })
}

pub fn rows(view: &mut View, from: &[u8]) -> Step<Answer> {
    view.plan.depends_on = view.db.submitted();
    let mut rows = Vec::new();
    let next = view.db.scan(from, &[u8::MAX], |key, value| {
        rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        view.budget.count(cost_of_row(key.len() + value.len()));
        view.budget.has_room()
    })?;
    if next.is_none() {
        let ledger = view.db.ledger();
        let open = ledger.prepared.keys().chain(ledger.decisions.keys());
        rows.extend(open.map(|&txn| (Bytes::copy_from_slice(&Key::Transaction(txn).encode()), Bytes::new())));
    }
    Ok(Answer::Rows { rows, next: next.map(|key| Bytes::copy_from_slice(&key)) })
}
