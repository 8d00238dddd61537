//! Before the load, and after it.

use std::{path::Path, time::Duration};

use anyhow::Result;
use rankfs_admin::{Admin, check, subtree};
use rankfs_client::Paths;
use rankfs_proto::{control::Action, ops::SetAttr};
use tokio::time::timeout;

use super::{
    library::Library,
    quotas,
    session::{Interface, Session, connect},
};
use crate::{
    check::Promise,
    history::{Event, History, Op, Recorder},
    jobs::{self, JobKind},
    layout::{Cell, Layout, SLOTS, Use},
};

/// Subdirectories in each directory that moves, so that a migration lasts long enough to be hit.
const BALLAST: usize = 8;
/// For an eviction, a takeover and the work itself.
const AUDIT_PATIENCE: Duration = Duration::from_secs(180);

/// Makes the directories, deals them out to the ranks, and makes the lasting files.
pub async fn prepare(cluster: &Path, layout: &Layout) -> Result<()> {
    // A probe's directory must stay where it is put.
    Admin::open(cluster)?.act(Action::Balancer { on: false }).await?;
    let paths = connect(cluster, "admin").await?;
    paths.mkdir(&layout.root, 0o755).await?;
    let probes = (0..layout.ranks).map(|rank| layout.directory(Cell::Probe(rank), 0));
    for (directory, rank) in probes.chain(layout.movable()).zip((0..layout.ranks).cycle()) {
        paths.mkdir(&directory, 0o755).await?;
        subtree::pin(&paths, &directory, rank).await?;
    }
    for seat in (0..layout.seats).filter(|_| layout.jobs.contains(&JobKind::Bystander)) {
        for rank in 0..layout.ranks {
            let directory = layout.bystander_directory(seat, rank);
            paths.mkdir(&directory, 0o777).await?;
            subtree::pin(&paths, &directory, rank).await?;
        }
    }
    for directory in layout.movable() {
        for number in 0..BALLAST {
            paths.mkdir(format!("{directory}/ballast{number}"), 0o755).await?;
        }
    }
    for cell in layout.outlying_cells() {
        make_with_parents(&paths, &layout.directory(cell, 0)).await?;
        if let Cell::Island(..) = cell {
            // An intent never grows past a change of owner.
            paths.setattr(layout.directory(cell, 0), SetAttr { uid: Some(1), ..SetAttr::default() }).await?;
        }
    }
    for file in layout.swept_files().filter(|_| layout.wandering) {
        paths.create(file, 0o644).await?;
    }
    for slot in 0..SLOTS {
        paths.create(layout.lock_file(slot), 0o644).await?;
        for cell in layout.cells().into_iter().filter(|cell| cell.usage().is_lasting()) {
            paths.create(layout.path(cell, slot), 0o644).await?;
        }
    }
    if layout.quotas {
        quotas::set(&paths, layout).await?;
    }
    Ok(paths.client().close().await?)
}

async fn make_with_parents(paths: &Paths, directory: &str) -> Result<()> {
    for end in directory.match_indices('/').map(|(at, _)| at).chain([directory.len()]) {
        if paths.lstat(&directory[..end]).await.is_err() {
            paths.mkdir(&directory[..end], 0o755).await?;
        }
    }
    Ok(())
}

/// Reads every name from a new session, as the last calls of the history, and runs `rankfs check`.
pub async fn audit(cluster: &Path, history: &Path) -> Result<()> {
    let layout = History::layout(history)?;
    let paths = connect(cluster, "admin").await?;
    let interface = Interface::Library(Library::new(paths.clone(), layout.clone()));
    let session = Session::new(interface, layout, Recorder::create(history, "audit")?);
    session.recorder.record(
        match timeout(AUDIT_PATIENCE, read_everything(cluster, &session, &paths, history)).await {
            Ok(Ok(())) => Event::Audited,
            Ok(Err(error)) => Event::Broken(Promise::Intact, format!("the audit failed: {error:#}")),
            Err(_) => Event::Broken(Promise::Takeover, "the audit got no answer".into()),
        },
    );
    session.close().await;
    Ok(())
}

async fn read_everything(cluster: &Path, session: &Session, paths: &Paths, history: &Path) -> Result<()> {
    let damaged = |what| session.recorder.record(Event::Broken(Promise::Intact, what));
    for cell in session.layout.cells() {
        for slot in 0..SLOTS {
            session.call(cell, Op::Read(slot)).await;
            if !cell.usage().is_lasting() {
                session.call(cell, Op::List(slot)).await;
            }
        }
    }
    jobs::read_every_file(paths, history, &session.recorder).await?;
    jobs::trees::change_every_tree(paths, history, &session.recorder).await?;
    if session.layout.quotas {
        quotas::audit(paths, &session.layout).await?.into_iter().for_each(damaged);
    }
    let verdict = check::check(paths.client()).await?;
    verdict.damage.iter().for_each(|damage| damaged(format!("`rankfs check` says: {damage}")));
    check::check_packs(cluster, &paths.client().map(), check::Scope::ALL)
        .await?
        .into_iter()
        .for_each(damaged);
    if verdict.unverified > 0 {
        damaged(format!("`rankfs check` could not verify {} inodes", verdict.unverified));
    }
    for cell in session.layout.cells().into_iter().filter(|cell| cell.usage() == Use::Files) {
        wrong_link_count(paths, &session.layout, cell).await.into_iter().for_each(damaged);
    }
    Ok(())
}

async fn wrong_link_count(paths: &Paths, layout: &Layout, cell: Cell) -> Option<String> {
    let mut files = Vec::new();
    for slot in 0..SLOTS {
        files.extend(paths.lstat(layout.path(cell, slot)).await);
    }
    files.iter().find_map(|file| {
        let names = files.iter().filter(|other| other.handle.ino == file.handle.ino).count();
        let links = file.counts.links as usize;
        (names != links).then(|| format!("a file in {cell} has {names} names and a link count of {links}"))
    })
}
