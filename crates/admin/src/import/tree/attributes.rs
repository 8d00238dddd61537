//! Giving an inode its original's owner, mode, extended attributes, access lists and times.
//!
//! That can take several changes, and the importer may be killed after any. So the first takes away all rights that the original
//! does not surely give, and only the last ones give any.

use anyhow::{Context, Result, bail};
use rankfs_client::Client;
use rankfs_namespace::maintenance::digest_of_settings;
use rankfs_proto::{
    Attr, Caller, Core, Errno, Handle, Kind, Name,
    acl::Which,
    ops::{SetAttr, SetTime, XattrMode},
};

use super::source::{Original, Xattrs};

const ACCESS_LIST: &[u8] = b"system.posix_acl_access";
/// Other families, such as `lustre.` and `btrfs.`, say how the source stores a file.
const COPIED: [&[u8]; 4] = [b"user.", b"trusted.", b"security.", b"system.posix_acl_"];

/// Which extended attributes an import looks after. It neither copies nor removes the others.
pub struct XattrFilter {
    pub left_out: Vec<Name>,
}

impl XattrFilter {
    fn takes(&self, name: &Name) -> bool {
        COPIED.iter().any(|family| name.starts_with(family)) && !self.left_out.contains(name)
    }

    pub fn wanted_of(&self, original: &Original) -> Result<Xattrs> {
        let mut names =
            original.xattrs.keys().filter(|name| !self.takes(name) && !self.left_out.contains(name));
        if let Some(name) = names.find(|name| name.starts_with(b"system.") && name.ends_with(b"acl")) {
            bail!(
                "its access list, {name}, is not a POSIX one; `--without-xattr {name}` goes by the mode alone"
            );
        }
        Ok(original.xattrs.clone().into_iter().filter(|(name, _)| self.takes(name)).collect())
    }

    pub async fn found_at(&self, client: &Client, node: Handle) -> Result<Xattrs> {
        let (root, mut xattrs) = (&Caller::root(), Xattrs::new());
        for name in client.listxattrs(root, node).await?.into_iter().filter(|name| self.takes(name)) {
            let value = client.getxattr(root, node, &name).await?;
            xattrs.insert(name, value);
        }
        Ok(xattrs)
    }
}

/// For the file's rank to compare, when it comes to replace that.
pub async fn settings_of(client: &Client, file: &Attr) -> Result<u64> {
    let (root, mut xattrs) = (&Caller::root(), Xattrs::new());
    let names = if file.core.has_xattrs { client.listxattrs(root, file.handle).await? } else { Vec::new() };
    for name in names.into_iter().filter(|name| Which::named(name).is_none()) {
        let value = client.getxattr(root, file.handle, &name).await?;
        xattrs.insert(name, value);
    }
    Ok(digest_of_settings(&file.core, file.counts.mtime, &xattrs))
}

/// A copy has been read whenever its original has, or what was `found` in its place, and a purge goes by that.
pub fn times_of(original: &Original, found: Option<&Attr>) -> SetAttr {
    let atime = found.map_or(original.atime(), |found| found.counts.atime.max(original.atime()));
    SetAttr {
        atime: Some(SetTime::To(atime)),
        mtime: Some(SetTime::To(original.mtime())),
        ..SetAttr::default()
    }
}

/// For a copy that needs no other time. That does not count as an update, since a read is no change.
pub async fn pass_on_read(client: &Client, original: &Original, found: &Attr) -> Result<()> {
    // The importer's own reading of a symlink moves that one's time.
    if found.counts.atime < original.atime() && found.core.kind != Kind::Symlink {
        let read = SetAttr { atime: Some(SetTime::To(original.atime())), ..SetAttr::default() };
        match client.setattr(&Caller::root(), found.handle, read).await {
            // It has been sealed, so no purge takes it.
            Err(error) if error.errno() == Errno::NotPermitted => {}
            set => _ = set.context("cannot set its time of access")?,
        }
    }
    Ok(())
}

/// Whether [`apply`] needs more than one change.
pub fn takes_steps((found, found_xattrs): (&Attr, &Xattrs), (core, xattrs): (&Core, &Xattrs)) -> bool {
    found_xattrs != xattrs || !((found.core.uid, found.core.gid) == (core.uid, core.gid) || xattrs.is_empty())
}

/// `times`, and a stamp among them, go with the last change. Returns the new attributes, if it has changed any.
pub async fn apply(
    client: &Client,
    (found, found_xattrs): (&Attr, &Xattrs),
    (core, xattrs): (&Core, &Xattrs),
    times: SetAttr,
) -> Result<Option<Attr>> {
    let (root, node) = (&Caller::root(), found.handle);
    let has_owner = (found.core.uid, found.core.gid) == (core.uid, core.gid);
    let mode = |mode| (core.kind != Kind::Symlink).then_some(mode);
    // A chown takes a file's capabilities, even if it changes nothing.
    let (uid, gid) = if has_owner { (None, None) } else { (Some(core.uid), Some(core.gid)) };
    let mut last = SetAttr { uid, gid, mode: mode(core.mode), ..times };
    if takes_steps((found, found_xattrs), (core, xattrs)) {
        let list = Name::new(ACCESS_LIST);
        let means_the_same = has_owner && found_xattrs.get(&list) == xattrs.get(&list);
        let meanwhile = if means_the_same { found.core.mode & core.mode } else { 0 };
        client.setattr(root, node, SetAttr { uid, gid, mode: mode(meanwhile), ..SetAttr::default() }).await?;
        (last.uid, last.gid) = (None, None);
        for name in found_xattrs.keys().filter(|name| !xattrs.contains_key(name)) {
            let removed = client.setxattr(root, node, name, None, XattrMode::Any).await;
            match removed {
                Err(error) if error.errno() == Errno::NoAttribute => {}
                removed => _ = removed.with_context(|| format!("cannot remove {name}"))?,
            }
        }
        // An access list sets the mode too, so it comes last.
        let others = xattrs.iter().filter(|(name, _)| **name != list);
        for (name, value) in others.chain(xattrs.get_key_value(&list)) {
            let set = client.setxattr(root, node, name, Some(value.clone()), XattrMode::Any).await;
            set.with_context(|| format!("cannot set {name}"))?;
        }
    } else if has_owner && mode(found.core.mode) == last.mode && times == SetAttr::default() {
        return Ok(None);
    }
    Ok(Some(client.setattr(root, node, last).await.context("cannot set its attributes")?.outcome))
}
