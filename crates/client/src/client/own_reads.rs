//! Reads that a client makes for itself, and for no user.
//!
//! They go as root. But a credential that squashes root would make a stranger of that, and be refused in every private
//! directory. A client may speak for any other user, so it then speaks for one who is let in.

use rankfs_proto::{
    Caller, Errno, Handle, Ino, Name, RankId,
    access::{EXECUTE, READ},
    level::Newest,
    ops::{Answer, MAX_PAGE_ENTRIES, Query},
};

use super::Client;
use crate::{Error, Page, Result, Step};

impl Client {
    pub async fn own_step(&self, dir: Handle, name: &[u8]) -> Result<Step> {
        self.for_itself(dir, EXECUTE, |caller| async move { self.step(&caller, dir, name).await }).await
    }

    /// A directory's name, even if no user of the credential may list its parent. `Again` if it has just gone to another rank.
    pub async fn name_of(&self, dir: Handle) -> Result<Name> {
        let rank = self.machine(|machine| machine.rank_of(dir));
        match self.query(rank, Query::OwnName { dir: dir.ino }).await? {
            Answer::Names(mut names) => Ok(names.pop().ok_or(Errno::Io)?),
            Answer::Moved(_) => Err(Errno::Again.into()),
            Answer::Error(errno) => Err(errno.into()),
            _ => Err(Errno::Io.into()),
        }
    }

    /// A directory's parent, or the one from which it was removed. It is never cached.
    pub async fn last_parent(&self, dir: Handle) -> Result<Ino> {
        let query = Query::LastParent(Newest::at(self.map().level, dir.ino).ok_or(Errno::Unsupported)?);
        self.ask_for_directory(self.machine(|machine| machine.rank_of(dir)), query).await
    }

    /// For a query that names one as an `Entry`. It follows its subject from rank to rank.
    pub(super) async fn ask_for_directory(&self, mut rank: RankId, query: Query) -> Result<Ino> {
        loop {
            match self.query(rank, query.clone()).await? {
                Answer::Entry(entry) => return Ok(entry.handle.ino),
                Answer::Moved(to) => rank = to,
                Answer::Error(errno) => return Err(errno.into()),
                _ => return Err(Errno::Io.into()),
            }
        }
    }

    /// Without attributes.
    pub async fn own_list(&self, dir: Handle, after: &[u8], limit: u32) -> Result<Page> {
        self.for_itself(dir, READ, |caller| async move { self.list(&caller, dir, after, limit, false).await })
            .await
    }

    pub async fn own_sealed_list(&self, dir: Handle, after: &[u8]) -> Result<Page> {
        let list = |caller| async move { self.sealed_list(&caller, dir, after).await };
        match self.for_itself(dir, READ | EXECUTE, list).await {
            // The names alone need no right to search.
            Err(Error::Errno(Errno::Denied)) => self.own_list(dir, after, MAX_PAGE_ENTRIES).await,
            listed => listed,
        }
    }

    /// Runs a read that needs these rights to the directory. `Denied` says that no user of the credential has them.
    pub async fn for_itself<T, F>(&self, dir: Handle, rights: u16, read: impl Fn(Caller) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut caller = Caller::root();
        loop {
            match read(caller.clone()).await {
                Err(Error::Errno(Errno::Denied)) if self.0.cluster.credential.identity().root_squash => {}
                outcome => return outcome,
            }
            // After the first turn it goes on only if the directory has just been given to somebody else.
            let next = Caller::other_than_root_who_may(rights, &self.core(&caller, dir).await?);
            caller = next.filter(|next| *next != caller).ok_or(Errno::Denied)?;
        }
    }
}
