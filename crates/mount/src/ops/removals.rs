//! Removing and replacing names.

use fuser::{INodeNo, RenameFlags};
use rankfs_client::Reply;
use rankfs_proto::{Errno, Name, access::WRITE, ops::RenameMode};

use crate::{
    kernel::Place,
    serve::{Call, Result},
};

#[derive(PartialEq, Eq)]
pub enum Unlinked {
    Yes,
    /// Nothing was done. The kernel is to come again, with a stand-in for the file.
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
            _ => rename.await.map(|_| Unlinked::Yes)?,
        };
        if unlinked == Unlinked::Yes {
            self.mount.kernel.note_rename(from, to, mode == RenameMode::Exchange);
        }
        Ok(unlinked)
    }

    /// Runs a change that takes this name from the file that has it, if any.
    async fn unlinking(
        &self,
        place: Place<'_>,
        change: impl Future<Output = rankfs_client::Result<Reply<()>>>,
    ) -> Result<Unlinked> {
        let look_up = async {
            Some(self.mount.client.step(&self.caller, self.handle(place.0).ok()?, place.1).await.ok()?.entry)
        };
        let removal = self.mount.kernel.begin_removal(self.pid, place, look_up).await;
        if let Some(victim) = removal.victim_in_doubt()
            && self.check_remove(place.0, victim).await.is_ok()
        {
            removal.repeat_with_stand_in();
            return Ok(Unlinked::NotYet);
        }
        removal.run(async { Ok(change.await?) }).await.map(|_| Unlinked::Yes)
    }

    /// A stand-in makes the kernel drop the file's own entry, and whatever is mounted on it. Not everyone may do that.
    async fn check_remove(&self, dir: INodeNo, file: INodeNo) -> Result<()> {
        let client = &self.mount.client;
        let dir = client.core(&self.caller, self.handle(dir)?).await?;
        client.may(&self.caller, WRITE, &dir)?;
        self.caller.check_sticky(&dir, &client.core(&self.caller, self.handle(file)?).await?)
    }
}
