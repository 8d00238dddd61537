//! Remembering which directory of the source each copy was made for, and when.
//!
//! A name does not say: between two runs, users can rename directories on either side. A run that went by names alone would
//! give one user's directory the owner and mode of another's.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rankfs_client::Client;
use rankfs_namespace::rows::ORIGIN_XATTR;
use rankfs_proto::{
    Attr, Caller, Core, Errno, Handle, Name, Timestamp, acl::Which, attr::STICKY, ops::XattrMode,
};
use serde::{Deserialize, Serialize};

use super::{
    Options,
    source::{Birth, Original},
};

/// It is stored, so its fields must stay as they are.
#[derive(Serialize, Deserialize)]
struct Origin {
    original: Birth,
    /// By the cluster's clock. Nothing was imported into the copy before.
    since: Timestamp,
}

/// Comes before a directory is changed at all. It fails if that could let anybody in on what is not the original's.
pub async fn adopt(client: &Client, options: &Options, original: &Original, copy: &Attr) -> Result<()> {
    let is_empty = copy.counts.entries == 0;
    if !is_empty && !may_let_more_in(original, &copy.core) {
        return Ok(());
    }
    if copy.core.has_xattrs && is_copy_of(client, original, copy).await? {
        return Ok(());
    }
    ensure!(
        is_empty || options.overwrite,
        "another directory has its name, and would be opened to more users: move that away, give it the owner, \
             mode and access list by hand, or use --overwrite"
    );
    let origin = Origin { original: original.birth(), since: copy.counts.ctime };
    let (root, value) = (&Caller::root(), Some(postcard::to_stdvec(&origin)?.into()));
    let noted = client.setxattr(root, copy.handle, ORIGIN_XATTR, value, XattrMode::Any).await;
    noted.map(drop).context("cannot note its origin")
}

/// For a directory that a listing makes with less than its source's mode, so that a later run may give it the rest.
pub fn note_for_listed(number: u64, since: Timestamp) -> Result<Bytes> {
    Ok(postcard::to_stdvec(&Origin { original: Birth::listed(number), since })?.into())
}

pub async fn is_copy_of(client: &Client, original: &Original, copy: &Attr) -> Result<bool> {
    let Ok(origin) = postcard::from_bytes::<Origin>(&note_of(client, copy.handle).await?) else {
        return Ok(false);
    };
    // A listing's note may only give back what that took away.
    let but_for_the_group = |core: &Core| (core.uid, core.gid, core.mode & !0o070);
    let is_as_listed = but_for_the_group(&original.core) == but_for_the_group(&copy.core);
    Ok(origin.original == original.birth()
        || (is_as_listed && origin.original == original.birth().as_listed()))
}

/// Empty if no import has made one.
pub async fn note_of(client: &Client, copy: Handle) -> Result<Bytes> {
    match client.getxattr(&Caller::root(), copy, ORIGIN_XATTR).await {
        Err(error) if error.errno() == Errno::NoAttribute => Ok(Bytes::new()),
        value => Ok(value?),
    }
}

/// Whether somebody might gain a right if what was `found` got the original's owner, mode and access list.
pub fn may_let_more_in(original: &Original, found: &Core) -> bool {
    let (wanted, list) = (&original.core, original.xattrs.get(&Name::new(Which::Access.name())));
    (wanted.uid, wanted.gid) != (found.uid, found.gid)
        || wanted.mode & !found.mode & 0o777 != 0
        || found.mode & !wanted.mode & STICKY != 0
        || list != found.acl_attribute(Which::Access).ok().as_ref()
}
