//! unlink. The inode stays until a census finds that nobody has it open.

use rankfs_proto::{
    Caller, Errno, Ino, Name,
    ops::{Expected, Outcome},
};

use super::{check_expected, check_place};
use crate::{
    stop::{Step, require},
    view::View,
};

pub fn unlink(view: &mut View, caller: &Caller, dir: Ino, name: &Name, expected: Expected) -> Step<Outcome> {
    let dir = view.home(dir)?;
    dir.check_search(caller, name)?;
    let file = view.child(&dir, name)?.ok_or(Errno::NotFound)?;
    let expected = check_place(view, expected, &dir, Some(&file))?;
    dir.check_remove(caller, &file, view.map.level)?;
    require(!file.is_directory(), Errno::IsDirectory)?;

    view.count_links(&file, -1)?;
    view.set_entry(&dir, name, None)?;
    view.count_entries(&dir, -1, 0)?;
    check_expected(expected, Some(&file)).map(|()| Outcome::Done)
}
