//! Setting and removing extended attributes.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankfs_proto::{
    Caller, Core, Errno, Ino, Kind, Name,
    access::{READ, WRITE},
    acl::Which,
    attr::STICKY,
    ops::{MAX_XATTR_BYTES, Outcome, XattrMode},
};

use super::acl::set_acl;
use crate::{
    rows::{self, Key},
    stop::{Step, require},
    view::{Node, View},
};

const CAPABILITIES: &[u8] = b"security.capability";

pub type Xattrs = BTreeMap<Name, Bytes>;

pub fn set_xattr(
    view: &mut View,
    caller: &Caller,
    ino: Ino,
    name: &Name,
    value: Option<&Bytes>,
    mode: XattrMode,
) -> Step<Outcome> {
    if let Some(which) = Which::named(name) {
        return set_acl(view, caller, ino, which, value);
    }
    let mut node = view.home(ino)?;
    view.unmark(&mut node)?;
    check_namespace(caller, node.core(), name, WRITE)?;
    let mut xattrs: Xattrs = view.get(node.rank, Key::Xattrs(ino))?.unwrap_or_default();
    let existed = match value {
        Some(value) => xattrs.insert(name.clone(), value.clone()).is_some(),
        None => xattrs.remove(name).is_some(),
    };
    require(!existed || mode != XattrMode::Create, Errno::Exists)?;
    require(existed || (value.is_some() && mode != XattrMode::Replace), Errno::NoAttribute)?;
    let bytes: usize = xattrs.iter().map(|(name, value)| name.len() + value.len()).sum();
    require(bytes <= MAX_XATTR_BYTES, Errno::NoSpace)?;

    let has_xattrs = !xattrs.is_empty();
    view.write(node.rank, Key::Xattrs(ino), has_xattrs.then(|| rows::encode(&xattrs)))?;
    if node.core().has_xattrs != has_xattrs {
        node.inode.core.has_xattrs = has_xattrs;
        view.save(&node)?;
    }
    view.count_links(&node, 0)?;
    Ok(Outcome::Done)
}

/// Says whether the file had any. The caller saves it.
pub fn drop_capabilities(view: &mut View, file: &mut Node) -> Step<bool> {
    let stored = if file.core().has_xattrs { view.get(file.rank, Key::Xattrs(file.ino))? } else { None };
    let mut xattrs: Xattrs = stored.unwrap_or_default();
    if xattrs.remove(&Name::new(CAPABILITIES)).is_none() {
        return Ok(false);
    }
    file.inode.core.has_xattrs = !xattrs.is_empty();
    view.write(file.rank, Key::Xattrs(file.ino), (!xattrs.is_empty()).then(|| rows::encode(&xattrs)))?;
    Ok(true)
}

/// Linux's rules for who may [`READ`] or [`WRITE`] each family of attributes.
pub fn check_namespace(caller: &Caller, core: &Core, name: &Name, wanted: u16) -> Step<()> {
    require(!name.is_empty(), Errno::Range)?;
    require(!name.contains(&0), Errno::Invalid)?;
    let refusal = if wanted == READ { Errno::NoAttribute } else { Errno::NotPermitted };
    if name.starts_with(b"user.") {
        require(matches!(core.kind, Kind::File | Kind::Directory), refusal)?;
        let sticky = core.kind == Kind::Directory && core.mode & STICKY != 0;
        require(wanted == READ || !sticky || caller.owns(core), refusal)?;
        Ok(caller.may(wanted, core)?)
    } else if name.starts_with(b"trusted.") {
        require(caller.is_root(), refusal)
    } else if name.starts_with(b"security.") {
        require(wanted == READ || caller.is_root(), refusal)
    } else {
        Err(if wanted == READ { refusal } else { Errno::Unsupported }.into())
    }
}
