//! Keeps the kernel from caching access control lists.
//!
//! Its copy has no lifetime, and it shows that copy to any call that has no look-up, such as `fgetxattr`. But it caches an
//! answer only if the inode has not been invalidated since it asked (`__get_acl`). So each answer follows a notice.
//!
//! The same notice makes the kernel discard the attributes that are on their way to other threads. That is harmless while
//! they hold nothing new. After a change of mode or owner it could go on for ever, and the kernel would judge by the old ones.
//! So then the notices wait until it has taken the new ones in.

use std::time::{Duration, Instant};

use rankfs_client::saving::ages;
use rankfs_fuse::INodeNo;
use serde::{Deserialize, Serialize};

use super::{links::TAKEN_IN_WITHIN, wide_modes::Keeping};
use crate::{Kernel, callers, nodes::inodes::Known};

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// Long enough for a walk to go from a look-up to its check.
const QUIET_AFTER: Duration = Duration::from_millis(10);
/// Later answers prove nothing, which costs at most the wait for one of these threads.
const MAX_ANSWERS: usize = 64;

/// A new mode or owner, which the kernel has been told and may not have taken in.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct News {
    #[serde(with = "ages")]
    told_at: Instant,
    #[serde(with = "ages")]
    last_told_at: Instant,
    /// The thread that was given each answer since.
    told_to: Vec<u32>,
    /// A thread's first request may be older than the last notice. Then only its second answer is sure to count.
    answers_needed: usize,
}

impl News {
    pub fn new(last_notice: Option<Instant>) -> News {
        let follows_a_notice = last_notice.is_some_and(|at| at.elapsed() < TAKEN_IN_WITHIN);
        News {
            told_at: Instant::now(),
            last_told_at: Instant::now(),
            told_to: Vec::new(),
            answers_needed: 1 + usize::from(follows_a_notice),
        }
    }

    pub fn note_told(&mut self, thread: u32) {
        if self.told_to.len() < MAX_ANSWERS {
            self.told_to.push(thread);
            self.last_told_at = Instant::now();
        }
    }

    pub fn is_old(&self) -> bool {
        self.told_at.elapsed() >= TAKEN_IN_WITHIN
    }

    /// Whether a thread has surely dealt with enough answers. It has with all but its last, and with that if it is the `asker`.
    fn is_taken_in(&self, asker: u32) -> bool {
        let dealt_with =
            |thread| self.told_to.iter().filter(|&&it| it == thread).count() - usize::from(thread != asker);
        self.told_to.iter().any(|&thread| dealt_with(thread) >= self.answers_needed) || self.is_old()
    }

    /// Whether no proof is on its way, as when all who were told are waiting for a list. A notice then has nothing to spoil.
    fn is_quiet(&self, asker: u32) -> bool {
        let may_run =
            |thread| matches!(callers::is_runnable(thread), Ok(true) | Err(callers::Unknown::Failed));
        self.last_told_at.elapsed() >= QUIET_AFTER
            && !self.told_to.iter().any(|&thread| thread != asker && may_run(thread))
    }
}

impl Kernel {
    /// Must come between this thread's request for a list and the answer.
    pub async fn forbid_keeping_acl(&self, id: INodeNo, thread: u32) {
        while !self.try_to_forbid_keeping_acl(id, thread) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// The same, but false if it would have to wait.
    pub fn try_to_forbid_keeping_acl(&self, id: INodeNo, thread: u32) -> bool {
        let must_wait = self.inodes.with(id, |known| {
            known.permissions.news.take_if(|news| news.is_taken_in(thread));
            let must_wait = known.permissions.news.as_ref().is_some_and(|news| !news.is_quiet(thread));
            if !must_wait {
                known
                    .permissions
                    .news
                    .iter_mut()
                    .for_each(|news| (news.told_to, news.answers_needed) = (Vec::new(), 2));
                self.forbid_keeping(id, known, thread);
            }
            must_wait
        });
        !must_wait
    }

    /// The notice goes under the inode's lock, so that no news can come in between.
    pub(super) fn forbid_keeping(&self, id: INodeNo, known: &mut Known, thread: u32) {
        // It may spoil the answer that the helper is getting, which must then ask again.
        if let Keeping::Cleared { .. } = known.permissions.keeping {
            known.permissions.keeping = Keeping::Unknown;
        }
        known.permissions.note_notice();
        known.links.note_notice(thread);
        self.drop_pending_answers(id);
    }
}

#[test]
fn just_after_a_notice_only_a_threads_second_answer_shows_that_the_kernel_has_the_news() {
    let soon = Instant::now() + Duration::from_secs(3600);
    for (last_notice, after_one) in [(None, true), (Some(soon), false)] {
        let mut news = News { told_at: soon, ..News::new(last_notice) };
        [7, 8].into_iter().for_each(|thread| news.note_told(thread));
        assert_eq!([news.is_taken_in(7), news.is_taken_in(9)], [after_one, false]);
        news.note_told(7);
        assert!(news.is_taken_in(7));
    }
}
