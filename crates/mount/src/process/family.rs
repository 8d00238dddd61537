//! A process's children, and the files that it uses. All of this may block, or take long.

use std::{fs, io::ErrorKind};

use super::{field, read};

/// Those of all its threads.
pub fn children(pid: u32) -> Vec<u32> {
    let threads = numbers_in(pid, "task").unwrap_or_default();
    let lists: Vec<_> = threads.iter().map(|thread| read(pid, &format!("task/{thread}/children"))).collect();
    lists.iter().flat_map(|list| list.split_whitespace()).filter_map(|child| child.parse().ok()).collect()
}

/// None if we may not see them.
pub fn descriptors(pid: u32) -> Option<Vec<u32>> {
    numbers_in(pid, "fd")
}

/// The inode numbers of all that it has open or mapped, on any file system. None if we may not see them.
pub fn files_in_use(pid: u32) -> Option<Vec<u64>> {
    let open = descriptors(pid)?.into_iter().map(|descriptor| read(pid, &format!("fdinfo/{descriptor}")));
    let mut files = Vec::new();
    for info in open.filter(|info| !info.is_empty()) {
        // Linux has shown it since 5.14.
        files.push(field(&info, "ino:").parse().ok()?);
    }
    let maps = read(pid, "maps");
    files.extend(maps.lines().filter_map(|line| line.split_whitespace().nth(4)?.parse::<u64>().ok()));
    Some(files)
}

/// A process that has gone has none.
fn numbers_in(pid: u32, folder: &str) -> Option<Vec<u32>> {
    match fs::read_dir(format!("/proc/{pid}/{folder}")) {
        Ok(names) => Some(names.filter_map(|name| name.ok()?.file_name().to_str()?.parse().ok()).collect()),
        Err(error) => (error.kind() != ErrorKind::PermissionDenied).then(Vec::new),
    }
}
