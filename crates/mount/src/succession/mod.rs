//! Handing a live mount to a new process, of this release or the next.
//!
//! The mount starts its *successor* itself, which so gets the same namespaces, control group, limits and log.
//!
//! | | The [`predecessor`] | The [`successor`] |
//! |---|---|---|
//! | 1 | Is [asked](requests), starts the program, and sends it the [`Greeting`] with its descriptors | Connects to the monitors and the store, and starts its keeper. It opens no session |
//! | 2 | Sets new requests aside, and [drains](drain) until nothing is under way and every change is safe | |
//! | 3 | Stops reading requests, freezes its clients, offers the [`Baton`], and sends its tables as [`Parts`] | Loads them, with its own clients frozen |
//! | 4 | Withdraws the offer, if the successor has failed or is late, and serves on | Takes the baton, unless it has been withdrawn |
//! | 5 | Otherwise exits with no goodbye | Connects as the same sessions, and serves the requests that were set aside |
//!
//! Until step 5 the successor has told nothing to the kernel or a rank, and from step 3 the predecessor tells them nothing.
//! So whichever has the baton goes on from a state that is true. To the ranks it is all a short pause, and a broken connection.
//!
//! What is sent is a stored format, whose rules are in [`rankfs_client::saving`]. A new table needs a line in [`Shared::pass`] or below it.

mod baton;
mod channel;
mod drain;
mod predecessor;
mod requests;
mod successor;
mod waiter;

use std::{ffi::OsString, sync::Arc};

use rankfs_fuse::{Agreed, Gate, Readers, Session};
use rankfs_proto::{access::Identity, snapshot::SnapshotId};
use serde::{Deserialize, Serialize};

pub use self::{
    baton::Baton,
    requests::{Listener, Replaced, Wish, replace},
    successor::Predecessor,
    waiter::{WAITER_COMMAND, run_waiter},
};
pub use crate::kernel_cache::{chores::Chore, parts::Parts};
use crate::{Mounted, Traits, fuse::attach::Tripwire, predecessors::SignOfLife, serve::Shared};

/// How a program lets its mount be replaced.
#[derive(Clone, Debug)]
pub struct Succession {
    /// With these, it or its next release calls [`Predecessor::meet`], and then [`Mount::take_over`](crate::Mount::take_over).
    pub arguments: Vec<OsString>,
    /// Whoever started this process takes its end for the mount's. So it then stays, as a [`WAITER_COMMAND`].
    pub is_supervised: bool,
    pub build: &'static str,
    /// Called just before this process ends in favour of its successor.
    pub flush_log: fn(),
}

/// Where one connection's requests come in.
#[derive(Clone)]
pub struct Intake {
    pub gate: Arc<Gate>,
    pub readers: Arc<Readers>,
}

impl Intake {
    pub fn of(session: &Session) -> Intake {
        Intake { gate: session.gate(), readers: session.readers() }
    }
}

/// All of a mount that goes to its successor.
pub struct Estate {
    pub shared: Arc<Shared>,
    pub traits: Traits,
    pub entry: Mounted,
    pub baton: Arc<Baton>,
    pub tripwire: Option<Tripwire>,
    pub sign_of_life: Option<SignOfLife>,
    /// None if it cannot be replaced.
    pub listener: Option<Listener>,
}

/// What is fixed for a mount's life, and so can be sent while it still serves.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Greeting {
    client: ClientsTerms,
    traits: Traits,
    entry: Mounted,
    agreed: Agreed,
    tripwire: Option<Agreed>,
    helpers_secret: i64,
    spills_in: Option<OsString>,
    sign_of_life: Option<OsString>,
    /// The names of the descriptors that come with it.
    files: Vec<String>,
}

/// A successor reads the cluster's folder anew, and must find the same there.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ClientsTerms {
    cluster: String,
    generation: Option<u8>,
    identity: Identity,
    snapshot: Option<SnapshotId>,
}

impl ClientsTerms {
    fn of(client: &rankfs_client::Client) -> ClientsTerms {
        ClientsTerms {
            cluster: client.pools().cluster.to_string(),
            generation: client.map().generation().map(|it| it.0),
            identity: client.identity().clone(),
            snapshot: client.snapshot(),
        }
    }
}

/// From the successor.
#[derive(Serialize, Deserialize)]
enum Report {
    Ready {
        build: String,
    },
    /// It only ends the predecessor's wait. The baton says who serves.
    HasTakenOver,
    Failed(String),
}

/// The requests that have been read and not answered.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OpenRequests {
    own: Vec<bytes::Bytes>,
    tripwires: Vec<bytes::Bytes>,
    canary: Option<rankfs_fuse::RequestId>,
}

impl Estate {
    fn intakes(&self) -> impl Iterator<Item = &Intake> {
        self.shared.intake.get().into_iter().chain(self.tripwire.as_ref().map(Tripwire::intake))
    }

    /// Saves or loads every table.
    fn pass(&self, parts: &mut Parts) {
        parts.pass_all(|parts| {
            self.shared.pass(parts);
            self.tripwire.iter().for_each(|tripwire| tripwire.pass(parts));
        });
    }
}
