//! Where a server or a client looks for the monitors.

use super::RankMap;

/// A process finds its first monitor by its configuration, and after that goes by the rank map. So a monitor can move
/// while servers and mounts run.
///
/// The configured address stays in use as a second choice. The map may be the one that is behind, as when every monitor
/// has moved while the cluster was down, and this machine may know a monitor by another name than its peers do.
///
/// A list that has no configured address, and was in the map before this process began, is not followed. The store may be
/// a copy, and the list that of the original, whose monitors would accept the copy's credentials.
#[derive(Clone, Debug)]
pub struct MonitorList {
    configured: Vec<String>,
    listed: Vec<String>,
    /// As the latest map has it. Empty until there is one.
    in_map: Vec<String>,
    /// Of that map.
    version: u64,
}

impl MonitorList {
    pub fn new(configured: Vec<String>) -> MonitorList {
        MonitorList { listed: configured.clone(), configured, in_map: Vec::new(), version: 0 }
    }

    /// In the monitors' own order, once a map has given it.
    pub fn addresses(&self) -> &[String] {
        &self.listed
    }

    /// Says whether the list has changed.
    pub fn follow(&mut self, map: &RankMap) -> bool {
        if map.version <= self.version || map.monitors.is_empty() {
            return false;
        }
        self.version = map.version;
        if map.monitors == self.in_map {
            return false;
        }
        let is_first = std::mem::replace(&mut self.in_map, map.monitors.clone()).is_empty();
        let is_foreign = is_first && !map.monitors.iter().any(|address| self.configured.contains(address));
        let has_changed = !is_foreign && map.monitors != self.listed;
        if has_changed {
            self.listed = map.monitors.clone();
        }
        has_changed
    }

    /// The address at which to try a monitor, after so many tries in a row have failed.
    pub fn address(&self, index: usize, failures: u32) -> &String {
        let second_choice = self.configured.get(index).filter(|address| !self.listed.contains(address));
        second_choice.filter(|_| failures % 2 == 1).unwrap_or(&self.listed[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words(text: &str) -> Vec<String> {
        text.split_whitespace().map(str::to_owned).collect()
    }

    fn map(version: u64, monitors: &str) -> RankMap {
        RankMap { version, monitors: words(monitors), ..RankMap::default() }
    }

    #[test]
    fn only_a_newer_map_that_has_a_list_changes_it() {
        let mut list = MonitorList::new(words("a b c"));
        let maps = [map(1, ""), map(3, "a b d"), map(2, "a b c"), map(4, "a b d")];
        assert_eq!(maps.map(|map| list.follow(&map)), [false, true, false, false]);
        assert_eq!(list.addresses(), words("a b d"));
    }

    #[test]
    fn a_list_of_strangers_is_followed_only_if_it_is_new() {
        let mut list = MonitorList::new(words("a b c"));
        let maps = [map(1, "d e f"), map(2, "d e f"), map(3, "a b c"), map(4, "g h i")];
        assert_eq!(maps.map(|map| list.follow(&map)), [false, false, false, true]);
    }

    #[test]
    fn a_configured_address_is_tried_in_turn_unless_it_is_another_monitors() {
        let mut list = MonitorList::new(words("c x"));
        list.follow(&map(1, "a b c"));
        let tries = |index| [0, 1, 2].map(|failures| list.address(index, failures).as_str());
        assert_eq!([0, 1, 2].map(tries), [["a", "a", "a"], ["b", "x", "b"], ["c", "c", "c"]]);
    }
}
