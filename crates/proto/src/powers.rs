//! What root of a container may do beyond an ordinary user: Linux's capabilities, over the files whose owner and group
//! its user namespace maps. They are called powers here, since a capability is a client's right to cache.
//!
//! A [`Caller`] is stored in deposits, so it can gain no field. Its powers follow its groups, after a [`NO_ID`].

use std::ops::Range;

use crate::{Caller, Core, Kind, access::NO_ID};

/// As Linux numbers its capabilities.
pub const CHOWN: u32 = 1 << 0;
pub const DAC_OVERRIDE: u32 = 1 << 1;
pub const DAC_READ_SEARCH: u32 = 1 << 2;
pub const FOWNER: u32 = 1 << 3;
pub const FSETID: u32 = 1 << 4;
pub const OVER_FILES: u32 = CHOWN | DAC_OVERRIDE | DAC_READ_SEARCH | FOWNER | FSETID;
/// An overlay makes a file under its caller's ids, with the powers of whoever mounted it. Those cannot be seen, so it gets only
/// what it needs: to use its caller's files and its work directory, which has mode 0, and to replace a whiteout.
pub const OF_AN_OVERLAY: u32 = 1 << 31;

impl Caller {
    pub fn with_powers(mut self, powers: u32, uids: &[Range<u32>], gids: &[Range<u32>]) -> Caller {
        // As the first group, the mark would stand for unknown ones.
        self.groups.extend([self.gid, NO_ID, powers, uids.len() as u32]);
        self.groups.extend(uids.iter().chain(gids).flat_map(|ids| [ids.start, ids.end]));
        self
    }

    /// Its supplementary groups, and the words of its powers.
    pub(crate) fn split_groups(&self) -> (&[u32], &[u32]) {
        match self.groups.iter().skip(1).position(|&group| group == NO_ID) {
            Some(before) => (&self.groups[..=before], &self.groups[before + 2..]),
            None => (&self.groups, &[]),
        }
    }

    /// The same words, for a credential that has no power over root's files.
    pub(crate) fn squashed_powers(&self) -> impl Iterator<Item = u32> {
        let words = self.split_groups().1;
        let sparing_root = words.iter().enumerate().map(|(at, &word)| word.max(u32::from(at >= 2)));
        words.first().map(|_| NO_ID).into_iter().chain(sparing_root)
    }

    pub fn has_power(&self, power: u32, over: &Core) -> bool {
        let powers = self.powers_over(over.uid, over.gid);
        let overlay_needs = || match power {
            DAC_OVERRIDE => over.uid == self.uid || (over.kind, over.mode & 0o777) == (Kind::Directory, 0),
            FOWNER => over.is_whiteout(),
            _ => false,
        };
        powers & power != 0 || (powers & OF_AN_OVERLAY != 0 && overlay_needs())
    }

    pub fn powers_over(&self, uid: u32, gid: u32) -> u32 {
        if self.is_root() {
            return OVER_FILES;
        }
        let [powers, uid_ranges, ranges @ ..] = self.split_groups().1 else { return 0 };
        let maps = |ranges: &[[u32; 2]], id| ranges.iter().any(|&[start, end]| (start..end).contains(&id));
        match ranges.as_chunks().0.split_at_checked(*uid_ranges as usize) {
            Some((uids, gids)) if maps(uids, uid) && maps(gids, gid) => *powers,
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::access::READ;

    fn reads(caller: &Caller, uid: u32, gid: u32) -> bool {
        caller.may(READ, &Core { uid, gid, ..Core::new(Kind::File, 0o040) }).is_ok()
    }

    #[test]
    fn powers_reach_only_what_is_mapped_and_are_no_groups() {
        let ids = [0..10, 100..200];
        for user in [Caller::with_unknown_groups(7, 7), Caller { uid: 7, gid: 7, ..Caller::root() }] {
            let caller = user.clone().with_powers(OVER_FILES, &ids, &ids);
            assert_eq!(caller.has_unknown_groups(), user.has_unknown_groups());
            assert!(reads(&caller, 7, 7) && reads(&caller, 199, 100) && reads(&caller, 0, 0));
            assert!(
                !reads(&caller, 200, 100) && !reads(&caller, 100, 200) && !reads(&caller, 50, OVER_FILES)
            );
            let squashed = caller.squashed();
            assert!(reads(&squashed, 1, 1) && !reads(&squashed, 0, 1) && !reads(&squashed, 1, 0));
        }
    }

    #[test]
    fn an_overlay_cannot_read_others_files() {
        let all = std::slice::from_ref(&(0..NO_ID));
        let caller = Caller::with_unknown_groups(7, 7).with_powers(OF_AN_OVERLAY, all, all);
        assert!(reads(&caller, 7, 8) && !reads(&caller, 8, 8));
    }
}
