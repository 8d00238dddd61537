//! Keeping a client silent while it is [saved](crate::saving), or while it is given what another has saved.

use rankfs_proto::{access::Identity, machine::Machine};
use serde::{Deserialize, Serialize};

use super::Client;
use crate::{
    contents::{OpeningId, SavedContents, SavedOpening},
    machine::SavedMachine,
    saving::Busy,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SavedClient {
    machine: SavedMachine,
    contents: SavedContents,
    is_synchronous: bool,
}

impl Client {
    pub fn identity(&self) -> &Identity {
        self.0.cluster.credential.identity()
    }

    /// Until it is thawed it hears nothing, and does nothing of its own accord. It must be given no call meanwhile.
    pub fn freeze(&self) {
        self.0.driver.read(|shell, _| _ = shell.frozen.get_or_insert_default());
    }

    pub fn thaw(&self) {
        self.0.pacing.set_suspended(false);
        self.0.driver.with(|shell, now, out| {
            shell.frozen.take().into_iter().flatten().for_each(|event| shell.handle(now, event, out));
        });
    }

    /// See [`ClientMachine::wind_down`](crate::machine::ClientMachine::wind_down). Until it is thawed, no limit on rates puts a call off.
    pub fn wind_down(&self) {
        self.0.pacing.set_suspended(true);
        self.0.driver.with(|shell, now, _| shell.machine.wind_down(now.instant));
    }

    pub(crate) fn check_at_rest(&self) -> Result<(), Busy> {
        self.0.driver.read(|shell, _| {
            let contents = &shell.contents.machine;
            Busy::unless(!contents.has_any_backlog(), "some written bytes are not stored yet")?;
            shell.machine.check_at_rest()?;
            Busy::unless(contents.is_idle(), "the store has yet to answer")
        })
    }

    pub(crate) fn save(&self) -> SavedClient {
        let (machine, contents) = (self.machine(|it| it.save()), self.contents(|it| it.save()));
        SavedClient { machine, contents, is_synchronous: self.is_synchronous() }
    }

    pub(crate) fn resume(&self, SavedClient { machine, contents, is_synchronous }: SavedClient) {
        if is_synchronous {
            self.make_synchronous();
        }
        self.0.driver.read(|shell, now| {
            assert!(shell.frozen.is_some(), "it would speak before its predecessor had ceased to");
            shell.machine.resume(now.instant, machine);
            shell.contents.machine.resume(contents);
        });
    }

    pub(crate) fn resume_opening(&self, id: OpeningId, saved: SavedOpening) {
        self.0.driver.read(|shell, _| shell.contents.machine.resume_opening(id, saved));
    }
}
