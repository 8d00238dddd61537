//! Keeping a subscriber's copy of the rank map up to date, by sending only what has changed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{RankMap, RankSlot};
use crate::{Level, RankId};

/// What a monitor has told one connection so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Published {
    pub map: Arc<RankMap>,
    /// By rank, the address of the standby that would most likely take it over. It is only a hint.
    pub successors: Vec<Option<String>>,
}

impl From<Arc<RankMap>> for Published {
    fn from(map: Arc<RankMap>) -> Published {
        Published { map, successors: Vec::new() }
    }
}

/// The default changes nothing, and only shows that the monitor lives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapUpdate {
    map: Option<MapChanges>,
    successors: Option<Splice<Option<String>>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct MapChanges {
    version: u64,
    ranks: Splice<RankSlot>,
    standbys: Splice<String>,
    balancer: bool,
    on_trial: Splice<(RankId, String)>,
    monitors: Splice<String>,
    level: Level,
}

impl MapUpdate {
    pub fn between(old: &Published, new: &Published) -> MapUpdate {
        let RankMap { version, ranks, standbys, balancer, on_trial, monitors, level, revoked: _ } = &*new.map;
        let map = (old.map != new.map).then(|| MapChanges {
            version: *version,
            ranks: Splice::between(&old.map.ranks, ranks),
            standbys: Splice::between(&old.map.standbys, standbys),
            balancer: *balancer,
            on_trial: Splice::between(&old.map.on_trial, on_trial),
            monitors: Splice::between(&old.map.monitors, monitors),
            level: *level,
        });
        let successors =
            (old.successors != new.successors).then(|| Splice::between(&old.successors, &new.successors));
        MapUpdate { map, successors }
    }

    /// `known` must be the outcome of all earlier messages on the same connection.
    pub fn apply(&self, known: &mut Published) {
        if let Some(changes) = &self.map {
            known.map = Arc::new(RankMap {
                version: changes.version,
                ranks: changes.ranks.apply(&known.map.ranks),
                standbys: changes.standbys.apply(&known.map.standbys),
                balancer: changes.balancer,
                on_trial: changes.on_trial.apply(&known.map.on_trial),
                monitors: changes.monitors.apply(&known.map.monitors),
                level: changes.level,
                revoked: Default::default(),
            });
        }
        if let Some(successors) = &self.successors {
            known.successors = successors.apply(&known.successors);
        }
    }
}

/// A list, as so many items from each end of the old one, and what now lies between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Splice<T> {
    front: usize,
    middle: Vec<T>,
    back: usize,
}

impl<T: Clone + PartialEq> Splice<T> {
    fn between(old: &[T], new: &[T]) -> Splice<T> {
        let is_same = |(old, new): &(&T, &T)| old == new;
        let front = old.iter().zip(new).take_while(is_same).count();
        let back = old[front..].iter().rev().zip(new[front..].iter().rev()).take_while(is_same).count();
        Splice { front, middle: new[front..new.len() - back].to_vec(), back }
    }

    fn apply(&self, old: &[T]) -> Vec<T> {
        let back = &old[old.len().saturating_sub(self.back)..];
        old.iter().take(self.front).chain(&self.middle).chain(back).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::control::{ServerId, Service};

    #[test]
    fn a_splice_turns_any_list_into_any_other() {
        let lists = (0..5).flat_map(|length| itertools::repeat_n(0..3, length).multi_cartesian_product());
        for (old, new) in lists.clone().cartesian_product(lists) {
            assert_eq!(Splice::between(&old, &new).apply(&old), new);
        }
    }

    #[test]
    fn a_takeover_among_64_ranks_takes_a_fortieth_of_the_maps_bytes() {
        let address = |n: u64| format!("10.0.{n}.100:7100");
        let server =
            |n| Some(ServerId { name: format!("mds-{n}"), incarnation: u64::MAX - n, address: address(n) });
        let ranks =
            (0..64).map(|n| RankSlot { epoch: 1, holder: server(n), service: Service::Serving }).collect();
        let mut map = RankMap { ranks, standbys: (64..128).map(address).collect(), ..RankMap::default() };
        let mut successors: Vec<_> = map.standbys.iter().cloned().map(Some).collect();
        let mut known = Published { map: map.clone().into(), successors: successors.clone() };
        assert_eq!(MapUpdate::between(&known, &known), MapUpdate::default());

        (map.version, map.ranks[9].epoch, map.ranks[9].holder, successors[9]) = (1, 2, server(73), None);
        map.standbys.remove(9);
        let new = Published { map: map.into(), successors };
        let update = MapUpdate::between(&known, &new);
        update.apply(&mut known);
        assert_eq!(known, new);
        let (whole, changes) =
            (postcard::to_stdvec(&new.map).unwrap(), postcard::to_stdvec(&update).unwrap());
        assert!(40 * changes.len() < whole.len(), "{} of {} bytes", changes.len(), whole.len());
    }
}
