//! Jobs on sealed trees, through mounts.
//!
//! Each mount publishes one version after another: it builds a tree, seals it, swaps a symbolic link, and removes the
//! version before. Meanwhile jobs on every mount meddle with the tree that is about to be sealed, and others run from
//! whichever version the link names. Some changes leave a *token* in the tree, a number that no other change uses and
//! that nothing takes out again. So a look at the tree shows which of them it has.

use std::{
    collections::BTreeSet,
    fs::{self, File, Permissions},
    hash::BuildHasher,
    io::{self, ErrorKind, Write},
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, PermissionsExt, symlink},
    },
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use rankfs_client::Paths;
use rankfs_proto::{Errno, ops::SetAttr};
use rustc_hash::FxBuildHasher;
use rustix::fs::{XattrFlags, llistxattr, setxattr};
use serde::{Deserialize, Serialize};

use super::{program::Args, stamp};
use crate::{
    check::Promise,
    history::{Event, History, Recorder},
    layout::{Layout, Seat},
};

pub type TreeId = u64;

const DIRECTORIES: [&str; 4] = [".", "bin", "lib", "lib/deep"];
/// The first was made outside the tree, in a directory that moves by itself, and keeps its name there.
const FILES: [&str; 5] = ["lib/deep/shared", "bin/program", "lib/large", "lib/deep/small", "notes"];
/// A token in a file is a line, and in a directory a name, that starts with this.
const TOKEN: &str = "token-";
const SEAL_ATTEMPTS: usize = 10;
/// For the eviction of a mount that was killed, and the census after that.
const FREEING_PATIENCE: Duration = Duration::from_secs(45 + 30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TreeCall {
    Build,
    Seal,
    /// Points this client's link at the tree.
    Publish(Seat),
    Remove,
    /// Reads this client's link. Only the reply names a tree.
    Resolve(Seat),
    /// Opens the top, and keeps it until the job ends. All the job's later calls go through that.
    Hold,
    Look,
    Change {
        how: Change,
        token: Option<u64>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Append,
    AppendByOtherName,
    Create,
    MakeDirectory,
    Chmod,
    ChmodByOtherName,
    SetXattr,
    Truncate,
    Unlink,
    Rename,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TreeReply {
    Done,
    Resolved(TreeId),
    /// A line for each name, with all that a sealed tree must keep of it.
    Shown {
        lines: Vec<String>,
        tokens: BTreeSet<u64>,
    },
    /// EPERM, before anything was written.
    Refused,
    Busy,
    Missing,
    Failed(String),
}

impl From<io::Error> for TreeReply {
    fn from(error: io::Error) -> TreeReply {
        match error.raw_os_error() {
            Some(libc::EPERM) => TreeReply::Refused,
            Some(libc::EBUSY) => TreeReply::Busy,
            Some(libc::ENOENT) => TreeReply::Missing,
            _ => TreeReply::Failed(error.to_string()),
        }
    }
}

fn top_path(layout: &Layout, tree: TreeId) -> String {
    format!("{}/tree-{tree}", layout.job_directory(tree))
}

fn other_name(layout: &Layout, tree: TreeId) -> String {
    format!("{}/shared-with-{tree}", layout.job_directory(tree + 1))
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

pub struct TreeJob<'a> {
    pub args: &'a Args,
    pub layout: &'a Layout,
    pub recorder: &'a Recorder,
    pub random: StdRng,
}

impl TreeJob<'_> {
    pub fn publish(&mut self, seat: Seat) -> Result<()> {
        let tree = stamp::fresh();
        if self.call(tree, TreeCall::Build, |job| job.build(tree)) != TreeReply::Done {
            return Ok(());
        }
        let (draft, notice) = (self.draft(seat), self.draft(seat).with_extension("new"));
        fs::write(&notice, tree.to_string())?;
        fs::rename(&notice, &draft)?;
        // Long enough for some directories to be quiet, and so to be leased whole.
        self.rest(Duration::from_secs(4));
        let mut sealed = self.seal(tree);
        fs::remove_file(draft)?;
        for _ in 1..SEAL_ATTEMPTS {
            if sealed == TreeReply::Busy {
                sealed = self.seal(tree);
            }
        }
        if sealed != TreeReply::Done {
            return Ok(());
        }

        let (old, link) = (self.resolve(seat), self.link(seat));
        let published = self.call(tree, TreeCall::Publish(seat), |job| {
            let next = link.with_file_name(format!("next-{tree}"));
            symlink(Path::new("../..").join(top_path(job.layout, tree)), &next)?;
            fs::rename(next, &link)?;
            sync(link.parent().expect("it is in a directory")).map(|()| TreeReply::Done)
        });
        if let Some(old) = old.filter(|_| published == TreeReply::Done) {
            let top = self.top(old);
            self.call(old, TreeCall::Remove, |_| rankfs_mount::remove_sealed(&top).map(|()| TreeReply::Done));
            self.call(old, TreeCall::Hold, |_| File::open(&top).map(|_| TreeReply::Done));
        }
        Ok(())
    }

    /// Works on a tree that some client is about to seal.
    pub fn meddle(&mut self) -> Result<()> {
        use Change::*;
        let seat = self.random.random_range(0..self.layout.mounts);
        let Some(tree) = fs::read_to_string(self.draft(seat)).ok().and_then(|text| text.parse().ok()) else {
            return Ok(());
        };
        let top = self.top(tree);
        for _ in 0..3 {
            self.look(tree, &top);
            if self.random.random_ratio(1, 20) {
                self.seal(tree);
            }
            self.change(tree, &top, &[Append, AppendByOtherName, Create, MakeDirectory, Chmod, SetXattr]);
            self.look(tree, &top);
            self.rest(Duration::from_millis(500));
        }
        Ok(())
    }

    /// Runs from the version that some client's link names now, often for longer than that keeps its name.
    pub fn launch(&mut self) -> Result<()> {
        use Change::*;
        let seat = self.random.random_range(0..self.layout.mounts);
        let Some(tree) = self.resolve(seat) else { return Ok(()) };
        let mut held = None;
        self.call(tree, TreeCall::Hold, |job| {
            held = Some(File::open(job.top(tree))?);
            Ok(TreeReply::Done)
        });
        let Some(held) = held else { return Ok(()) };
        let top = PathBuf::from(format!("/proc/self/fd/{}", held.as_raw_fd()));
        let longest = Duration::from_millis(2000 + 200 * self.layout.job_scale);
        let end = Instant::now() + longest.mul_f64(self.random.random());
        while Instant::now() < end {
            self.look(tree, &top);
            self.change(tree, &top, &[AppendByOtherName, ChmodByOtherName]);
            self.change(
                tree,
                &top,
                &[Append, Create, MakeDirectory, Chmod, SetXattr, Truncate, Unlink, Rename],
            );
            self.rest(Duration::from_millis(400));
        }
        Ok(())
    }

    fn build(&mut self, tree: TreeId) -> io::Result<TreeReply> {
        let (top, outside) = (self.top(tree), self.args.mount.join(other_name(self.layout, tree)));
        fs::create_dir(&top)?;
        DIRECTORIES[1..].iter().try_for_each(|dir| fs::create_dir(top.join(dir)))?;
        for path in FILES[1..].iter().map(|name| top.join(name)).chain([outside.clone()]) {
            let words = if path.ends_with("large") { 1 << 15 } else { self.random.random_range(0..1000) };
            let mut file = File::create_new(path)?;
            file.write_all(&stamp::bytes(stamp::fresh(), words * stamp::WORD))?;
            file.sync_all()?;
        }
        fs::hard_link(outside, top.join(FILES[0]))?;
        symlink("lib/deep", top.join("link"))?;
        DIRECTORIES.iter().try_for_each(|dir| sync(&top.join(dir)))?;
        Ok(TreeReply::Done)
    }

    fn seal(&mut self, tree: TreeId) -> TreeReply {
        self.call(tree, TreeCall::Seal, |job| rankfs_mount::seal(&job.top(tree)).map(|()| TreeReply::Done))
    }

    fn resolve(&mut self, seat: Seat) -> Option<TreeId> {
        let reply = self.call(0, TreeCall::Resolve(seat), |job| {
            let target = fs::read_link(job.link(seat))?;
            let tree = target.to_str().and_then(|target| target.rsplit_once("tree-")?.1.parse().ok());
            tree.map(TreeReply::Resolved).ok_or(ErrorKind::InvalidData.into())
        });
        if let TreeReply::Resolved(tree) = reply { Some(tree) } else { None }
    }

    /// Reads the whole tree. Some files are read as an engine stages its inputs, through a link in another directory.
    fn look(&mut self, tree: TreeId, top: &Path) {
        self.call(tree, TreeCall::Look, |job| {
            let (mut lines, mut tokens, mut waiting) =
                (Vec::new(), BTreeSet::new(), vec![PathBuf::from(".")]);
            while let Some(name) = waiting.pop() {
                let path = top.join(&name);
                let found = fs::symlink_metadata(&path)?;
                let inside = if found.is_dir() {
                    let names = fs::read_dir(&path)?.map(|entry| Ok(entry?.file_name()));
                    let names: BTreeSet<_> = names.collect::<io::Result<_>>()?;
                    waiting.extend(names.iter().map(|child| name.join(child)));
                    names.iter().flat_map(|child| [child.as_encoded_bytes(), b"\n"].concat()).collect()
                } else if found.is_symlink() {
                    fs::read_link(&path)?.into_os_string().into_encoded_bytes()
                } else if job.random.random_ratio(1, 10) {
                    job.read_through_link(&path)?
                } else {
                    fs::read(&path)?
                };
                let text = inside.split(|&byte| byte == b'\n').filter_map(|line| str::from_utf8(line).ok());
                tokens.extend(text.filter_map(|line| line.strip_prefix(TOKEN)?.parse::<u64>().ok()));
                let (ino, mode, size) = (found.ino(), found.mode(), found.size());
                let (mtime, digest) = ((found.mtime(), found.mtime_nsec()), FxBuildHasher.hash_one(inside));
                let xattrs = llistxattr(&path, &mut [0; 0])?;
                lines.push(format!("{name:?} {ino:x} {mode:o} {size} {mtime:?} {xattrs} {digest:x}"));
            }
            Ok(TreeReply::Shown { lines, tokens })
        });
    }

    fn read_through_link(&mut self, file: &Path) -> io::Result<Vec<u8>> {
        let directory = self.args.mount.join(self.layout.job_directory(self.random.random()));
        let staged = directory.join(format!("staged-{}", stamp::fresh()));
        fs::hard_link(file, &staged)?;
        let bytes = fs::read(&staged)?;
        fs::remove_file(staged).map(|()| bytes)
    }

    fn change(&mut self, tree: TreeId, top: &Path, ways: &[Change]) {
        use Change::*;
        let how = *ways.choose(&mut self.random).expect("there are ways");
        let directory = top.join(DIRECTORIES.choose(&mut self.random).expect("there are directories"));
        let file = match how {
            AppendByOtherName | ChmodByOtherName => self.args.mount.join(other_name(self.layout, tree)),
            _ => top.join(FILES.choose(&mut self.random).expect("there are files")),
        };
        let number = stamp::fresh();
        let (token, mode) = (format!("{TOKEN}{number}"), 0o600 | self.random.random_range(0..0o100));
        let leaves_token = matches!(how, Append | AppendByOtherName | Create | MakeDirectory);
        self.call(tree, TreeCall::Change { how, token: leaves_token.then_some(number) }, |job| {
            match how {
                Append | AppendByOtherName => {
                    let mut file = File::options().append(true).open(file)?;
                    // No seal may succeed meanwhile.
                    job.rest(Duration::from_millis(500));
                    let written =
                        file.write_all(format!("\n{token}\n").as_bytes()).and_then(|()| file.sync_all());
                    written
                        .map_err(|error| io::Error::other(format!("it was open for writing, but: {error}")))
                }
                Create => File::create_new(directory.join(token)).and_then(|file| file.sync_all()),
                MakeDirectory => fs::create_dir(directory.join(token)).and_then(|()| sync(&directory)),
                Chmod | ChmodByOtherName => fs::set_permissions(file, Permissions::from_mode(mode)),
                SetXattr => Ok(setxattr(file, format!("user.{number}"), b"", XattrFlags::empty())?),
                Truncate => File::create(file).map(drop),
                Unlink => fs::remove_file(file),
                Rename => fs::rename(file, directory.join("renamed")),
            }
            .map(|()| TreeReply::Done)
        });
    }

    fn call(
        &mut self,
        tree: TreeId,
        call: TreeCall,
        work: impl FnOnce(&mut Self) -> io::Result<TreeReply>,
    ) -> TreeReply {
        let id = self.recorder.begin(|id| Event::TreeCall { id, tree, call });
        let reply = work(self).unwrap_or_else(TreeReply::from);
        self.recorder.record(Event::TreeReply(id, reply.clone()));
        reply
    }

    fn top(&self, tree: TreeId) -> PathBuf {
        self.args.mount.join(top_path(self.layout, tree))
    }

    fn link(&self, seat: Seat) -> PathBuf {
        self.args.mount.join(self.layout.job_directory(seat.into())).join(format!("current{seat}"))
    }

    /// On the local disk: names the tree that this client is about to seal.
    fn draft(&self, seat: Seat) -> PathBuf {
        self.args.history.join(format!("draft{seat}"))
    }

    fn rest(&mut self, longest: Duration) {
        thread::sleep(longest.mul_f64(self.random.random()));
    }
}

/// The last change to each tree's shared file, by its other name. No job holds a tree any more, so if the tree has
/// been removed this waits until the file is free.
pub async fn change_every_tree(paths: &Paths, history: &Path, recorder: &Recorder) -> Result<()> {
    let (layout, history) = (History::layout(history)?, History::load(history)?);
    let calls = crate::check::trees::calls(&history);
    let done = |wanted| calls.iter().filter(move |it| it.call == wanted && it.is_done()).map(|it| it.tree);
    let removed: BTreeSet<_> = done(TreeCall::Remove).collect();
    let give_up_at = Instant::now() + FREEING_PATIENCE;
    for tree in done(TreeCall::Build) {
        let file = paths.resolve(other_name(&layout, tree), false).await?.handle;
        let call = TreeCall::Change { how: Change::ChmodByOtherName, token: None };
        let id = recorder.begin(|id| Event::TreeCall { id, tree, call });
        let reply = loop {
            let set = SetAttr { mode: Some(0o400), ..SetAttr::default() };
            match paths.client().setattr(paths.caller(), file, set).await.map_err(Errno::from) {
                Ok(_) => break TreeReply::Done,
                Err(Errno::NotPermitted) if !removed.contains(&tree) => break TreeReply::Refused,
                Err(Errno::NotPermitted) if Instant::now() < give_up_at => {
                    tokio::time::sleep(Duration::from_millis(100)).await
                }
                Err(Errno::NotPermitted) => {
                    recorder
                        .record(Event::Broken(Promise::RemovedTrees, format!("tree {tree} was never freed")));
                    break TreeReply::Refused;
                }
                Err(errno) => break TreeReply::Failed(errno.to_string()),
            }
        };
        recorder.record(Event::TreeReply(id, reply));
    }
    Ok(())
}
