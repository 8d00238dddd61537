//! Changes, by handle. Each returns at its first reply, which may be early.

use std::{
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use bytes::Bytes;
use rankfs_proto::{
    Attr, Caller, Errno, Handle, Kind, Name, RankId,
    block::{BlockId, BlockName},
    load::Thread,
    lock::FileLock,
    ops::{Change, Expected, NewNode, Outcome, RenameMode, SetAttr, Write, XattrMode},
};

use super::{Client, Reply};
use crate::{Result, SessionId, Value, machine::Call};

const LOOK_AT_ABANDONED_CHANGES_EVERY: Duration = Duration::from_millis(20);

impl Client {
    /// Any change. The file system's own errors come as the reply's outcome.
    pub async fn change(&self, caller: &Caller, change: Change) -> Result<Reply> {
        self.change_through(caller, change, None).await
    }

    /// With `session`, the change goes through that session or fails with `Error::SessionEnded`.
    pub async fn change_through(
        &self,
        caller: &Caller,
        change: Change,
        session: Option<SessionId>,
    ) -> Result<Reply> {
        let finished = self.call(Call::Change { caller: caller.clone(), change, session }).await?;
        match finished.value {
            Value::Changed { outcome, early, session } => {
                let reply =
                    Reply { outcome, early, session, fate: finished.fate, client: Arc::downgrade(&self.0) };
                if self.is_synchronous() {
                    reply.safe().await?;
                }
                Ok(reply)
            }
            other => unreachable!("a change gave {other:?}"),
        }
    }

    pub async fn make(
        &self,
        caller: &Caller,
        dir: Handle,
        name: &[u8],
        node: NewNode,
    ) -> Result<Reply<Attr>> {
        match self
            .change(caller, Change::Make { dir, name: Name::new(name), node })
            .await
            .and_then(|reply| reply.node())
        {
            // As on a read-only disk, a name that is taken gives EEXIST first, which `O_CREAT` and `mkdir -p` count on.
            Err(error) if error.errno() == Errno::ReadOnly && self.step(caller, dir, name).await.is_ok() => {
                Err(Errno::Exists.into())
            }
            made => made,
        }
    }

    /// Makes an empty file. It fails if the name exists.
    pub async fn create(&self, caller: &Caller, dir: Handle, name: &[u8], mode: u16) -> Result<Reply<Attr>> {
        self.make(caller, dir, name, NewNode { kind: Kind::File, mode, rdev: 0, target: Bytes::new() }).await
    }

    pub async fn mkdir(&self, caller: &Caller, dir: Handle, name: &[u8], mode: u16) -> Result<Reply<Attr>> {
        self.make(caller, dir, name, NewNode { kind: Kind::Directory, mode, rdev: 0, target: Bytes::new() })
            .await
    }

    pub async fn symlink(
        &self,
        caller: &Caller,
        dir: Handle,
        name: &[u8],
        target: &[u8],
    ) -> Result<Reply<Attr>> {
        let target = Bytes::copy_from_slice(target);
        self.make(caller, dir, name, NewNode { kind: Kind::Symlink, mode: 0o777, rdev: 0, target }).await
    }

    pub async fn unlink(&self, caller: &Caller, dir: Handle, name: &[u8]) -> Result<Reply<()>> {
        self.change(caller, Change::unlink(dir, Name::new(name))).await?.done()
    }

    pub async fn rmdir(&self, caller: &Caller, dir: Handle, name: &[u8]) -> Result<Reply<()>> {
        self.change(caller, Change::rmdir(dir, Name::new(name))).await?.done()
    }

    /// `from` and `to` are each a directory and a name in it.
    pub async fn rename(
        &self,
        caller: &Caller,
        from: (Handle, &[u8]),
        to: (Handle, &[u8]),
        mode: RenameMode,
    ) -> Result<Reply<()>> {
        let (from_name, to_name) = (Name::new(from.1), Name::new(to.1));
        let change = Change::rename((from.0, from_name), (to.0, to_name), mode);
        self.change(caller, change).await?.done()
    }

    /// Makes a removal or a rename apply only to what its names hold now. If the rank finds anything else, it is made once the
    /// rank has confirmed that its caller is alive. So a killed caller's request cannot take what a rerun has made.
    ///
    /// If `change` itself says what the name that it removes or replaces must hold, it is tried once, and may fail with `Again`.
    pub async fn change_as_found(&self, caller: &Caller, change: Change) -> Result<Reply<()>> {
        let mut guarded = change.clone();
        let (dir, name, expected) = match &mut guarded {
            Change::Unlink { dir, name, expected } | Change::Rmdir { dir, name, expected } => {
                (dir, name, expected)
            }
            Change::Rename { from_dir, from_name, to_dir, to_name, expected: [source, target], .. } => {
                *source = self.found_at(caller, *from_dir, from_name).await;
                (to_dir, to_name, target)
            }
            _ => return self.change(caller, change).await?.done(),
        };
        let takes_anything = *expected == Expected::Anything;
        if takes_anything {
            *expected = self.found_at(caller, *dir, name).await;
        }
        match self.change(caller, guarded).await?.done() {
            Err(error) if error.errno() == Errno::Again && takes_anything => {
                self.change(&Caller { must_confirm: true, ..caller.clone() }, change).await?.done()
            }
            outcome => outcome,
        }
    }

    /// The owner promises to [outwait](Self::outwait_changes_of) a killed thread's changes before it lets that go.
    /// For whoever must keep that promise if this process dies, `last_chance` always has the
    /// [time](crate::machine::ClientMachine::last_chance) until which it must.
    pub fn keep_killed_callers(&self, last_chance: &'static AtomicU64) {
        self.0.driver.read(|shell, _| {
            shell.machine.keep_killed_callers();
            shell.last_chance = Some(last_chance);
        });
    }

    /// Returns once no rank can make any change whose call this thread has dropped. That takes about 2 s at most.
    pub async fn outwait_changes_of(&self, thread: Thread) {
        while self.0.driver.read(|shell, now| shell.machine.may_still_change_for(now.instant, thread)) {
            tokio::time::sleep(LOOK_AT_ABANDONED_CHANGES_EVERY).await;
        }
    }

    /// Whatever fails the look-up will fail the change too, and the rank knows which error comes first.
    async fn found_at(&self, caller: &Caller, dir: Handle, name: &[u8]) -> Expected {
        let step = self.step(caller, dir, name).await.ok();
        Expected::exactly(step.as_ref().map(|step| (step.entry.handle.ino, &step.core)))
    }

    pub async fn link(&self, caller: &Caller, file: Handle, dir: Handle, name: &[u8]) -> Result<Reply<Attr>> {
        self.change(caller, Change::Link { file, dir, name: Name::new(name) }).await?.node()
    }

    pub async fn setattr(&self, caller: &Caller, node: Handle, set: SetAttr) -> Result<Reply<Attr>> {
        self.change(caller, Change::SetAttr { node, set }).await?.node()
    }

    /// No value removes the attribute.
    pub async fn setxattr(
        &self,
        caller: &Caller,
        node: Handle,
        name: &[u8],
        value: Option<Bytes>,
        mode: XattrMode,
    ) -> Result<Reply<()>> {
        self.change(caller, Change::SetXattr { node, name: Name::new(name), value, mode }).await?.done()
    }

    /// Names for blocks, which only a write through the reply's session may use.
    pub async fn reserve_blocks(
        &self,
        caller: &Caller,
        rank: RankId,
        count: u32,
    ) -> Result<Reply<Vec<BlockName>>> {
        let reply = self.change(caller, Change::ReserveBlocks { rank, count }).await?;
        match reply.outcome {
            Outcome::Blocks { first, place, .. } => Ok(reply.with(
                (first.0..).take(count as usize).map(|id| BlockName { place, id: BlockId(id) }).collect(),
            )),
            _ => reply.done().and(Err(Errno::Io.into())),
        }
    }

    /// `session` is the one that reserved the blocks, if the write names any.
    pub async fn write(
        &self,
        caller: &Caller,
        file: Handle,
        write: Write,
        session: Option<SessionId>,
    ) -> Result<Reply<Attr>> {
        self.change_through(caller, Change::Write { file, write }, session).await?.node()
    }

    /// Fails with `Again` rather than wait. The lock lasts as long as the reply's session.
    pub async fn lock(&self, caller: &Caller, file: Handle, lock: FileLock) -> Result<Reply<()>> {
        self.change(caller, Change::Lock { file, lock }).await?.done()
    }
}
