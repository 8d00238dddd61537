//! Who makes the calls.

use rustix::{
    fs::{Gid, Uid},
    thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid},
};

#[derive(Clone, Copy, Debug)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
    pub groups: &'static [u32],
}

pub const ROOT: User = User { uid: 0, gid: 0, groups: &[] };
/// One appears twice, so that its groups change between calls.
pub const USERS: [User; 5] = [
    ROOT,
    User { uid: 1001, gid: 1001, groups: &[2000] },
    User { uid: 1001, gid: 1001, groups: &[] },
    User { uid: 1002, gid: 1002, groups: &[2000, 2001] },
    User { uid: 1003, gid: 2001, groups: &[] },
];
pub const GROUPS: [u32; 5] = [0, 1001, 1002, 2000, 2001];

impl User {
    /// Does the work as this user, in this thread alone.
    pub fn acts<T>(self, work: impl FnOnce() -> T) -> T {
        self.assume().expect("root may be anyone");
        let outcome = work();
        ROOT.assume().expect("the saved user is root");
        outcome
    }

    fn assume(self) -> rustix::io::Result<()> {
        let (uid, gid) = (Uid::from_raw(self.uid), Gid::from_raw(self.gid));
        set_thread_res_uid(Uid::ROOT, Uid::ROOT, None)?;
        set_thread_groups(&self.groups.iter().copied().map(Gid::from_raw).collect::<Vec<_>>())?;
        set_thread_res_gid(gid, gid, None)?;
        set_thread_res_uid(uid, uid, None)
    }
}
