//! Drops a shadow that no longer leads to any of this rank's subtrees, so that changing its directory no
//! longer needs this rank.

use rankfs_proto::{Handle, Ino, Name, mark};

use crate::{
    rows::{Key, Shadow, Table},
    stop::Step,
    view::{View, shadows},
};

/// About what it costs to drop one shadow.
const WORK_PER_SHADOW: usize = 16;

/// Drops the directory's shadow if it can go, and with it those above that led only there.
/// Returns the directory to go on from.
pub fn unshadow(view: &mut View, mut dir: Ino, draining: bool) -> Step<Option<Ino>> {
    let (here, most) = (view.rank, view.budget.step() / WORK_PER_SHADOW);
    let mut unused = Vec::<Handle>::new();
    while unused.len() < most && view.budget.spent_in_task() < view.budget.step() / 2 {
        let Some(shadow) = unused_shadow(view, dir, !unused.is_empty(), draining)? else { break };
        // A step has one partner, so that a rank which is down holds up only its own directories.
        if unused.last().is_some_and(|below| below.rank != shadow.handle.rank) {
            break;
        }
        view.prefetch(view.map.resolve(shadow.handle.rank), Key::Inode(dir));
        unused.push(shadow.handle);
        if std::mem::replace(&mut dir, shadow.parent) == Ino::ROOT {
            break;
        }
    }
    for &handle in &unused {
        mark!("rank: drops a shadow");
        view.claim_listing(handle.ino)?;
        let mut dir = view.node(handle)?;
        shadows::remove(view, &mut dir, here)?;
        view.save_alone(&dir)?;
    }
    Ok((!unused.is_empty()).then_some(dir))
}

/// The directory's shadow, if nothing needs it. `one_goes`: one of those below it goes in this step.
fn unused_shadow(view: &mut View, dir: Ino, one_goes: bool, draining: bool) -> Step<Option<Shadow>> {
    let here = view.rank;
    let Some(shadow) = view.peek::<Shadow>(here, &Key::Shadow(dir))? else { return Ok(None) };
    let (mut from, mut children) = (Some(Key::ShadowName(dir, Name::default()).encode()), 0);
    while let Some(start) = from.take_if(|_| children <= usize::from(one_goes)) {
        let scanned = view.scan(&start, &Table::ShadowNames.end_of(dir.0), 2)?;
        (from, children) = (scanned.resume, children + scanned.rows.len());
    }
    if children > usize::from(one_goes) || (shadow.spread && !draining) {
        return Ok(None);
    }
    if shadow.handle.rank == here && dir != Ino::ROOT {
        let parent = view.get::<Shadow>(here, Key::Shadow(shadow.parent))?;
        if shadow.pinned || parent.is_none_or(|parent| parent.handle.rank != here) {
            return Ok(None);
        }
    }
    Ok(Some(shadow))
}
