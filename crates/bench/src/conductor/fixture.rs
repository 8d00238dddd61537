//! The conductor's own client, which is never measured. It lays out the run's tree and removes it,
//! and through it the parts of a run on several machines wait for each other.

use std::io::{self, ErrorKind};

use anyhow::{Context, Result};
use futures::{FutureExt, StreamExt, TryStreamExt, future::LocalBoxFuture, stream};
use tokio::runtime::Handle;

use crate::{
    layout::Place,
    session::{Access, Call, Opener, Reply, Session},
};

const REMOVING_AT_ONCE: usize = 16;

pub struct Fixture {
    runtime: Handle,
    session: Session,
}

impl Fixture {
    pub fn connect(runtime: Handle, access: &Access) -> Result<Fixture> {
        let session = runtime.block_on(Opener::new(access, None)?.open(0))?;
        Ok(Fixture { runtime, session })
    }

    fn call(&self, call: Call) -> io::Result<Reply> {
        self.runtime.block_on(self.session.call(call))
    }

    pub fn mkdir(&self, dir: &Place) -> Result<()> {
        self.call(Call::Mkdir(&dir.path)).map(drop).with_context(|| format!("cannot make {dir}"))
    }

    pub fn exists(&self, place: &Place) -> Result<bool> {
        match self.call(Call::Stat(&place.path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            other => other.map(|_| true).with_context(|| format!("cannot look up {place}")),
        }
    }

    /// Makes a change safe, and with it all that is before it in that rank's journal.
    pub fn flush_journal(&self, dir: &Place) -> Result<()> {
        let file = dir.join("flush");
        let calls =
            [Call::Create { path: &file.path, mode: 0o644 }, Call::Unlink(&file.path), Call::Sync(&dir.path)];
        calls
            .into_iter()
            .try_for_each(|call| self.call(call).map(drop))
            .with_context(|| format!("cannot change {dir}"))
    }

    pub fn remove_tree(&self, dir: &Place) -> Result<()> {
        self.runtime.block_on(self.remove(dir.path.clone())).with_context(|| format!("cannot remove {dir}"))
    }

    fn remove(&self, path: String) -> LocalBoxFuture<'_, io::Result<()>> {
        async move {
            match self.session.call(Call::Unlink(&path)).await {
                Err(error) if error.kind() == ErrorKind::IsADirectory => {}
                other => return other.map(drop),
            }
            if let Reply::Names(names) = self.session.call(Call::List(&path)).await? {
                let removals = stream::iter(names).map(|name| self.remove(format!("{path}/{name}")));
                removals.buffer_unordered(REMOVING_AT_ONCE).try_collect::<()>().await?;
            }
            self.session.call(Call::Rmdir(&path)).await.map(drop)
        }
        .boxed_local()
    }

    pub fn close(&self) {
        self.runtime.block_on(self.session.close());
    }
}
