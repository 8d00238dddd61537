//! All that the monitors have decided, and its form in the store.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use itertools::Itertools;
use rankfs_proto::{
    Level, RankId,
    control::{
        Cause, GoodBackup, MAP_FORMAT, MAP_MAGIC, MAP_OBJECT, Orders, Rack, RankMap, RankMap4, RankMap8,
        RankSlot, Reached, ServerId, Service, Takeover,
    },
    ids::{Generation, MAX_RANKS},
    level::Misfit,
    token::ClusterKey,
};
use rankfs_store::StoreError;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// A holder uses the first one or two that answer.
const MAX_WITNESSES_OFFERED: usize = 6;
/// The same record, and then its backups.
const FORMAT_WITH_BACKUPS: u16 = MAP_FORMAT + 1;

/// Servers read its first three fields too, by [`RankMap::from_object`]. The parameters are for older formats.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record<Map = RankMap, Racks = BTreeMap<ServerId, Rack>> {
    /// Rises with each record. The map has a version of its own, since most records leave it alone.
    pub version: u64,
    /// The object's epoch and position while it holds this record. What the object itself says here is ignored.
    pub guard: (u64, u64),
    pub map: Arc<Map>,
    /// It never changes, and only servers are told it.
    pub key: ClusterKey,
    /// Indexed like the map's ranks.
    pub notes: Vec<RankDetails>,
    pub follows: BTreeMap<ServerId, RankId>,
    pub takeovers: VecDeque<Takeover>,
    /// For each rank that is known to have served. It is brought up to date only when the record changes anyway.
    pub reached: BTreeMap<RankId, Reached>,
    /// How many monitors the last leader's list had. A map of format 4 does not have the list itself.
    pub monitors: usize,
    /// Of the holders and followers that have one. They are here so that all monitors offer a holder the same witnesses.
    pub racks: Racks,
    #[serde(skip)]
    pub backups: Vec<GoodBackup>,
}

/// What clients need not know of a rank. Each new holder starts with a fresh one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankDetails {
    pub handover: Option<Handover>,
    /// The last holder found damage, and this one is the second opinion.
    pub suspect: bool,
    /// Two holders in a row found damage, so the rank is given to no other.
    pub damage: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handover {
    /// Waiting for a standby to catch up with the journal.
    Warming,
    Ordered,
}

/// Why an object gives no record.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// It is sound, and nothing may be put in its place.
    #[error("{}", Misfit::Outdated { own: Level::NEWEST, cluster: *.0 })]
    Later(Level),
    #[error("{0}")]
    Other(String),
}

impl From<String> for Unreadable {
    fn from(why: String) -> Unreadable {
        Unreadable::Other(why)
    }
}

impl From<Unreadable> for String {
    fn from(why: Unreadable) -> String {
        why.to_string()
    }
}

impl Record {
    pub fn first(ranks: u16, key: ClusterKey, level: Level) -> Record {
        let mut record = Record {
            key,
            map: Arc::new(RankMap { balancer: true, level, ..RankMap::default() }),
            ..Record::default()
        };
        record.add_ranks(usize::from(ranks.clamp(1, MAX_RANKS)));
        Arc::make_mut(&mut record.map).version = 1;
        record
    }

    /// As much of a record as a server's orders show. The monitors can decide the rest afresh.
    pub fn from_orders(Orders { version, map, key, .. }: Orders) -> Record {
        Record {
            version,
            notes: vec![RankDetails::default(); map.ranks.len()],
            map,
            key,
            ..Record::default()
        }
    }

    pub fn add_ranks(&mut self, count: usize) {
        let total = self.notes.len() + count;
        let epoch = Generation::start_before(self.map.ranks.first().map_or(0, |slot| slot.epoch));
        let vacant = RankSlot { epoch, holder: None, service: Service::Serving };
        Arc::make_mut(&mut self.map).ranks.resize(total, vacant);
        self.notes.resize(total, RankDetails::default());
    }

    pub fn holders(&self) -> impl Iterator<Item = &ServerId> {
        self.map.ranks.iter().filter_map(|slot| slot.holder.as_ref())
    }

    pub fn takeovers_since<'a>(&'a self, before: Option<&'a Record>) -> impl Iterator<Item = &'a Takeover> {
        self.takeovers.iter().filter(move |takeover| {
            let slot = before.and_then(|old| old.map.ranks.get(usize::from(takeover.rank)));
            slot.is_none_or(|slot| slot.epoch < takeover.epoch)
        })
    }

    /// Whether it takes a rank from a holder that may yet turn out to be well.
    pub fn deposes_since(&self, before: &Record) -> bool {
        use Cause::{CutFromPeers, Deaf, Exited, Limping, Silent, SlowReplay, StoreUnreachable, Unreachable};
        self.takeovers_since(Some(before)).any(|it| {
            matches!(
                it.cause,
                Exited | Silent | StoreUnreachable | Deaf | Unreachable | CutFromPeers | Limping | SlowReplay
            )
        })
    }

    pub fn orders_for(&self, server: &ServerId) -> Orders {
        let rank = self.map.held_by(server).map(|(rank, _)| rank);
        let held = rank.and_then(|rank| self.notes.get(usize::from(rank)));
        Orders {
            version: self.version,
            map: self.map.clone(),
            key: self.key,
            follow: self.follows.get(server).copied(),
            hand_over: held.is_some_and(|note| note.handover == Some(Handover::Ordered)),
            witnesses: rank.map(|rank| self.witnesses_for(rank, server)).unwrap_or_default(),
            probe: Vec::new(),
            reached: rank.and_then(|rank| self.reached.get(&rank).copied()),
            missed_by: 0,
        }
    }

    /// Above all, a witness should not fail with the holder. The rank's own standby then comes first, since it can adopt
    /// the tail without asking anybody. Other holders come last, since they are busy.
    fn witnesses_for(&self, rank: RankId, holder: &ServerId) -> Vec<String> {
        let mut others: Vec<_> =
            self.follows.keys().chain(self.holders()).filter(|it| *it != holder).collect();
        // So that the ranks do not all choose the same stranger.
        let turn = usize::from(rank).checked_rem(others.len()).unwrap_or(0);
        others.rotate_left(turn);
        others.sort_by_key(|&other| {
            let follows = self.follows.get(other);
            (self.nearness(holder, other), follows != Some(&rank), follows.is_none())
        });
        let addresses = others.into_iter().map(|other| other.address.clone());
        addresses.filter(|address| *address != holder.address).unique().take(MAX_WITNESSES_OFFERED).collect()
    }

    pub fn is_coherent(&self) -> bool {
        // No cluster counts so far, and one that began there could overflow.
        let mut counters =
            self.map.ranks.iter().map(|slot| slot.epoch).chain([self.version, self.map.version]);
        counters.all(|counter| counter <= u64::MAX / 2)
            && self.notes.len() == self.map.ranks.len()
            && self.notes.len() <= usize::from(MAX_RANKS)
    }

    pub fn encode(&self) -> Bytes {
        let header = [MAP_MAGIC.as_slice(), &FORMAT_WITH_BACKUPS.to_le_bytes()].concat();
        let mut bytes = postcard::to_extend(&(self, &self.backups), header).expect("a record always encodes");
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        bytes.into()
    }

    /// For whoever replaces a copy that is damaged, which this gives as None.
    pub fn decode_copy(bytes: &[u8]) -> Result<Option<Record>, StoreError> {
        match Record::decode(bytes) {
            Err(later @ Unreadable::Later(_)) => Err(StoreError::Unknown(later.to_string())),
            other => Ok(other.ok()),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Record, Unreadable> {
        if let Some(map) = RankMap::from_object(bytes).filter(|map| map.level > Level::NEWEST) {
            return Err(Unreadable::Later(map.level));
        }
        let damaged = |how| {
            Unreadable::Other(format!("the object `{MAP_OBJECT}` is damaged ({how}): restore it from a copy"))
        };
        let (body, checksum) = bytes.split_last_chunk().ok_or_else(|| damaged("too short"))?;
        if crc32c::crc32c(body) != u32::from_le_bytes(*checksum) {
            return Err(damaged("wrong checksum"));
        }
        let header = body.strip_prefix(MAP_MAGIC).and_then(<[u8]>::split_first_chunk);
        let (format, fields) = header.ok_or_else(|| damaged("not a rank map"))?;
        let record = match u16::from_le_bytes(*format) {
            4 => Record::<RankMap4, ()>::upgraded(fields, |()| BTreeMap::new()),
            5 => Record::<RankMap8, ()>::upgraded(fields, |()| BTreeMap::new()),
            6..=8 => Record::<RankMap8>::upgraded(fields, |racks| racks),
            MAP_FORMAT => postcard::from_bytes(fields).ok(),
            FORMAT_WITH_BACKUPS => {
                postcard::from_bytes(fields).ok().map(|(record, backups)| Record { backups, ..record })
            }
            format => {
                return Err(format!(
                    "the rank map has format {format}, and this monitor reads only 4 to {FORMAT_WITH_BACKUPS}: run the rankfs that wrote it"
                ).into());
            }
        };
        record.filter(Record::is_coherent).ok_or_else(|| damaged("malformed"))
    }
}

impl<Map: Into<RankMap> + DeserializeOwned, Racks: DeserializeOwned> Record<Map, Racks> {
    fn upgraded(fields: &[u8], upgrade: impl Fn(Racks) -> BTreeMap<ServerId, Rack>) -> Option<Record> {
        let Self { version, guard, map, key, notes, follows, takeovers, reached, monitors, racks, backups } =
            postcard::from_bytes(fields).ok()?;
        let map = Arc::new(Arc::into_inner(map)?.into());
        Some(Record {
            version,
            guard,
            map,
            key,
            notes,
            follows,
            takeovers,
            reached,
            monitors,
            racks: upgrade(racks),
            backups,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_or_missing_byte_is_noticed() {
        let bytes = Record::first(3, ClusterKey([7; 32]), Level::NEWEST).encode();
        assert_eq!(Record::decode(&bytes), Ok(Record::first(3, ClusterKey([7; 32]), Level::NEWEST)));
        for at in 0..bytes.len() {
            let mut flipped = bytes.to_vec();
            flipped[at] ^= 1;
            assert!(Record::decode(&flipped).unwrap_err().to_string().contains("damaged"));
            assert!(Record::decode(&bytes[..at]).unwrap_err().to_string().contains("damaged"));
        }
    }

    #[test]
    fn a_server_finds_the_map_in_a_record() {
        let record =
            Record { version: 300, guard: (5, 700), ..Record::first(3, ClusterKey([7; 32]), Level::NEWEST) };
        let bytes = record.encode();
        assert_eq!(RankMap::from_object(&bytes).as_ref(), Some(&*record.map));
        assert_eq!(RankMap::from_object(&bytes[..bytes.len() - 1]), None);
    }

    #[test]
    fn witnesses_are_on_other_hosts_first_and_among_those_the_ranks_standby_is_first() {
        let server =
            |address: &str| ServerId { name: address.into(), incarnation: 1, address: address.into() };
        let mut record = Record::first(2, ClusterKey::default(), Level::NEWEST);
        let ranks = &mut Arc::make_mut(&mut record.map).ranks;
        (ranks[0].holder, ranks[1].holder) = (Some(server("a:1")), Some(server("b:1")));
        assert_eq!(record.orders_for(&server("a:1")).witnesses, ["b:1"]);

        record.follows.extend([(server("a:2"), 0), (server("c:1"), 1), (server("d:1"), 0)]);
        assert_eq!(record.orders_for(&server("a:1")).witnesses, ["d:1", "c:1", "b:1", "a:2"]);
        assert_eq!(record.orders_for(&server("b:1")).witnesses[0], "c:1");
        assert!(record.orders_for(&server("c:1")).witnesses.is_empty());
    }

    #[test]
    fn a_counter_that_is_about_to_overflow_is_refused() {
        let harms: [fn(&mut Record); 3] = [
            |record| record.version = u64::MAX,
            |record| Arc::make_mut(&mut record.map).version = u64::MAX,
            |record| Arc::make_mut(&mut record.map).ranks[0].epoch = u64::MAX,
        ];
        for harm in harms {
            let mut record = Record::first(1, ClusterKey::default(), Level::NEWEST);
            harm(&mut record);
            assert!(Record::decode(&record.encode()).unwrap_err().to_string().contains("malformed"));
        }
    }

    #[test]
    fn a_record_from_before_racks_and_levels_is_read() {
        let record = Record { monitors: 3, ..Record::first(3, ClusterKey([7; 32]), Level::NONE) };
        let Record { version, guard, map, key, notes, follows, takeovers, reached, monitors, .. } = &record;
        let header = [MAP_MAGIC.as_slice(), &5u16.to_le_bytes()].concat();
        let mut bytes = postcard::to_extend(&(version, guard, map), header).unwrap();
        assert_eq!(bytes.pop(), Some(0), "the level comes last in the map");
        bytes = postcard::to_extend(&(key, notes, follows, takeovers, reached, monitors), bytes).unwrap();
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        assert_eq!(Record::decode(&bytes), Ok(record));
    }

    #[test]
    fn a_record_of_a_later_level_is_neither_read_nor_taken_for_damaged() {
        let later = Level(Level::NEWEST.0 + 1);
        let bytes = Record::first(3, ClusterKey::default(), later).encode();
        assert_eq!(Record::decode(&bytes), Err(Unreadable::Later(later)));
        assert!(Record::decode_copy(&bytes).is_err());
    }

    #[test]
    fn a_later_format_is_refused_by_name() {
        let mut bytes = [MAP_MAGIC.as_slice(), &(FORMAT_WITH_BACKUPS + 1).to_le_bytes()].concat();
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        assert!(
            Record::decode(&bytes)
                .unwrap_err()
                .to_string()
                .contains(&format!("format {},", FORMAT_WITH_BACKUPS + 1))
        );
    }
}
