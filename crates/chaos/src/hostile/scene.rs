//! The tree that is attacked.
//!
//! ```text
//! /labs/a        the attacker's path, with a directory on each rank
//! /labs/b        the neighbour's path, with a directory on each rank for each kind of bystander
//! /labs/a0, a1…  one on each rank, which nobody changes
//! ```

use anyhow::Result;
use rankfs_admin::subtree::pin;
use rankfs_client::{Client, Options, Paths};
use rankfs_hostile::{OUTSIDER, Targets};
use rankfs_net::Authority;
use rankfs_proto::{
    Attr, Caller, Handle, Identity, RankId, Role,
    control::Action,
    lock::{FileLock, LockFamily, LockMode},
    ops::{SetAttr, XattrMode},
};
use rankfs_testbed::LocalCluster;

pub const ATTACKER: &str = "attacker";
/// The credentials of the bystanders: one that is confined too, and the usual one.
pub const BYSTANDERS: [&str; 2] = ["neighbour", "client"];

pub struct Scene {
    pub admin: Paths,
    pub targets: Targets,
    /// For each of [`BYSTANDERS`], by rank.
    pub workplaces: [Vec<Handle>; 2],
    still: Vec<Handle>,
}

impl Scene {
    pub async fn set(cluster: &LocalCluster, ranks: RankId) -> Result<Scene> {
        for (name, path) in [(ATTACKER, "/labs/a"), (BYSTANDERS[0], "/labs/b")] {
            let identity =
                Identity { path: Some(path.to_owned()), ..Identity::unrestricted(Role::Client, name) };
            Authority::open(cluster.dir())?.issue(&identity)?;
        }
        // A migration may make anyone wait, and casts shadows of the directories that the attacker may cache.
        cluster.admin().act(Action::Balancer { on: false }).await?;
        let options = Options { credential: "admin".to_owned(), cache_entries: 0, ..Options::default() };
        let admin = Client::connect(cluster.dir(), options).await?.paths(Caller::root());
        let (targets, workplaces, still) = Default::default();
        let mut scene = Scene { admin, targets, workplaces, still };
        scene.targets.homes.push(scene.admin.mkdir_all("/labs/a", 0o777).await?);
        scene.targets.above = vec![Handle::ROOT, scene.admin.stat("/labs").await?.handle];
        for rank in 0..ranks {
            scene.furnish(rank).await?;
        }
        scene.still.push(scene.admin.stat("/labs/b").await?.handle);
        scene.targets.outside = scene.workplaces.iter().flatten().chain(&scene.still).copied().collect();
        let set = SetAttr { uid: Some(OUTSIDER), ..SetAttr::default() };
        for &node in &scene.targets.outside {
            scene.admin.client().setattr(&Caller::root(), node, set).await?;
        }
        Ok(scene)
    }

    async fn furnish(&mut self, rank: RankId) -> Result<()> {
        let admin = &self.admin;
        let pinned = async |path: String| {
            admin.mkdir_all(&path, 0o777).await?;
            pin(admin, &path, rank).await?;
            anyhow::Ok(admin.stat(&path).await?.handle)
        };
        self.targets.homes.push(pinned(format!("/labs/a/home{rank}")).await?);
        for (places, name) in self.workplaces.iter_mut().zip(BYSTANDERS) {
            places.push(pinned(format!("/labs/b/{name}{rank}")).await?);
        }
        let (dir, client, root) = (pinned(format!("/labs/a{rank}")).await?, admin.client(), admin.caller());
        let file = client.create(root, dir, b"f", 0o666).await?.outcome.handle;
        client.setxattr(root, file, b"user.a", Some("secret".into()), XattrMode::Any).await?;
        let below = client.mkdir(root, dir, b"d", 0o777).await?.outcome.handle;
        let link = client.symlink(root, dir, b"n0", b"secret").await?.outcome.handle;
        self.still.extend([dir, file, below, link]);
        Ok(())
    }

    /// Any change to an inode shows in its ctime, its version or its locks.
    pub async fn snapshot(&self) -> Result<Vec<(Attr, Option<FileLock>)>> {
        let (client, root, mut seen) = (self.admin.client(), self.admin.caller(), Vec::new());
        for &node in self.still.iter().chain(&self.targets.above) {
            for family in [LockFamily::Flock, LockFamily::Fcntl] {
                let lock = FileLock {
                    family,
                    mode: LockMode::Exclusive,
                    owner: 0,
                    pid: 0,
                    first: 0,
                    last: u64::MAX,
                };
                seen.push((client.getattr(root, node).await?, client.test_lock(root, node, lock).await?));
            }
        }
        Ok(seen)
    }
}
