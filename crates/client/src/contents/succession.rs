//! Letting another process go on with the open files. It must [be idle](Contents::is_idle), so no byte is ever passed.

use std::collections::BTreeSet;

use rankfs_proto::block::BlockName;
use serde::{Deserialize, Serialize, de::IgnoredAny};

use super::{
    Contents, OpeningId,
    failures::{Failures, SavedFailures},
    file::{Opening, SavedFile},
};
use crate::SessionId;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedContents {
    losses: u64,
    failures: SavedFailures,
    told: BTreeSet<u32>,
    /// Only 0.3.0 saves this. It has committed their lines, since it is idle.
    #[serde(default, skip_serializing, rename = "own_logs")]
    _own_logs: IgnoredAny,
    free_blocks: Vec<(SessionId, Vec<BlockName>)>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedOpening {
    opening: Opening,
    file: SavedFile,
}

impl SavedOpening {
    pub fn opener(&self) -> &rankfs_proto::Caller {
        &self.opening.caller
    }

    pub fn handle(&self) -> rankfs_proto::Handle {
        self.opening.file
    }
}

impl Contents {
    pub fn save(&self) -> SavedContents {
        #[rustfmt::skip]
        let Contents {
            losses, failures, told, reservations,
            // Each opening is saved by its owner.
            files: _, openings: _, last_opening: _, streams: _,
            // The successor has its own.
            settings: _, now: _, keys: _, retired_serial: _, layouts: _, fetcher: _, neighbours: _,
            // There are none while it is idle.
            outbox: _, ops: _, woken_ops: _, woken_files: _, due: _, written: _, held: _, stalled: _, buffers: _, gathering: _,
            writers: _, stored: _, uploads: _, uploaders: _, compacting: _, unreported_losses: _,
        } = self;
        SavedContents {
            losses: *losses,
            failures: failures.save(),
            told: told.clone(),
            _own_logs: IgnoredAny,
            free_blocks: reservations.save(),
        }
    }

    pub fn resume(
        &mut self,
        SavedContents { losses, failures, told, free_blocks, _own_logs }: SavedContents,
    ) {
        (self.losses, self.failures, self.told) = (losses, Failures::resume(failures), told);
        self.reservations.resume(free_blocks);
    }

    pub fn save_opening(&self, id: OpeningId) -> SavedOpening {
        let opening = &self.openings[&id];
        let (caller, sealed) = (opening.caller.clone(), opening.sealed.clone());
        SavedOpening {
            opening: Opening { caller, sealed, read_ahead: <_>::default(), ..*opening },
            file: self.files[&opening.file.ino].save(),
        }
    }

    /// For an opening that has just been made in its place.
    pub fn resume_opening(&mut self, id: OpeningId, SavedOpening { opening, file }: SavedOpening) {
        self.files.entry(opening.file.ino).and_modify(|it| it.resume(file));
        self.openings.insert(id, opening);
    }
}
