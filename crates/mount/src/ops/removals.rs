//! Removing and replacing names.

use fuser::{INodeNo, RenameFlags};
use rankfs_client::Reply;
use rankfs_proto::{Errno, Name, access::WRITE, ops::RenameMode};

use crate::{
    serve::{Call, Result},
    stand_ins,
    unlinks::{Unanswered, Unlink, Victim},
};

pub enum Unlinked {
    /// The kernel will take a link from `victim` once the thread `pid` runs.
    Yes { victim: Option<Unanswered>, pid: u32 },
    /// Nothing was done. The kernel is to come again, with a [stand-in](crate::stand_ins).
    NotYet,
}

impl Call {
    pub async fn unlink(self, dir: INodeNo, name: Name) -> Result<Unlinked> {
        self.unlinking((dir, &name), self.mount.client.unlink(&self.caller, self.handle(dir)?, &name)).await
    }

    pub async fn rmdir(self, dir: INodeNo, name: Name) -> Result<()> {
        self.mount.client.rmdir(&self.caller, self.handle(dir)?, &name).await?;
        Ok(())
    }

    pub async fn rename(
        self,
        from: (INodeNo, Name),
        to: (INodeNo, Name),
        flags: RenameFlags,
    ) -> Result<Unlinked> {
        let mode = match flags {
            RenameFlags::RENAME_NOREPLACE => RenameMode::NoReplace,
            RenameFlags::RENAME_EXCHANGE => RenameMode::Exchange,
            _ if flags.is_empty() => RenameMode::Replace,
            _ => return Err(Errno::Invalid),
        };
        let (source, target) = ((self.handle(from.0)?, &*from.1), (self.handle(to.0)?, &*to.1));
        self.mount.files.commit_named(&self.caller, source).await;
        let rename = self.mount.client.rename(&self.caller, source, target, mode);
        let unlinked = match mode {
            RenameMode::Replace => self.unlinking((to.0, &to.1), rename).await?,
            _ => rename.await.map(|_| Unlinked::Yes { victim: None, pid: self.pid })?,
        };
        if let Unlinked::Yes { .. } = unlinked {
            self.mount.inodes.renamed(from, to, mode == RenameMode::Exchange);
        }
        Ok(unlinked)
    }

    /// Runs a change that takes this name from the file that has it, if any.
    async fn unlinking(
        &self,
        place: (INodeNo, &[u8]),
        change: impl Future<Output = rankfs_client::Result<Reply<()>>>,
    ) -> Result<Unlinked> {
        let is_second_walk = self.mount.stand_ins.end(self.pid);
        let mut victim = None;
        if let Some(Victim { id, asked_at }) = self.victim(place).await {
            let (unlink, unanswered) = Unlink::begin();
            let in_doubt = self.mount.inodes.links(id, |links| {
                links.unlink = Some(unlink);
                !is_second_walk && links.may_be_one(self.pid, asked_at)
            });
            if in_doubt && self.mount.can_repeat(self.pid) && self.check_remove(place.0, id).await.is_ok() {
                self.mount.stand_ins.expect(self.pid, place);
                return Ok(Unlinked::NotYet);
            }
            victim = Some((id, unanswered));
        }
        change.await.map_err(|error| stand_ins::errno(error, is_second_walk))?;
        let victim = victim.map(|(id, unanswered)| {
            self.mount.inodes.links(id, |links| links.note_lowering(self.pid));
            unanswered
        });
        Ok(Unlinked::Yes { victim, pid: self.pid })
    }

    async fn victim(&self, (dir, name): (INodeNo, &[u8])) -> Option<Victim> {
        if let Some(found) = self.mount.last_lookups.get(self.pid, (dir, name)) {
            return found;
        }
        let step = self.mount.client.step(&self.caller, self.handle(dir).ok()?, name).await.ok()?;
        Some(Victim { id: self.mount.inodes.id(step.entry.handle.ino), asked_at: None })
    }

    /// A stand-in makes the kernel drop the file's own entry, and whatever is mounted on it. Not everyone may do that.
    async fn check_remove(&self, dir: INodeNo, file: INodeNo) -> Result<()> {
        let client = &self.mount.client;
        let dir = client.core(&self.caller, self.handle(dir)?).await?;
        client.may(&self.caller, WRITE, &dir)?;
        self.caller.check_sticky(&dir, &client.core(&self.caller, self.handle(file)?).await?)
    }
}
