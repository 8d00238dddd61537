//! rmdir.

use rankfs_proto::{
    Caller, Errno, Ino, Name,
    ops::{Expected, Outcome},
};

use super::{check_expected, check_place};
use crate::{
    stop::{Step, require},
    view::{Node, View},
};

pub fn rmdir(view: &mut View, caller: &Caller, dir: Ino, name: &Name, expected: Expected) -> Step<Outcome> {
    let dir = view.home(dir)?;
    dir.check_search(caller, name)?;
    let victim = view.child(&dir, name)?.ok_or(Errno::NotFound)?;
    let expected = check_place(view, expected, &dir, Some(&victim))?;
    dir.check_remove(caller, &victim, view.map.level)?;
    let as_expected = check_expected(expected, Some(&victim));

    remove_empty(view, victim)?;
    view.set_entry(&dir, name, None)?;
    view.count_entries(&dir, -1, -1)?;
    as_expected.map(|()| Outcome::Done)
}

/// Ends a directory that is about to lose its name.
pub fn remove_empty(view: &mut View, mut dir: Node) -> Step<()> {
    dir.directory()?;
    view.unmark(&mut dir)?;
    require(view.exact_counts(&dir)?.entries == 0, Errno::NotEmpty)?;
    view.end_directory(dir)
}
