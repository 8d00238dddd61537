//! The witness itself. It may forget a stream at any time, since it then says that it does not know it.

use std::collections::BTreeMap;

use rankfs_proto::{
    Instant,
    machine::{Conn, Effect},
    mark,
    probe::Breach,
    witness::{FromWitness, Records, StreamId, ToWitness},
};

use crate::tail::{MAX_TAIL_BYTES, Tail};

/// Beyond either, the streams that have been quiet for longest are forgotten.
const MAX_STREAMS: usize = 1024;
const MAX_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Witness {
    streams: BTreeMap<StreamId, Kept>,
    /// The streams that have not ended.
    open: BTreeMap<Conn, StreamId>,
    bytes: usize,
}

struct Kept {
    conn: Conn,
    tail: Tail,
    heard: Instant,
}

impl Witness {
    /// Whether it is the connection of a stream.
    pub fn owns(&self, conn: Conn) -> bool {
        self.open.contains_key(&conn)
    }

    /// The caller has made sure that a server sent it.
    pub fn hear<T>(&mut self, now: Instant, conn: Conn, message: ToWitness, out: &mut Vec<Effect<T>>) {
        match (message, self.open.get(&conn)) {
            (ToWitness::Open(id), None) if !self.streams.contains_key(&id) => self.open(now, conn, id, out),
            (ToWitness::Keep { records, durable }, Some(&id)) => self.keep(now, id, records, durable, out),
            (ToWitness::Take(id), None) => {
                let tail = FromWitness::Tail(self.take(id, out));
                out.extend([Effect::Send { conn, message: tail.into() }, Effect::Close { conn }]);
            }
            _ => self.end(conn, out),
        }
        while (self.streams.len() > MAX_STREAMS || self.bytes > MAX_BYTES)
            && let Some((&quietest, _)) = self.streams.iter().min_by_key(|(_, kept)| kept.heard)
        {
            self.forget(quietest, out);
        }
    }

    /// The stream's records stay, since its holder may have died.
    pub fn closed(&mut self, conn: Conn) {
        self.open.remove(&conn);
    }

    /// Ends the stream, and returns its records. They stay here too, in case the successor dies with them.
    pub fn take<T>(&mut self, id: StreamId, out: &mut Vec<Effect<T>>) -> Option<Records> {
        let Some(kept) = self.streams.get_mut(&id) else {
            return Breach::RestartedWitnessAnswers.planted().then(Records::default);
        };
        let (conn, records) = (kept.conn, kept.tail.beyond(0));
        if Breach::WitnessForgetsOnceAsked.planted() {
            self.bytes -= std::mem::take(&mut kept.tail).bytes();
        }
        if self.owns(conn) && !Breach::WitnessNotFenced.planted() {
            mark!("witness: cuts off a deposed holder");
            self.end(conn, out);
        }
        Some(records)
    }

    fn open<T>(&mut self, now: Instant, conn: Conn, id: StreamId, out: &mut Vec<Effect<T>>) {
        // A holder opens streams only when no successor of its own could want an earlier epoch's tail.
        let earlier = StreamId { epoch: 0, number: 0, ..id }..StreamId { number: 0, ..id };
        for old in self.streams.range(earlier).map(|(&old, _)| old).collect::<Vec<_>>() {
            self.forget(old, out);
        }
        self.streams.insert(id, Kept { conn, tail: Tail::default(), heard: now });
        self.open.insert(conn, id);
        out.push(Effect::Send { conn, message: FromWitness::Kept { through: 0 }.into() });
    }

    fn keep<T>(
        &mut self,
        now: Instant,
        id: StreamId,
        records: Option<Records>,
        durable: u64,
        out: &mut Vec<Effect<T>>,
    ) {
        let Kept { conn, tail, heard } = self.streams.get_mut(&id).expect("an open stream is kept");
        self.bytes -= tail.bytes();
        records.into_iter().for_each(|records| tail.push(records));
        tail.forget_through(durable);
        self.bytes += tail.bytes();
        *heard = now;
        if tail.bytes() > MAX_TAIL_BYTES {
            tracing::warn!(?id, "a holder has sent a longer tail than a witness keeps");
            return self.forget(id, out);
        }
        out.push(Effect::Send { conn: *conn, message: FromWitness::Kept { through: tail.last() }.into() });
    }

    fn end<T>(&mut self, conn: Conn, out: &mut Vec<Effect<T>>) {
        self.closed(conn);
        out.push(Effect::Close { conn });
    }

    fn forget<T>(&mut self, id: StreamId, out: &mut Vec<Effect<T>>) {
        let Some(Kept { conn, tail, .. }) = self.streams.remove(&id) else { return };
        self.bytes -= tail.bytes();
        if self.owns(conn) {
            self.end(conn, out);
        }
    }
}
