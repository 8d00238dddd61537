//! Writers whose every change shows if it is lost or repeated.
//!
//! In each round a writer creates a file, renames it and fails to make the same name again. In some it
//! unlinks an earlier file, or links the new one into a directory that all share. None of these gives the
//! same answer twice. Its own directory gets early replies, and the shared one safe replies.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use rankfs_client::{Error, Paths, Result};
use rankfs_proto::{Errno, Ino, ops::RenameMode};
use tokio::task::JoinHandle;

use super::{connect, eventually, within};

const WRITERS: usize = 4;

/// Every path that should exist, and its inode.
type Expected = BTreeMap<String, Ino>;

pub struct Load {
    cluster_dir: PathBuf,
    root: String,
    stop: Arc<AtomicBool>,
    may_be_full: Arc<AtomicBool>,
    writers: Vec<Writer>,
}

struct Writer {
    safe_rounds: Arc<AtomicU64>,
    task: JoinHandle<Result<Expected>>,
}

/// What finished load has left behind.
pub struct Remains {
    cluster_dir: PathBuf,
    root: String,
    expected: Expected,
}

impl Load {
    /// Works in `ROOT/shared`, and in `ROOT/w0`, `ROOT/w1` and so on.
    pub async fn start(cluster_dir: &Path, root: &str) -> Load {
        let (stop, may_be_full) = (Arc::<AtomicBool>::default(), Arc::<AtomicBool>::default());
        let mut writers = Vec::new();
        for index in 0..WRITERS {
            let (fs, safe_rounds) = (connect(cluster_dir).await, Arc::default());
            let flags = (stop.clone(), may_be_full.clone());
            let task = tokio::spawn(write(fs, root.to_owned(), index, flags, Arc::clone(&safe_rounds)));
            writers.push(Writer { safe_rounds, task });
        }
        let mut load =
            Load { cluster_dir: cluster_dir.to_owned(), root: root.to_owned(), stop, may_be_full, writers };
        load.progress().await;
        load
    }

    /// Waits until every writer has been told that changes which it began after this call are safe.
    pub async fn progress(&mut self) {
        self.advance(2).await;
    }

    /// Until every writer has got on after `fill_and_empty`, a new name may be refused for lack of room. It is then made
    /// again, which fails if the refusal had any effect.
    pub async fn through_a_full_store(&mut self, fill_and_empty: impl Future<Output = ()>) {
        self.may_be_full.store(true, Relaxed);
        fill_and_empty.await;
        self.progress().await;
        self.may_be_full.store(false, Relaxed);
        self.progress().await;
    }

    pub async fn advance(&mut self, safe_rounds: u64) {
        let goals: Vec<_> =
            self.writers.iter().map(|writer| writer.safe_rounds.load(Relaxed) + safe_rounds).collect();
        for (Writer { safe_rounds, task }, goal) in self.writers.iter_mut().zip(goals) {
            eventually("a writer gets on", async || safe_rounds.load(Relaxed) >= goal || task.is_finished())
                .await;
            assert!(!task.is_finished(), "a writer failed: {:?}", task.await.map(Result::err));
        }
    }

    /// Stops the writers, and checks that the namespace holds exactly what they were told.
    pub async fn finish(self) -> Remains {
        self.stop.store(true, Relaxed);
        let mut expected = Expected::new();
        for writer in self.writers {
            expected.extend(within("a writer stops", writer.task).await.unwrap().unwrap());
        }
        let remains = Remains { cluster_dir: self.cluster_dir, root: self.root, expected };
        remains.audit().await;
        remains
    }
}

async fn write(
    fs: Paths,
    root: String,
    index: usize,
    (stop, may_be_full): (Arc<AtomicBool>, Arc<AtomicBool>),
    safe_rounds: Arc<AtomicU64>,
) -> Result<Expected> {
    let own = format!("{root}/w{index}");
    fs.mkdir_all(format!("{root}/shared"), 0o755).await?;
    fs.mkdir(&own, 0o755).await?;
    let mut expected = Expected::new();
    for round in (0u64..).take_while(|_| !stop.load(Relaxed)) {
        let (draft, name) = (format!("{own}/draft"), format!("{own}/{round}"));
        let ino = given_room(&may_be_full, || fs.create(&draft, 0o644)).await?.outcome.handle.ino;
        fs.rename(&draft, &name, RenameMode::NoReplace).await?;
        assert_eq!(fs.mkdir(&name, 0o755).await.err(), Some(Errno::Exists.into()));
        if round % 3 == 2 {
            let earlier = format!("{own}/{}", round - 2);
            fs.unlink(&earlier).await?;
            expected.remove(&earlier);
        }
        if round % 8 == 7 {
            let published = format!("{root}/shared/{index}-{round}");
            let linked = given_room(&may_be_full, || fs.link(&name, &published)).await?;
            assert_eq!(linked.into_safe().await?.counts.links, 2);
            expected.insert(published, ino);
            safe_rounds.fetch_add(1, Relaxed);
        }
        expected.insert(name, ino);
    }
    fs.client().close().await?;
    assert_eq!(fs.client().stats().evictions, 0);
    Ok(expected)
}

async fn given_room<T, F>(may_be_full: &AtomicBool, add: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    loop {
        match add().await {
            Err(Error::Errno(Errno::NoSpace)) if may_be_full.load(Relaxed) => {}
            outcome => return outcome,
        }
    }
}

impl Remains {
    /// Reads everything back through a new client.
    pub async fn audit(&self) {
        let found = within("the audit ends", self.read_back()).await.unwrap();
        let mut links = BTreeMap::new();
        self.expected.values().for_each(|ino| *links.entry(ino).or_insert(0) += 1);
        for (path, ino) in &self.expected {
            assert_eq!(found.get(path), Some(&(*ino, links[ino])), "the inode and links of {path}");
        }
        assert_eq!(found.keys().find(|path| !self.expected.contains_key(*path)), None, "a name too many");
    }

    async fn read_back(&self) -> Result<BTreeMap<String, (Ino, u32)>> {
        let fs = connect(&self.cluster_dir).await;
        let mut found = BTreeMap::new();
        for dir in fs.list(&self.root, false).await? {
            let dir = format!("{}/{}", self.root, dir.name);
            let children = fs.list(&dir, true).await?;
            assert_eq!(
                fs.stat(&dir).await?.counts.entries,
                children.len() as u64,
                "the count of names in {dir}"
            );
            for child in children {
                let path = format!("{dir}/{}", child.name);
                let attr = if let Some(attr) = child.attr { attr } else { fs.stat(&path).await? };
                found.insert(path, (attr.handle.ino, attr.counts.links));
            }
        }
        fs.client().close().await?;
        Ok(found)
    }
}
