//! Extended attributes. A write takes a file's capabilities away, but only when it is committed, so whatever sets or
//! shows them commits first. So does the setting of an access list, whose mask decides whether a write takes set-group-id.

use bytes::Bytes;
use rankfs_proto::{Caller, Handle, Name, acl, ops::XattrMode};

use super::{Files, Result};

pub const CAPABILITIES: &[u8] = b"security.capability";

impl Files {
    pub async fn getxattr(&self, caller: &Caller, node: Handle, name: &[u8]) -> Result<Bytes> {
        let mut bytes = self.0.client.getxattr(caller, node, name).await?;
        if name == CAPABILITIES {
            self.commit(node.ino).await?;
            bytes = self.0.client.getxattr(caller, node, name).await?;
        }
        Ok(bytes)
    }

    pub async fn listxattrs(&self, caller: &Caller, node: Handle) -> Result<Vec<Name>> {
        let mut names = self.0.client.listxattrs(caller, node).await?;
        if names.iter().any(|name| **name == *CAPABILITIES) {
            self.commit(node.ino).await?;
            names = self.0.client.listxattrs(caller, node).await?;
        }
        Ok(names)
    }

    /// No value removes the attribute.
    pub async fn setxattr(
        &self,
        caller: &Caller,
        node: Handle,
        name: &[u8],
        value: Option<Bytes>,
        mode: XattrMode,
    ) -> Result<()> {
        if name.starts_with(b"security.") || name == acl::ACCESS {
            self.commit(node.ino).await?;
        }
        Ok(self.0.client.setxattr(caller, node, name, value, mode).await.map(drop)?)
    }
}
