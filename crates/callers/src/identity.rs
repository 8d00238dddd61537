//! Who a thread is: its groups, its capabilities, its process and its scheduler's job.

use std::{fs, ops::Range, sync::LazyLock};

use nix::unistd::getpgid;
use rustix::thread::{CapabilitySet, capabilities};

use super::{Known, UNSEEN, Unknown, field, path, read, threads};

/// A thread's supplementary groups.
#[derive(Debug, PartialEq, Eq)]
pub struct Membership {
    pub groups: Vec<u32>,
    /// It has the privilege to change them by itself, as a file server has that takes each user's identity in turn.
    pub can_change: bool,
    /// Those in effect, within its user namespace.
    pub capabilities: u64,
}

/// None unless the thread is the user that the request names: it may be acting with credentials that the kernel
/// keeps for someone else, as under overlayfs, and `/proc` shows only its own.
pub fn membership(pid: u32, uid: u32, gid: u32) -> Known<Option<Membership>> {
    let status = read(pid, "status")?;
    // A worker of io_uring acts for the thread that submitted the call, but shows the identity with which it began. A thread
    // that takes such a name gains only what another in its own memory has.
    let is_a_worker = |status: &str| field(status, "Name:").starts_with("iou-");
    if is_a_worker(&status) {
        for thread in threads(pid)? {
            let other = read(thread, "status")?;
            if let Some(membership) = membership_in(&other, uid, gid).filter(|_| !is_a_worker(&other)) {
                return Ok(Some(membership));
            }
        }
    }
    Ok(membership_in(&status, uid, gid))
}

fn membership_in(status: &str, uid: u32, gid: u32) -> Option<Membership> {
    const CAP_SETGID: u64 = 1 << 6;
    let ids = |name| field(status, name).split_whitespace().filter_map(|id| id.parse::<u32>().ok());
    let is_that_user = ids("Uid:").any(|id| id == uid) && ids("Gid:").any(|id| id == gid);
    let permitted = u64::from_str_radix(field(status, "CapPrm:"), 16).unwrap_or(u64::MAX);
    is_that_user.then(|| Membership {
        groups: ids("Groups:").collect(),
        can_change: permitted & CAP_SETGID != 0,
        capabilities: u64::from_str_radix(field(status, "CapEff:"), 16).unwrap_or(0),
    })
}

/// For each range of a namespace's ids: its first, and what they are outside.
pub type IdMap = Vec<(u32, Range<u32>)>;

pub static OWN_UIDS: LazyLock<IdMap> = LazyLock::new(|| id_map(std::process::id(), "uid_map"));

/// One that is unknown maps nobody, and so gives no power over any file.
pub fn id_map(pid: u32, file: &str) -> IdMap {
    let numbers: Vec<u32> =
        read(pid, file).unwrap_or_default().split_whitespace().map_while(|it| it.parse().ok()).collect();
    let lines = numbers.as_chunks().0.iter();
    lines.map(|&[inside, outside, count]| (inside, outside..outside.saturating_add(count))).collect()
}

/// The user and group by which the thread itself uses files.
pub fn own_ids(pid: u32) -> Known<(u32, u32)> {
    let status = read(pid, "status")?;
    let id = |name| field(&status, name).split_whitespace().last()?.parse().ok();
    id("Uid:").zip(id("Gid:")).ok_or(Unknown::Hidden)
}

/// Whether the kernel may let the thread through a directory whatever its mode.
pub fn may_override_modes(pid: u32) -> bool {
    let sets = rustix::thread::Pid::from_raw(pid as i32).and_then(|pid| capabilities(Some(pid)).ok());
    sets.is_none_or(|sets| {
        sets.effective.intersects(CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH)
    })
}

pub fn is_named(pid: u32, name: &str) -> bool {
    read(pid, "comm").is_ok_and(|own| own.trim() == name)
}

pub fn is_a_thread_of(process: u32, thread: u32) -> bool {
    path(process, &format!("task/{thread}")).exists()
}

/// The thread's process, and that one's parent. None if it has gone.
pub fn with_parent(pid: u32) -> Known<Option<(u32, u32)>> {
    let status = read(pid, "status")?;
    Ok(field(&status, "Tgid:").parse().ok().zip(field(&status, "PPid:").parse().ok()))
}

/// The thread's process group. All the threads that the mount cannot see share [`UNSEEN`].
pub fn group_of(pid: u32) -> u32 {
    // Not by rustix, which assumes that no group is 0, as one outside the mount's namespace is.
    let group = (pid != UNSEEN).then(|| getpgid(Some(nix::unistd::Pid::from_raw(pid as i32))));
    group.and_then(Result::ok).map_or(UNSEEN, |group| group.as_raw() as u32)
}

/// By the environment that its program was started with, or else that of the nearest ancestor which names one: `env -` and
/// containers begin with an empty one. Reading that can wait for as long as one of the process's own calls does, so no request
/// may wait for this.
pub fn scheduler_job(pid: u32) -> std::io::Result<Option<rankfs_proto::load::Tag>> {
    const MAX_ANCESTORS: usize = 32;
    let parent = |&pid: &u32| Some(with_parent(pid).ok()??.1).filter(|&parent| parent > 1);
    let mut ancestors = std::iter::successors(Some(pid), parent).skip(1).take(MAX_ANCESTORS);
    Ok(job_in_environment(pid)?.or_else(|| ancestors.find_map(|it| job_in_environment(it).ok()?)))
}

fn job_in_environment(pid: u32) -> std::io::Result<Option<rankfs_proto::load::Tag>> {
    let mut environment = Vec::with_capacity(16 << 10);
    std::io::Read::read_to_end(&mut fs::File::open(path(pid, "environ"))?, &mut environment)?;
    let variables: Vec<_> = environment.split(|&byte| byte == 0).collect();
    let value =
        |name: &str| variables.iter().find_map(|it| it.strip_prefix(name.as_bytes())?.strip_prefix(b"="));
    Ok(rankfs_proto::load::Tag::of_job(value))
}

#[test]
fn only_the_groups_of_the_user_who_asks_count() {
    let status = "Name:\tGroups: 0\nUid:\t7\t7\t7\t8\nGid:\t9\t9\t9\t9\nGroups:\t20 21 \nCapPrm:\t00bf\n";
    assert_eq!(
        membership_in(status, 8, 9),
        Some(Membership { groups: vec![20, 21], can_change: false, capabilities: 0 })
    );
    assert!(membership_in(&status.replace("00bf", "0040"), 8, 9).unwrap().can_change);
    assert_eq!(membership_in(status, 6, 9), None);
    assert_eq!(membership_in("", 8, 9), None);
}
