//! The kinds of fault.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::testbed::Testbed;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// kill -9 a holder, and start it again later
    KillHolder,
    /// Kill a holder, then its successor during the takeover
    KillSuccessor,
    /// Kill one end of a migration
    KillMigrating,
    /// Kill a holder that is writing a pack, in a checkpoint or while it repacks
    KillPacking,
    /// Kill two holders together
    KillTwoHolders,
    /// Kill a holder and every standby, which leaves the rank empty for a while
    KillWithStandbys,
    KillStandby,
    KillMonitor,
    /// Kill every server and monitor
    KillEverything,
    KillClient,
    /// SIGTERM, on which a holder hands its rank over
    RestartHolder,
    PauseHolder,
    PauseStandby,
    PauseMonitor,
    PauseClient,
    /// Pause a client for so long that it is evicted, and kill the holder that owes it safe replies
    EvictClient,
    /// Evict a running client with `rankfs client evict`
    EvictByHand,
    /// Cut a server, a monitor or a client off from some or all of the others
    Partition,
    OneWayPartition,
    FlappingPartition,
    /// Cut a holder and some clients off from the monitors, but not from each other, and seldom from the store
    Zombie,
    /// Cut a client off until changes have gone past its cache, and kill a holder before it is back
    MissRevokes,
    /// Kill or pause a holder's witness, or cut it off from the holder
    UpsetWitness,
    /// Kill a holder whose last changes only its witnesses and some cut-off clients know of, and often its successor too
    KillWitnessed,
    /// The same, but a witness misses those changes too
    KillPastWitness,
    /// The same, but the witnesses are killed with the holder, and start again at once
    KillWithWitnesses,
    KillOsd,
    PauseOsd,
    /// Kill an OSD and empty its disk
    WipeOsd,
    /// Pause all of Ceph for 30 s
    PauseStore,
    /// Let the OSDs run only in short turns, so that every answer comes up to 4 s late
    SlowStore,
    /// Cut one server off from one OSD
    CutFromOsd,
    /// Give a pool a quota that it is over, for about 10 s
    FillStore,
    /// Move a process's wall clock by up to a year, either way
    JumpClock,
    /// Turn a standby into a further rank, move directories there, and drain it until it retires
    AddAndDrain,
    // Off by default, for the reason at `usual`. It makes early replies really get lost, and so tests what a sync
    // covers. What it finds beyond the other faults was not measured. Turn it on with `--faults` after a change to
    // syncs or evictions. Journals 156 and 157 have such runs.
    /// Cut the holders off from the store, then kill them, their witnesses and every client, so that nobody replays what they lose
    LoseChanges,
    /// Cut a holder off from all the clients, all the other servers or both, one way or both ways, with packets dropped or refused, until it is replaced
    ShunHolder,
    /// Like partition, with connections refused
    RefusingPartition,
    /// Like zombie, with connections refused
    RefusingZombie,
    /// Stop all that is in one rack: its servers, its monitor, its clients and its OSD
    SilentRack,
    /// Let a holder run only in short turns, with no pause so long that it counts as silent
    LimpHolder,
    /// The same for a standby
    LimpStandby,
    /// The same for a monitor
    LimpMonitor,
}

impl Kind {
    /// The one left out would hold up most of the load until its victims are evicted, and so blunt the others.
    pub fn usual() -> Vec<Kind> {
        Kind::value_variants().iter().copied().filter(|&kind| kind != Kind::LoseChanges).collect()
    }

    /// How often it is drawn. The long ones are rare, so that they leave time for the rest.
    pub fn weight(self) -> u32 {
        use Kind::*;
        match self {
            PauseStore | FillStore | EvictClient => 1,
            WipeOsd | PauseOsd | SlowStore | CutFromOsd | ShunHolder | KillEverything | KillWithStandbys => 2,
            LimpStandby | LimpMonitor => 2,
            KillOsd | KillClient | EvictByHand | AddAndDrain | SilentRack | LimpHolder => 4,
            KillHolder | Partition | Zombie => 16,
            _ => 8,
        }
    }

    pub fn hinders_store(self) -> bool {
        use Kind::*;
        matches!(self, KillOsd | PauseOsd | WipeOsd | PauseStore | SlowStore | FillStore)
    }

    /// What it needs that the testbed does not have.
    pub fn lacks(self, testbed: &Testbed) -> Option<&'static str> {
        use Kind::*;
        match self {
            Partition | OneWayPartition | FlappingPartition | Zombie | LoseChanges | CutFromOsd
            | ShunHolder | RefusingPartition | RefusingZombie | MissRevokes | UpsetWitness
            | KillWitnessed | KillPastWitness | KillWithWitnesses
                if testbed.network.is_none() =>
            {
                Some("root, iproute2, nftables and a store of the run's own")
            }
            JumpClock if testbed.clocks.is_none() => Some("libfaketime"),
            _ if (self.hinders_store() || self == CutFromOsd) && testbed.ceph.is_none() => {
                Some("--store rados, on a Ceph of the run's own")
            }
            _ => None,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
}
