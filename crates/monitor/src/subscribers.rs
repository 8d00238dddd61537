//! Pushes the map to clients, a slice at a time, so that beacons are heard in between.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rankfs_proto::{
    Instant,
    control::{Control, MapUpdate, Published, REPEAT_MAP_EVERY, RankMap},
    machine::Conn,
};

use crate::{Out, send};

const SLICE: usize = 512;
/// Subscribers that arrive together are dealt into this many turns.
const TURNS: u32 = 16;

#[derive(Default)]
pub struct Subscribers {
    /// The map alone, which is what a new subscriber gets first.
    bare: Option<Arc<Published>>,
    current: Arc<Published>,
    /// What each has been sent so far.
    sent: BTreeMap<Conn, Arc<Published>>,
    /// The update to `current` that was last worked out, and from what. Nearly all need the same one.
    last_update: Option<(Arc<Published>, Arc<MapUpdate>)>,
    /// When each is next due a repeat.
    due: BTreeMap<Conn, Instant>,
    schedule: BTreeSet<(Instant, Conn)>,
    /// Those that have not been sent the present map.
    behind: Vec<Conn>,
    turn: u32,
}

impl Subscribers {
    pub fn len(&self) -> usize {
        self.due.len()
    }

    /// Says whether it is a new one.
    pub fn add(&mut self, now: Instant, conn: Conn) -> bool {
        let is_new = !self.due.contains_key(&conn);
        if is_new {
            self.turn = self.turn % TURNS + 1;
            self.book(conn, now + REPEAT_MAP_EVERY * self.turn / TURNS);
        }
        is_new
    }

    pub fn remove(&mut self, conn: Conn) {
        self.sent.remove(&conn);
        if let Some(due) = self.due.remove(&conn) {
            self.schedule.remove(&(due, conn));
        }
    }

    /// Says whether the map is new.
    pub fn set_map(&mut self, map: &Arc<RankMap>, successors: Vec<Option<String>>) -> bool {
        let new = self.bare.take_if(|old| old.map.version != map.version).is_some() || self.bare.is_none();
        let bare = self.bare.get_or_insert_with(|| Arc::new(Arc::new(map.without_revoked()).into()));
        (self.current, self.last_update) = (Arc::new(Published { map: bare.map.clone(), successors }), None);
        if new {
            self.behind = self.due.keys().copied().collect();
        }
        new
    }

    /// Says whether there is more to send at once.
    pub fn poll(&mut self, now: Instant, repeat: bool, out: &mut Out) -> bool {
        for _ in 0..SLICE {
            if let Some(conn) = self.behind.pop() {
                self.push(conn, out);
            } else if let Some(&(due, conn)) = self.schedule.first().filter(|(due, _)| *due <= now) {
                self.schedule.pop_first();
                // Keeps its turn, even if the monitor has slept through several.
                let missed = (now - due).as_millis() / REPEAT_MAP_EVERY.as_millis();
                self.book(conn, due + REPEAT_MAP_EVERY * (missed as u32 + 1));
                if repeat {
                    self.push(conn, out);
                }
            } else {
                return false;
            }
        }
        true
    }

    fn book(&mut self, conn: Conn, due: Instant) {
        self.due.insert(conn, due);
        self.schedule.insert((due, conn));
    }

    pub fn push(&mut self, conn: Conn, out: &mut Out) {
        let Some(bare) = self.bare.as_ref().filter(|_| self.due.contains_key(&conn)) else { return };
        let Some(sent) = self.sent.get_mut(&conn) else {
            self.sent.insert(conn, bare.clone());
            return send(out, conn, Control::Map(bare.map.clone()));
        };
        let known = std::mem::replace(sent, self.current.clone());
        self.last_update.take_if(|(from, _)| !Arc::ptr_eq(from, &known));
        let work_out = || (known.clone(), MapUpdate::between(&known, &self.current).into());
        let (_, update) = self.last_update.get_or_insert_with(work_out);
        send(out, conn, Control::MapUpdate(update.clone()));
    }
}
