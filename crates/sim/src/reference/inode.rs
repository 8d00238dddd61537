//! The changes to one inode: attributes, extended attributes and contents.

use rankfs_proto::{
    Caller, Errno, Kind,
    access::WRITE,
    acl::{Acl, Which},
    attr::STICKY,
    content::Data,
    ops::{Change, SetAttr, SetTime, Write, XattrMode},
};

use super::{Context, Node, Objections};

/// Seconds that no wall clock shows. A time in this range was set on purpose, and is checked exactly.
pub const EXPLICIT_TIMES: std::ops::Range<i64> = 1..1_000_000;

impl Node {
    pub(super) fn object_to(&self, objections: &mut Objections, context: &Context, change: &Change) {
        let caller = &context.caller;
        match change {
            Change::SetAttr { set, .. } => self.object_to_setattr(objections, caller, set),
            Change::SetXattr { name, .. } if Which::named(name).is_some() => {
                objections.raise(self.core.kind == Kind::Symlink, Errno::Unsupported);
                objections.raise(!caller.owns(&self.core), Errno::NotPermitted);
            }
            Change::SetXattr { name, value, mode, .. } => {
                let (core, exists) = (&self.core, self.xattrs.contains_key(name));
                objections.raise(!matches!(core.kind, Kind::File | Kind::Directory), Errno::NotPermitted);
                objections.raise(
                    self.is_dir() && core.mode & STICKY != 0 && !caller.owns(core),
                    Errno::NotPermitted,
                );
                objections.require(caller.may(WRITE, core));
                objections.raise(exists && *mode == XattrMode::Create, Errno::Exists);
                objections
                    .raise(!exists && (*mode == XattrMode::Replace || value.is_none()), Errno::NoAttribute);
            }
            Change::Write { write, .. } => {
                self.object_unless_file(objections);
                objections.raise(
                    write.if_version.is_some_and(|version| version != self.core.version),
                    Errno::Again,
                );
            }
            Change::Lock { lock, .. } => {
                let (surely, maybe) = self.locks.in_the_way(context, lock);
                objections.raise(surely, Errno::Again);
                objections.allow(maybe, Errno::Again);
            }
            _ => unreachable!("{change:?} involves a directory"),
        }
    }

    pub(super) fn object_unless_file(&self, objections: &mut Objections) {
        objections.allow(self.is_dir(), Errno::IsDirectory);
        objections.raise(self.core.kind != Kind::File, Errno::Invalid);
    }

    fn object_to_setattr(&self, objections: &mut Objections, caller: &Caller, set: &SetAttr) {
        let needs_owner = set.mode.is_some() || matches!(set.mtime, Some(SetTime::To(_)));
        objections.raise(needs_owner && !caller.owns(&self.core), Errno::NotPermitted);
        objections.raise(set.mode.is_some() && self.core.kind == Kind::Symlink, Errno::Unsupported);
        if let Some(uid) = set.uid {
            let unchanged = caller.owns(&self.core) && uid == self.core.uid;
            objections.raise(!caller.is_root() && !unchanged, Errno::NotPermitted);
        }
        if set.size.is_some() {
            self.object_unless_file(objections);
            objections.require(if set.opened { Ok(()) } else { caller.may(WRITE, &self.core) });
        }
    }

    pub(super) fn perform(&mut self, context: &Context, change: &Change) {
        match change {
            Change::SetAttr { set, .. } => self.setattr(set),
            Change::SetXattr { name, value, .. } if let Some(which) = Which::named(name) => {
                let list =
                    Acl::decode(value.as_deref().unwrap_or_default()).expect("workers set only valid lists");
                self.core.set_acl(which, list);
            }
            Change::SetXattr { name, value, .. } => {
                match value {
                    Some(value) => self.xattrs.insert(name.clone(), value.clone()),
                    None => self.xattrs.remove(name),
                };
                self.core.has_xattrs = !self.xattrs.is_empty();
            }
            Change::Write { write, .. } => self.write(write),
            Change::Lock { lock, .. } => self.locks.take(context, lock),
            _ => unreachable!("{change:?} involves a directory"),
        }
    }

    fn setattr(&mut self, set: &SetAttr) {
        self.core.mode = set.mode.unwrap_or(self.core.mode);
        self.core.uid = set.uid.unwrap_or(self.core.uid);
        if let Some(size) = set.size {
            self.extents = self.extents.iter().filter_map(|extent| extent.clip(0, size)).collect();
            (self.core.size, self.core.version, self.mtime) = (size, self.core.version + 1, None);
        }
        self.touch(set.mtime);
    }

    fn write(&mut self, write: &Write) {
        self.core.version += 1;
        self.core.size = self.core.size.max(write.min_size);
        for extent in &write.extents {
            if !matches!(extent.data, Data::Hole { .. }) {
                self.core.size = self.core.size.max(extent.end());
            }
            extent.clone().lay_over(&mut self.extents);
        }
        // The time of a write never takes a file's own backwards, and these are decades old.
        self.mtime = match write.mtime {
            Some(SetTime::To(time)) => self.mtime.map(|old| old.max(time.seconds)),
            _ => None,
        };
    }

    fn touch(&mut self, mtime: Option<SetTime>) {
        match mtime {
            Some(SetTime::To(time)) => self.mtime = Some(time.seconds),
            Some(SetTime::Now) => self.mtime = None,
            None => {}
        }
    }
}
