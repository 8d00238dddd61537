//! The Ceph users as whom clients reach file contents.

use serde_json::json;

use crate::{
    Login, SetupError,
    rados::{Cluster, create_only},
};

/// May read all of the data pool, which is encrypted, and add objects to one part of it or to none.
pub struct DataUser {
    /// Without `client.`.
    pub name: String,
    pub pool: String,
    /// What the names of the objects that it may make begin with. It cannot change or delete them.
    pub writes: Option<String>,
}

impl DataUser {
    /// Makes it unless it exists, and returns its keyring. It fails if one of this name may do anything else.
    pub fn create(&self, admin: &Login) -> Result<String, SetupError> {
        let caps = ["mon", "allow r", "osd", &self.osd_caps()];
        run(admin, json!({"prefix": "auth get-or-create", "entity": self.entity(), "caps": caps}))
    }

    /// Fails if there is no such user.
    pub fn remove(&self, admin: &Login) -> Result<(), SetupError> {
        run(admin, json!({"prefix": "auth get", "entity": self.entity()}))?;
        run(admin, json!({"prefix": "auth rm", "entity": self.entity()})).map(drop)
    }

    /// What an administrator would type in place of [`DataUser::create`].
    pub fn command(&self) -> String {
        format!("ceph auth get-or-create {} mon 'allow r' osd '{}'", self.entity(), self.osd_caps())
    }

    fn entity(&self) -> String {
        format!("client.{}", self.name)
    }

    fn osd_caps(&self) -> String {
        let pool = &self.pool;
        match &self.writes {
            Some(prefix) => format!(
                "allow r pool={pool}, allow {} pool={pool} object_prefix {prefix}",
                create_only::right()
            ),
            None => format!("allow r pool={pool}"),
        }
    }
}

fn run(admin: &Login, command: serde_json::Value) -> Result<String, SetupError> {
    Cluster::connect(admin)?.command(&command).map_err(|error| SetupError::Wrong(error.to_string()))
}
