//! Passing on the goodbyes that a rank was not there to hear.
//!
//! A process that has closed its client does not stay for a rank that is down. That rank would take the session for a silent
//! node's, and free no deleted file until it had evicted it. Each monitor keeps what it was told, in memory.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Epoch, Instant, RankId,
    control::{Control, RankMap},
    session::SessionToken,
};

use crate::{Out, watch::Watch};

const TELL_EVERY: Duration = Duration::from_secs(2);
/// A holder does not answer. One that has served for this many tellings has had time to journal the first.
const TELLINGS: u32 = 15;
const MAX_GOODBYES: usize = 1 << 18;
/// For each credential, so that one cannot use up the room.
const MAX_FOR_EACH: usize = MAX_GOODBYES / 4;
const MAX_IN_A_MESSAGE: usize = 4 << 10;

/// By the name of the credential.
#[derive(Default)]
pub struct Goodbyes {
    kept: BTreeMap<String, BTreeMap<(RankId, SessionToken), Told>>,
    next_telling: Instant,
}

/// How often the holder of one epoch has been told.
#[derive(Default)]
struct Told {
    epoch: Epoch,
    times: u32,
}

impl Goodbyes {
    pub fn hear(&mut self, credential: &str, rank: RankId, session: SessionToken) {
        if self.kept.values().map(BTreeMap::len).sum::<usize>() < MAX_GOODBYES {
            let own = self.kept.entry(credential.to_owned()).or_default();
            if own.len() < MAX_FOR_EACH {
                own.entry((rank, session)).or_default();
            }
        }
    }

    pub fn pass_on(&mut self, now: Instant, map: &RankMap, watch: &Watch, out: &mut Out) {
        if self.kept.is_empty() || now < self.next_telling {
            return;
        }
        self.next_telling = now + TELL_EVERY;
        let serving = map.living().filter_map(|rank| {
            let slot = &map.ranks[usize::from(rank)];
            let holder = slot.holder.as_ref().filter(|holder| watch.is_active(now, holder))?;
            Some((rank, (holder, slot.epoch, Vec::new())))
        });
        let mut messages: BTreeMap<_, _> = serving.collect();
        self.kept.retain(|credential, own| {
            own.retain(|&(rank, session), told| {
                if let Some((_, epoch, message)) = messages.get_mut(&rank)
                    && message.len() < MAX_IN_A_MESSAGE
                {
                    message.push((credential.clone(), session));
                    *told =
                        Told { epoch: *epoch, times: if told.epoch == *epoch { told.times + 1 } else { 1 } };
                }
                told.times < TELLINGS && map.living().any(|living| living == rank)
            });
            !own.is_empty()
        });
        for (holder, _, message) in messages.into_values().filter(|(.., message)| !message.is_empty()) {
            watch.tell(now, holder, &Control::Goodbyes(message), out);
        }
    }
}
