//! Who is asking: the machine's credential, and the user on that machine.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    net::IpAddr,
};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Core, Errno, Kind, Level,
    acl::Who,
    attr::STICKY,
    powers::{DAC_OVERRIDE, DAC_READ_SEARCH, FOWNER, FSETID, OVER_FILES},
    token::OpenToken,
};

pub const READ: u16 = 4;
pub const WRITE: u16 = 2;
pub const EXECUTE: u16 = 1;

const NOBODY: u32 = 65534;
/// No real user or group has -1. Linux would let nobody change or remove a file that had it, not even root.
pub const NO_ID: u32 = u32::MAX;
/// Stands for any groups at all.
const UNKNOWN_GROUPS: u32 = NO_ID;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Monitor,
    Server,
    Admin,
    Client,
}

impl Role {
    pub const ALL: [Role; 4] = [Role::Monitor, Role::Server, Role::Admin, Role::Client];

    /// Also the name under which a machine in this role looks for its credential.
    pub fn name(self) -> &'static str {
        match self {
            Role::Monitor => "monitor",
            Role::Server => "server",
            Role::Admin => "admin",
            Role::Client => "client",
        }
    }
}

/// What a connection's certificate says of its holder. One with a limit that this version does not know
/// is refused, rather than let in without it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    pub role: Role,
    /// Unique among the cluster's credentials. Sessions and revocations refer to it.
    pub name: String,
    /// The directory that a client may not leave.
    pub path: Option<String>,
    pub read_only: bool,
    pub root_squash: bool,
    /// Where the connection comes from, unless that is loopback. It is no part of the certificate.
    #[serde(skip)]
    pub host: Option<IpAddr>,
    /// The newest that both ends of the connection know. Nor is this a part of the certificate.
    #[serde(skip)]
    pub level: Level,
}

/// One credential on one machine. A client can pose as many clients, but not as many nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node(u64);

impl Identity {
    pub fn unrestricted(role: Role, name: &str) -> Identity {
        let (name, level) = (name.to_owned(), Level::NEWEST);
        Identity { role, name, path: None, read_only: false, root_squash: false, host: None, level }
    }

    pub fn node(&self) -> Node {
        let mut hasher = DefaultHasher::new();
        (&self.name, self.host).hash(&mut hasher);
        Node(hasher.finish())
    }

    pub fn is_limited(&self) -> bool {
        self.needs_tokens() || self.read_only
    }

    /// Whether there are files that it cannot open, so that it has to prove which it could.
    pub fn needs_tokens(&self) -> bool {
        self.path.is_some() || self.root_squash
    }
}

/// The most that any user of a credential that squashes root may do with an inode. A client says which user asks, so
/// it is held back only from what is root's.
pub fn rights_under_squash(core: &Core) -> u16 {
    let all = READ | WRITE | EXECUTE;
    if core.uid != 0 {
        return all;
    }
    let is_not_roots = |who| match who {
        Who::OwningGroup => core.gid != 0,
        Who::User(id) | Who::Group(id) => id != 0,
        _ => false,
    };
    let before_mask = match core.acl_in_force() {
        Some(list) => list.rights_of_any(is_not_roots),
        None if is_not_roots(Who::OwningGroup) => all,
        None => 0,
    };
    (core.mode | before_mask & core.mode >> 3) & all
}

/// Whether only root may search this directory.
pub fn is_closed_under_squash(core: &Core) -> bool {
    rights_under_squash(core) & EXECUTE == 0
}

/// Whether nobody is kept from searching this directory, so that a path through it needs no check.
pub fn is_searchable_by_all(core: &Core) -> bool {
    core.mode & 0o111 == 0o111 && Caller::anybody().may(EXECUTE, core).is_ok()
}

/// The user on whose behalf a client asks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Caller {
    pub uid: u32,
    pub gid: u32,
    pub groups: SmallVec<[u32; 4]>,
    /// The rights that a new inode is made without, unless its directory has a default list.
    pub umask: u16,
    /// For the file that the request is about. The client's state machine fills this in.
    pub token: Option<OpenToken>,
    /// The process group that asks, if the client serves programs that know only system calls. It is never sent.
    #[serde(skip)]
    pub process_group: Option<u32>,
    /// For a write or an `fsync`, which of the processes that may share the descriptor asks. It is never sent.
    #[serde(skip)]
    pub process: Option<u32>,
    /// It is never sent.
    #[serde(skip)]
    pub thread: crate::load::Thread,
    /// Its change has lost a race, and comes again without its condition. In place of that, the rank must learn that the caller is
    /// still alive, and let no later change go first. It is sent in the request's [terms](crate::session::Terms).
    #[serde(skip)]
    pub must_confirm: bool,
}

/// One user's processes in one process group. A file's failed commit is reported once to each job that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Job {
    pub uid: u32,
    pub process_group: u32,
}

impl Caller {
    pub fn job(&self) -> Option<Job> {
        Some(Job { uid: self.uid, process_group: self.process_group? })
    }

    /// Whether its changes and syncs come after all of its client's earlier changes, at whatever rank. A program that knows
    /// only system calls cannot see which of those are safe yet.
    pub fn is_ordered(&self) -> bool {
        self.process_group.is_some()
    }

    pub fn root() -> Caller {
        Caller::default()
    }

    /// A user whose supplementary groups are not known. It may do only what it could with any of them, or none.
    pub fn with_unknown_groups(uid: u32, gid: u32) -> Caller {
        Caller { uid, gid, groups: [UNKNOWN_GROUPS][..].into(), ..Caller::default() }
    }

    /// A user of whom nothing is known. It may do only what everybody may, apart from the owner.
    pub fn anybody() -> Caller {
        Caller::with_unknown_groups(NO_ID, NO_ID)
    }

    pub fn has_unknown_groups(&self) -> bool {
        self.groups.first() == Some(&UNKNOWN_GROUPS)
    }

    pub fn is_root(&self) -> bool {
        self.uid == 0
    }

    /// In a sticky directory, only its owner and the child's may remove a child.
    pub fn check_sticky(&self, dir: &Core, child: &Core) -> Result<(), Errno> {
        let allowed = dir.mode & STICKY == 0 || self.uid == dir.uid || self.owns(child);
        if allowed { Ok(()) } else { Err(Errno::NotPermitted) }
    }

    /// Whom a credential that squashes root makes of this caller.
    pub fn squashed(&self) -> Caller {
        let squash = |id: &u32| if *id == 0 { NOBODY } else { *id };
        Caller {
            uid: squash(&self.uid),
            gid: squash(&self.gid),
            groups: self.split_groups().0.iter().map(squash).chain(self.squashed_powers()).collect(),
            ..self.clone()
        }
    }

    /// A user other than root who has these rights to the inode, if there is any.
    pub fn other_than_root_who_may(wanted: u16, core: &Core) -> Option<Caller> {
        let user = |uid, gid| Caller { uid, gid, ..Caller::default() };
        let all = std::slice::from_ref(&(0..NO_ID));
        let named = core.acl_in_force().into_iter().flat_map(|list| list.entries()).filter_map(
            |&(who, _)| match who {
                Who::User(uid) => Some(user(uid, NOBODY)),
                Who::Group(gid) => Some(user(NOBODY, gid)),
                _ => None,
            },
        );
        [
            user(core.uid, core.gid).with_powers(OVER_FILES, all, all),
            user(NOBODY, core.gid),
            user(NOBODY, NOBODY),
        ]
        .into_iter()
        .chain(named)
        .map(|caller| caller.squashed())
        .find(|caller| caller.may(wanted, core).is_ok())
    }

    pub fn in_group(&self, gid: u32) -> bool {
        self.gid == gid || self.split_groups().0.contains(&gid)
    }

    /// Whether it may give a file of this one's group the set-group-id bit, or leave it that.
    pub fn may_set_gid(&self, core: &Core) -> bool {
        self.in_group(core.gid) || self.has_power(FSETID, core)
    }

    pub fn owns(&self, core: &Core) -> bool {
        self.uid == core.uid || self.has_power(FOWNER, core)
    }

    /// Checks for every bit of `wanted`: [`READ`], [`WRITE`] and [`EXECUTE`].
    pub fn may(&self, wanted: u16, core: &Core) -> Result<(), Errno> {
        if self.has_rights(wanted, core) || self.overrides(wanted, core) {
            Ok(())
        } else {
            Err(Errno::Denied)
        }
    }

    /// The same by the mode and the list alone, even for root.
    pub fn has_rights(&self, wanted: u16, core: &Core) -> bool {
        let allowed = if self.uid == core.uid {
            core.mode >> 6
        } else if let Some(list) = core.acl_in_force() {
            if list.grants(self, wanted, core) { wanted } else { 0 }
        } else if self.in_group(core.gid) {
            core.mode >> 3
        } else if self.has_unknown_groups() {
            core.mode & core.mode >> 3
        } else {
            core.mode
        };
        allowed & wanted == wanted
    }

    fn overrides(&self, wanted: u16, core: &Core) -> bool {
        let is_directory = core.kind == Kind::Directory;
        let runnable = is_directory || core.mode & 0o111 != 0;
        let grants = |power, rights: u16| rights & wanted == wanted && self.has_power(power, core);
        grants(DAC_OVERRIDE, READ | WRITE | u16::from(runnable))
            || grants(DAC_READ_SEARCH, READ | u16::from(is_directory))
    }
}
