//! A successor's search for the records that its predecessor answered early and did not journal.

use std::time::Duration;

use rankfs_proto::{
    Instant, Role,
    machine::{Conn, Effect},
    witness::{FromWitness, Records, ToWitness},
};

use crate::{Source, Witness};

/// The whole rank waits meanwhile. If it gives up too soon, what dead clients wrote is locked for most of a minute.
const PATIENCE: Duration = Duration::from_secs(1);

/// It asks all the witnesses at once. Any one's tail will do, since an early reply needed them all.
pub struct Recovery {
    /// Those that have yet to answer, with their addresses.
    asked: Vec<(Conn, String)>,
    /// Tails that the caller has yet to try.
    found: Vec<Records>,
    gives_up_at: Instant,
}

impl Recovery {
    /// `sources` are those that the sealed journal names last, and `local` is this server's own witness. It numbers its
    /// connections from `first_dial` up.
    pub fn start<T>(
        now: Instant,
        sources: &[Source],
        local: &mut Witness,
        first_dial: u64,
        out: &mut Vec<Effect<T>>,
    ) -> Recovery {
        let found = Vec::from_iter(sources.iter().find_map(|source| local.take(source.stream, out)));
        let mut asked = Vec::new();
        for (number, Source { address, stream }) in (first_dial..).zip(sources).filter(|_| found.is_empty()) {
            let conn = Conn::Dialed(number);
            out.push(Effect::Dial { conn, address: address.clone(), role: Role::Server });
            out.push(Effect::Send { conn, message: ToWitness::Take(*stream).into() });
            asked.push((conn, address.clone()));
        }
        Recovery { asked, found, gives_up_at: now + PATIENCE }
    }

    pub fn hear(&mut self, conn: Conn, message: FromWitness) {
        if let FromWitness::Tail(Some(records)) = message
            && self.asked.iter().any(|(asked, _)| *asked == conn)
        {
            self.found.push(records);
        }
    }

    /// A witness hangs up once it has answered.
    pub fn closed(&mut self, conn: Conn) {
        self.asked.retain(|(asked, _)| *asked != conn);
    }

    pub fn next_tail(&mut self) -> Option<Records> {
        self.found.pop()
    }

    /// Until when another tail may come. It lies in the past if none can.
    pub fn hopes_until(&self) -> Instant {
        if self.asked.is_empty() { Instant(0) } else { self.gives_up_at }
    }

    pub fn awaited(&self) -> impl Iterator<Item = &str> {
        self.asked.iter().map(|(_, address)| address.as_str())
    }

    pub fn stop<T>(&mut self, out: &mut Vec<Effect<T>>) {
        out.extend(self.asked.drain(..).map(|(conn, _)| Effect::Close { conn }));
    }
}
