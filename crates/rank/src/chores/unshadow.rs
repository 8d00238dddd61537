//! Drops a shadow that no longer leads to any of this rank's subtrees, so that changing its directory no
//! longer needs this rank.

use rankfs_proto::{Ino, Name, mark};

use crate::{
    namespace::{Step, View, shadows},
    rows::{Key, Shadow, Table},
};

pub fn unshadow(view: &mut View, dir: Ino, draining: bool) -> Step<()> {
    let here = view.rank;
    let Some(shadow) = view.get::<Shadow>(here, Key::Shadow(dir))? else { return Ok(()) };
    let first_child = Key::ShadowName(dir, Name::default()).encode();
    let has_children = !view.scan_fully(&first_child, &Table::ShadowNames.end_of(dir.0), 1)?.rows.is_empty();
    if has_children || (shadow.spread && !draining) {
        return Ok(());
    }
    if shadow.handle.rank == here && dir != Ino::ROOT {
        let parent = view.get::<Shadow>(here, Key::Shadow(shadow.parent))?;
        if shadow.pinned || parent.is_none_or(|parent| parent.handle.rank != here) {
            return Ok(());
        }
    }

    mark!("rank: drops a shadow");
    view.claim_listing(dir)?;
    let mut dir = view.node(shadow.handle)?;
    shadows::remove(view, &mut dir, here)?;
    view.save_alone(&dir)
}
