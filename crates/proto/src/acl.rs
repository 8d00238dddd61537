//! POSIX access control lists, as Linux has them.
//!
//! They are part of an inode's [`Core`], beside its mode and owner. So whoever judges a caller by a `Core`, be that in
//! a rank, a shadow, a snapshot or a client's cache, has the list that goes with that mode.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::{
    Caller, Core, Errno, Kind, Name,
    access::{EXECUTE, NO_ID, READ, WRITE},
};

/// The extended attributes under which the lists are set and read.
pub const ACCESS: &[u8] = b"system.posix_acl_access";
pub const DEFAULT: &[u8] = b"system.posix_acl_default";

/// The kernel passes a list to and from a FUSE mount in one page of 4 KiB. ext4 holds slightly fewer.
pub const MAX_ENTRIES: usize = (4096 - VERSION.len()) / ENTRY_BYTES;

/// An attribute's value is this, and then for each entry a tag, rights and an id, of 2, 2 and 4 bytes.
const VERSION: [u8; 4] = 2u32.to_le_bytes();
const ENTRY_BYTES: usize = 8;

const ALL: u16 = READ | WRITE | EXECUTE;
const PERMISSION_BITS: u16 = 0o777;

/// One of an inode's two lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Which {
    /// Says who may use the inode.
    Access,
    /// What is made in a directory inherits it.
    Default,
}

impl Which {
    pub const BOTH: [Which; 2] = [Which::Access, Which::Default];

    pub fn name(self) -> &'static [u8] {
        match self {
            Which::Access => ACCESS,
            Which::Default => DEFAULT,
        }
    }

    pub fn named(name: &[u8]) -> Option<Which> {
        Which::BOTH.into_iter().find(|which| which.name() == name)
    }
}

/// Whom an entry is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Who {
    Owner,
    User(u32),
    OwningGroup,
    Group(u32),
    /// The most that any entry grants, other than the owner's and the last.
    Mask,
    Others,
}

impl Who {
    /// Linux's tag, which rises through a list, and the id that goes with it.
    fn encode(self) -> (u16, u32) {
        match self {
            Who::Owner => (0x01, NO_ID),
            Who::User(uid) => (0x02, uid),
            Who::OwningGroup => (0x04, NO_ID),
            Who::Group(gid) => (0x08, gid),
            Who::Mask => (0x10, NO_ID),
            Who::Others => (0x20, NO_ID),
        }
    }

    fn decode(tag: u16, id: u32) -> Option<Who> {
        let all = [Who::Owner, Who::User(id), Who::OwningGroup, Who::Group(id), Who::Mask, Who::Others];
        all.into_iter().find(|who| who.encode().0 == tag && !(who.is_named() && id == NO_ID))
    }

    fn is_named(self) -> bool {
        matches!(self, Who::User(_) | Who::Group(_))
    }
}

/// A list that Linux would take. Its entries stay in the order in which they were given.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acl(Vec<(Who, u16)>);

impl Acl {
    /// Each entry has its rights as [`READ`], [`WRITE`] and [`EXECUTE`].
    pub fn new(entries: Vec<(Who, u16)>) -> Result<Acl, Errno> {
        if entries.len() > MAX_ENTRIES {
            return Err(Errno::TooBig);
        }
        let count = |wanted| entries.iter().filter(|(who, _)| *who == wanted).count();
        let names_anybody = entries.iter().any(|(who, _)| who.is_named());
        let is_valid = entries.is_sorted_by_key(|(who, _)| who.encode().0)
            && entries.iter().all(|(_, rights)| rights & !ALL == 0)
            && [Who::Owner, Who::OwningGroup, Who::Others].map(count) == [1; 3]
            && (usize::from(names_anybody)..=1).contains(&count(Who::Mask));
        if is_valid { Ok(Acl(entries)) } else { Err(Errno::Invalid) }
    }

    /// From an attribute's value. One with no entries stands for no list.
    pub fn decode(value: &[u8]) -> Result<Option<Acl>, Errno> {
        if value.is_empty() {
            return Ok(None);
        }
        let (version, entries) = value.split_first_chunk().ok_or(Errno::Invalid)?;
        if *version != VERSION {
            return Err(Errno::Unsupported);
        }
        let (entries, []) = entries.as_chunks::<ENTRY_BYTES>() else { return Err(Errno::Invalid) };
        let entry = |&[t0, t1, r0, r1, id @ ..]: &[u8; ENTRY_BYTES]| {
            let who = Who::decode(u16::from_le_bytes([t0, t1]), u32::from_le_bytes(id));
            Ok((who.ok_or(Errno::Invalid)?, u16::from_le_bytes([r0, r1])))
        };
        let entries: Vec<_> = entries.iter().map(entry).collect::<Result<_, Errno>>()?;
        (!entries.is_empty()).then(|| Acl::new(entries)).transpose()
    }

    pub fn encode(&self) -> Bytes {
        let mut value = VERSION.to_vec();
        for &(who, rights) in &self.0 {
            let (tag, id) = who.encode();
            value.put_u16_le(tag);
            value.put_u16_le(rights);
            value.put_u32_le(id);
        }
        value.into()
    }

    pub fn entries(&self) -> &[(Who, u16)] {
        &self.0
    }

    /// Whether it says more than a mode can.
    fn is_extended(&self) -> bool {
        self.0.len() > 3
    }

    /// Where a mode shows an entry's rights, if it does. The group's bits show the mask if there is one.
    fn shift_in_mode(&self, who: Who) -> Option<u16> {
        match who {
            Who::Owner => Some(6),
            Who::Mask => Some(3),
            Who::OwningGroup if !self.is_extended() => Some(3),
            Who::Others => Some(0),
            _ => None,
        }
    }

    fn mode(&self) -> u16 {
        self.0.iter().filter_map(|&(who, rights)| Some(rights << self.shift_in_mode(who)?)).sum()
    }

    fn with_mode(&self, mode: u16) -> Acl {
        let rights = |who, old| self.shift_in_mode(who).map_or(old, |shift| mode >> shift & ALL);
        Acl(self.0.iter().map(|&(who, old)| (who, rights(who, old))).collect())
    }

    /// Judges a caller who is neither root nor the owner. Rights do not add up: one entry must have all that is wanted.
    pub(crate) fn grants(&self, caller: &Caller, wanted: u16, core: &Core) -> bool {
        let enough = |rights: u16| rights & wanted == wanted;
        let mask = core.mode >> 3;
        if let Some((_, rights)) = self.0.iter().find(|(who, _)| *who == Who::User(caller.uid)) {
            return enough(rights & mask);
        }
        let shuts_a_user_out =
            |&(who, rights): &(Who, u16)| matches!(who, Who::User(_)) && !enough(rights & mask);
        if caller.uid == NO_ID && self.0.iter().any(shuts_a_user_out) {
            return false;
        }
        let groups = self.0.iter().filter_map(|&(who, rights)| match who {
            Who::OwningGroup => Some((core.gid, enough(rights & mask))),
            Who::Group(gid) => Some((gid, enough(rights & mask))),
            _ => None,
        });
        let own = groups.clone().filter(|&(gid, _)| caller.in_group(gid));
        // Groups that are not known can only add to those that are, but any of them would take the place of `Others`.
        own.map(|(_, grants)| grants).reduce(|one, other| one || other).unwrap_or_else(|| {
            enough(core.mode) && (!caller.has_unknown_groups() || groups.clone().all(|(_, grants)| grants))
        })
    }

    /// All the rights that the entries for which `counts` holds grant between them, before the mask.
    pub(crate) fn rights_of_any(&self, counts: impl Fn(Who) -> bool) -> u16 {
        self.0.iter().filter(|(who, _)| counts(*who)).fold(0, |sum, (_, rights)| sum | rights)
    }
}

/// An inode's lists. Few inodes have any, so without them this is one empty pointer.
///
/// The rights of the access list's owner, mask and others are those of the inode's mode, whatever is kept here. So a
/// chmod cannot leave the two out of step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acls(Option<Arc<[Option<Acl>; 2]>>);

impl Acls {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The extended attributes that stand for them.
    pub fn names(&self) -> impl Iterator<Item = Name> {
        Which::BOTH
            .into_iter()
            .filter(|&which| self.get(which).is_some())
            .map(|which| Name::new(which.name()))
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        let entries = Which::BOTH.into_iter().filter_map(|which| self.get(which)).map(Acl::entries);
        self.0.as_deref().map_or(0, size_of_val) + entries.map(size_of_val).sum::<usize>()
    }

    fn get(&self, which: Which) -> Option<&Acl> {
        self.0.as_ref()?[which as usize].as_ref()
    }

    fn set(&mut self, which: Which, list: Option<Acl>) {
        let mut lists = self.0.take().map(Arc::unwrap_or_clone).unwrap_or_default();
        lists[which as usize] = list;
        self.0 = lists.iter().any(Option::is_some).then(|| Arc::new(lists));
    }
}

impl Core {
    /// The list as `getfacl` shows it.
    pub fn acl(&self, which: Which) -> Option<Acl> {
        let list = self.acls.get(which)?;
        Some(if which == Which::Access { list.with_mode(self.mode) } else { list.clone() })
    }

    /// The same, as `getxattr` gives it.
    pub fn acl_attribute(&self, which: Which) -> Result<Bytes, Errno> {
        match self.acl(which) {
            Some(list) => Ok(list.encode()),
            None if self.kind == Kind::Symlink => Err(Errno::Unsupported),
            None => Err(Errno::NoAttribute),
        }
    }

    /// The access list, if callers are judged by it. Linux goes by the mode alone while the mask is empty, so that those
    /// whom the list names then count as others.
    pub fn acl_in_force(&self) -> Option<&Acl> {
        self.acls.get(Which::Access).filter(|_| self.mode >> 3 & ALL != 0)
    }

    /// All that the access list gives to the users and groups which it names.
    pub fn rights_of_the_named(&self) -> u16 {
        self.acl_in_force().map_or(0, |list| list.rights_of_any(Who::is_named) & self.mode >> 3)
    }

    /// An access list sets the mode too, and is not kept if the mode says it all. Its removal leaves the mode alone.
    pub fn set_acl(&mut self, which: Which, mut list: Option<Acl>) {
        if let (Which::Access, Some(access)) = (which, &list) {
            self.mode = self.mode & !PERMISSION_BITS | access.mode();
            list = list.filter(Acl::is_extended);
        }
        self.acls.set(which, list);
    }

    /// Narrows the mode that a new inode's maker has asked for: by the directory's default list, which the inode then
    /// inherits, or by the umask if there is none.
    pub fn inherit(&mut self, parent: &Core, umask: u16) {
        let Some(default) = parent.acls.get(Which::Default) else {
            self.mode &= !(umask & PERMISSION_BITS);
            return;
        };
        self.set_acl(Which::Access, Some(default.with_mode(default.mode() & self.mode)));
        if self.kind == Kind::Directory {
            self.set_acl(Which::Default, Some(default.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::{Who::*, *};
    use crate::access::{is_searchable_by_all, rights_under_squash};

    /// A directory of user 0 and group 10.
    fn with_list(entries: &[(Who, u16)]) -> Core {
        let mut core = Core { gid: 10, ..Core::new(Kind::Directory, 0) };
        core.set_acl(Which::Access, Some(Acl::new(entries.to_vec()).unwrap()));
        core
    }

    /// Every list of one shape, with no rights, one or two in each entry.
    fn many_lists() -> impl Iterator<Item = Core> {
        let shape = [Owner, User(1), OwningGroup, Group(0), Group(11), Mask, Others];
        let choices = shape.map(|who| [0, READ, EXECUTE, READ | EXECUTE].map(|rights| (who, rights)));
        choices.into_iter().multi_cartesian_product().map(|entries| with_list(&entries))
    }

    fn members_of_any(groups: &[u32], uid: u32) -> impl Iterator<Item = Caller> {
        let sets = groups.iter().copied().powerset();
        sets.map(move |groups| Caller { uid, gid: 99, groups: groups.into(), ..Caller::root() })
    }

    #[test]
    fn a_caller_with_unknown_groups_may_do_just_what_it_could_with_any() {
        for (core, gid) in
            many_lists().filter(|core| core.acl_in_force().is_some()).cartesian_product([10, 99])
        {
            let may = |caller: &Caller| caller.may(READ | EXECUTE, &core).is_ok();
            let may_with_any = members_of_any(&[0, 10, 11], 2).all(|caller| may(&Caller { gid, ..caller }));
            assert_eq!(may(&Caller::with_unknown_groups(2, gid)), may_with_any, "{core:?}");
        }
    }

    #[test]
    fn what_is_said_of_all_callers_is_true_of_each() {
        for core in many_lists() {
            let callers = |groups| members_of_any(groups, 1).chain(members_of_any(groups, 2));
            let all_search = callers(&[0, 10, 11]).all(|caller| caller.may(EXECUTE, &core).is_ok());
            assert_eq!(Caller::anybody().may(EXECUTE, &core).is_ok(), all_search, "{core:?}");
            assert_eq!(is_searchable_by_all(&core), all_search && core.mode & 0o100 != 0, "{core:?}");
            let any_reads = callers(&[10, 11]).any(|caller| caller.may(READ, &core).is_ok());
            assert_eq!(rights_under_squash(&core) & READ != 0, any_reads, "{core:?}");
        }
    }

    #[test]
    fn a_value_that_linux_would_refuse_is_refused() {
        let list =
            Acl::new(vec![(Owner, 6), (User(7), 4), (OwningGroup, 0), (Mask, 4), (Others, 0)]).unwrap();
        let value = list.encode().to_vec();
        assert_eq!(value[4..20], [1, 0, 6, 0, 255, 255, 255, 255, 2, 0, 4, 0, 7, 0, 0, 0]);
        assert_eq!([Acl::decode(&value), Acl::decode(&value[..4])], [Ok(Some(list)), Ok(None)]);
        let altered = |at: usize, bytes: &[u8]| [&value[..at], bytes, &value[at + bytes.len()..]].concat();
        assert_eq!(Acl::decode(&altered(0, &[1])), Err(Errno::Unsupported));
        let (cut, no_mask) = (value[..43].to_vec(), [&value[..28], &value[36..]].concat());
        let (two_owners, unknown_tag) = (altered(12, &[1]), altered(12, &[3]));
        let (out_of_order, unknown_right, nobody) =
            (altered(12, &[8]), altered(14, &[8]), altered(16, &[255; 4]));
        for bad in [cut, no_mask, two_owners, unknown_tag, out_of_order, unknown_right, nobody] {
            assert_eq!(Acl::decode(&bad), Err(Errno::Invalid), "{bad:?}");
        }
        let too_long = [&value[..12], &value[12..20].repeat(MAX_ENTRIES - 3), &value[20..]].concat();
        assert_eq!(Acl::decode(&too_long), Err(Errno::TooBig));
    }
}
