//! What a rank lets a client carry for it, and later believes because of a message authentication code (MAC).
//!
//! One key serves the whole cluster. The monitors keep it in the store, beside the rank map, and give it only
//! to servers. So what one holder has signed is good at every other rank, and after any takeover.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    Core, Ino, Timestamp,
    access::{READ, WRITE, rights_under_squash},
    ops::Outcome,
    session::{Request, SessionToken},
    snapshot::SnapshotId,
};

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterKey(pub [u8; 32]);

/// The first half of a keyed BLAKE3 hash. Each word is compared whole, so timing does not help to guess one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag(
    #[serde(with = "postcard::fixint::le")] pub u64,
    #[serde(with = "postcard::fixint::le")] pub u64,
);

/// What a credential may do with a file's contents. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Access {
    /// Nothing, but the file counts as inside the credential's path.
    Attributes,
    /// Also to lock the file. Whoever writes or runs it needs its extents, and so is let in only if it may read.
    Read,
    Write,
}

impl Access {
    /// The most that any user of a credential could open the file for. `core` is None for a file on another rank.
    pub fn to(core: Option<&Core>, root_squash: bool) -> Access {
        let bits = match core {
            _ if !root_squash => return Access::Write,
            None => return Access::Attributes,
            Some(core) => rights_under_squash(core),
        };
        match bits {
            _ if bits & READ == 0 => Access::Attributes,
            _ if bits & WRITE == 0 => Access::Read,
            _ => Access::Write,
        }
    }
}

/// Proof that a credential could once open a file. Like a descriptor, it outlasts the file's names, its place
/// and its mode. It ends when the credential is revoked, since no other can use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenToken {
    pub file: Ino,
    pub access: Access,
    pub tag: Tag,
}

/// Comes with an early reply. A successor takes a replay for one only if it shows this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The time that the change stamped on files.
    pub time: Timestamp,
    pub tag: Tag,
}

/// Comes first in all that is signed, so that no tag can be used for another purpose.
#[derive(Serialize)]
enum Purpose {
    Open,
    Receipt,
    Client,
    Hashing,
    Snapshot,
    Eviction,
}

impl ClusterKey {
    pub fn open_token(&self, credential: &str, file: Ino, access: Access) -> OpenToken {
        OpenToken { file, access, tag: self.sign(Purpose::Open, (credential, file, access)) }
    }

    pub fn has_signed(&self, credential: &str, token: &OpenToken) -> bool {
        *token == self.open_token(credential, token.file, token.access)
    }

    /// For open tokens. What a credential could open in a snapshot says nothing of what it can now, or in another.
    pub fn within(&self, snapshot: Option<SnapshotId>) -> ClusterKey {
        let Some(snapshot) = snapshot else { return *self };
        let purpose = postcard::to_stdvec(&(Purpose::Snapshot, snapshot)).expect("a message always encodes");
        ClusterKey(*blake3::keyed_hash(&self.0, &purpose).as_bytes())
    }

    /// A replay repeats the request's id, caller and change. The rest of it may differ.
    pub fn receipt(
        &self,
        session: SessionToken,
        request: &Request,
        outcome: &Outcome,
        time: Timestamp,
    ) -> Receipt {
        let signed = (session, request.id, &request.caller, &request.change, outcome, time);
        Receipt { time, tag: self.sign(Purpose::Receipt, signed) }
    }

    /// The id that owns a client's file locks, and that administrators know it by. Ids are public, and only
    /// the holder of the same credential and secret can have the same one.
    pub fn client_id(&self, credential: &str, secret: u64) -> u64 {
        self.sign(Purpose::Client, (credential, secret)).0
    }

    /// Of the session that stands in for an evicted client at a rank that it has not used. No client can guess it.
    pub fn stand_in_token(&self, client: u64) -> SessionToken {
        SessionToken(self.sign(Purpose::Eviction, client).0.into())
    }

    /// For hash tables whose keys a client chooses.
    pub fn hash_seed(&self) -> u64 {
        self.sign(Purpose::Hashing, ()).0
    }

    fn sign(&self, purpose: Purpose, what: impl Serialize) -> Tag {
        // Nearly all fit on the stack, which nearly halves the cost of a receipt.
        let (signed, mut buffer) = ((purpose, what), [0; 256]);
        let hash = match postcard::to_slice(&signed, &mut buffer) {
            Ok(bytes) => blake3::keyed_hash(&self.0, bytes),
            Err(_) => {
                blake3::keyed_hash(&self.0, &postcard::to_stdvec(&signed).expect("a message always encodes"))
            }
        };
        let (words, _) = hash.as_bytes().as_chunks();
        Tag(u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]))
    }
}

impl fmt::Debug for ClusterKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ClusterKey(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind;

    #[test]
    fn a_squashed_credential_gets_of_roots_files_what_any_other_user_would() {
        for (uid, gid, mode, access) in [
            (7, 0, 0o000, Access::Write),
            (0, 0, 0o770, Access::Attributes),
            (0, 0, 0o773, Access::Attributes),
            (0, 0, 0o775, Access::Read),
            (0, 5, 0o640, Access::Read),
            (0, 5, 0o660, Access::Write),
            (0, 5, 0o606, Access::Write),
        ] {
            let core = Core { uid, gid, ..Core::new(Kind::File, mode) };
            assert_eq!(Access::to(Some(&core), true), access, "{core:?}");
            assert_eq!(Access::to(Some(&core), false), Access::Write);
        }
    }
}
