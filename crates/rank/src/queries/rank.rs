//! Questions about the rank as a whole.

use bytes::Bytes;
use rankfs_proto::ops::Answer;

use crate::{
    namespace::{Step, View},
    rows::{Key, Table},
    tasks::cost_of_row,
};

pub fn usage(view: &mut View) -> Step<Answer> {
    view.plan.depends_on = view.db.submitted();
    let exports = view.scan_fully(&Table::Exports.start(), &Table::Exports.end(), 1)?;
    Ok(Answer::Usage { inodes: view.db.ledger().inodes, exporting: !exports.rows.is_empty() })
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
