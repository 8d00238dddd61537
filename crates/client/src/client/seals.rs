//! Sealed trees, and permanent names. Each change here is safe when it returns.

use std::time::Duration;

use rankfs_proto::{
    Caller, Handle, Ino, Name, RankId,
    ops::{Change, Query},
    seal::SealStep,
    token::OpenToken,
};

use super::Client;
use crate::{
    Result, SealError, SealProgress, Value,
    machine::Call,
    sealing::{self, Calls},
};

impl Client {
    /// Makes a tree immutable, all or nothing. The caller must own all of it, and nobody may be changing it.
    pub async fn seal(&self, caller: &Caller, top: Handle, progress: &SealProgress) -> Result<(), SealError> {
        // The ranks do this too. Here it lets an error name the file at fault.
        let squashes_root = self.0.cluster.credential.identity().root_squash;
        let caller = &if squashes_root { caller.squashed() } else { caller.clone() };
        match sealing::seal(self, caller, top, progress).await {
            // The compaction of a file that has just been written counts as a change, though no user made it.
            Err(SealError::Changed) => sealing::seal(self, caller, top, progress).await,
            sealed => sealed,
        }
    }

    /// Takes a sealed tree's name away. The tree lasts while any client [holds](Client::hold) its top.
    /// The error is `Invalid` if the name is not that of a top.
    pub async fn remove_sealed(&self, caller: &Caller, dir: Handle, name: &[u8]) -> Result<()> {
        self.seal_step(caller, dir, SealStep::Remove(Name::new(name))).await
    }

    /// The last directory before the root on the way up from this one. In a removed tree, that is the top.
    pub async fn outermost(&self, dir: Handle) -> Result<Ino> {
        self.ask_for_directory(dir.rank, Query::Outermost { dir: dir.ino }).await
    }

    /// For administrators: makes a directory's name, owner and mode permanent. The error is `Invalid` if its
    /// parent's are not, and `Denied` if not everyone may search its parent.
    pub async fn seal_name(&self, caller: &Caller, dir: Handle) -> Result<()> {
        self.seal_step(caller, dir, SealStep::MakePermanent).await
    }

    /// A limited credential's proof that it has been shown a file. The client forgets those that it has not used
    /// lately, and gets them again by the next look-up. Whoever keeps a sealed name for good must keep this too.
    pub fn token(&self, file: Ino) -> Option<OpenToken> {
        self.0.driver.read(|shell, _| shell.machine.token(file))
    }

    /// Gives a [token](Client::token) back, before its file is used.
    pub fn learn_token(&self, token: OpenToken) {
        self.0.driver.read(|shell, _| shell.machine.learn_token(token));
    }

    pub(crate) async fn seal_step(&self, caller: &Caller, node: Handle, step: SealStep) -> Result<()> {
        self.change(caller, Change::Seal { node, step }).await?.done()?.into_safe().await
    }
}

impl Calls for Client {
    async fn call(&self, call: Call) -> Result<Value> {
        Ok(Client::call(self, call).await?.value)
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    fn ranks(&self) -> Vec<RankId> {
        self.map().living().collect()
    }

    fn is_any_draining(&self) -> bool {
        let map = self.map();
        map.living().ne(map.serving())
    }
}
