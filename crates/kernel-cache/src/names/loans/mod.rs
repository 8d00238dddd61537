//! Lends busy directories' names to the kernel, which then steps into them with no look-up.
//!
//! The kernel measures a timeout by a clock that lags after the machine has been paused. So a name is lent for good, and loans
//! rest on another rule: **the kernel checks a directory before it uses any name in it, and that check is answered only once no
//! such name is out of date.** Attributes are never lent, so each check is a request. A mount that is stopped or cut off then
//! shows nothing old, and no other node waits for a loan.
//!
//! - The client's machine says which loans have ended, and the [`book`] then has those names *in doubt*.
//! - A check of their directory waits until the cache vouches for them again, or until their [`recall`].
//! - Some [`walks`] need a look-up even of a name that is right.
//!
//! Files, symbolic links and absent names are never lent. See journals 220 and 334.

mod book;
mod recall;
mod walks;

use std::{sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use rankfs_client::{Client, Receipt, Step};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Core, Name};
use tokio::{sync::Notify, time::timeout};

use self::{book::Book, recall::Errand};
use crate::Kernel;
use crate::parts::Parts;

/// Mostly a lease has only lapsed, and asking is far cheaper than a recall. But the caller may have no need of that rank.
const PATIENCE_WITH_A_RANK: Duration = Duration::from_millis(20);

pub struct Loans {
    kernel: Arc<Kernel>,
    book: Mutex<Book>,
    errand: Mutex<Option<Errand>>,
    /// For one errand at a time.
    turn: tokio::sync::Mutex<()>,
    recalled: Notify,
}

impl Loans {
    pub fn new(client: Client, kernel: Arc<Kernel>) -> Arc<Loans> {
        Arc::new(Loans {
            book: Mutex::new(Book::new(client, kernel.clone())),
            kernel,
            errand: Mutex::default(),
            turn: tokio::sync::Mutex::default(),
            recalled: Notify::new(),
        })
    }

    /// For any answer after which a walk goes on, so that it meets nothing that is older than that answer.
    pub fn review(&self) -> Receipt {
        self.book.lock().review()
    }

    pub fn is_at_rest(&self) -> bool {
        !self.book.lock().is_recalling_any()
    }

    pub fn pass(self: &Arc<Self>, parts: &mut Parts) {
        parts.pass(
            "loans",
            || self.book.lock().save(),
            |saved| {
                let mut book = self.book.lock();
                book.resume(saved);
                book.walks.keys().for_each(|&thread| drop(tokio::spawn(self.clone().await_end(thread))));
            },
        );
    }

    fn reviewed(&self) -> MutexGuard<'_, Book> {
        let mut book = self.book.lock();
        book.review();
        book
    }

    /// For a look-up that has found a directory. `answer` is told whether the kernel may keep the name.
    pub fn answer_look_up(
        self: &Arc<Self>,
        thread: u32,
        place: (INodeNo, Name),
        (id, step): (INodeNo, Step),
        answer: impl FnOnce(bool),
    ) {
        let mut book = self.reviewed();
        book.note_request(thread);
        if let Some(old) = book.name_to_make_room(id, place.0) {
            self.begin_recall(&mut book, old);
        }
        if book.lend_name(thread, place, id, step) {
            // Under the lock, so that no recall can overtake it.
            answer(true);
        } else {
            drop(book);
            answer(false);
        }
    }

    /// The last thing before any answer with a directory's attributes.
    pub async fn end_check(self: &Arc<Self>, thread: u32, id: INodeNo, core: &Core) {
        let mut has_asked = false;
        loop {
            let recalled = self.recalled.notified();
            let asking = {
                let mut book = self.reviewed();
                book.note_request(thread);
                if book.must_refuse_a_walk(core) {
                    book.doubt_names_in(id);
                }
                let in_doubt = book.settle_names_in(id);
                if in_doubt.is_empty() {
                    return;
                }
                if has_asked {
                    in_doubt.iter().for_each(|&name| self.begin_recall(&mut book, name));
                }
                (!has_asked).then(|| book.ask_about(&in_doubt))
            };
            if let Some(asking) = asking {
                _ = timeout(PATIENCE_WITH_A_RANK, asking).await;
                has_asked = true;
                continue;
            }
            // Any other check is followed by no look-up, or comes after a walk's. It may hold a lock that the recall needs.
            if crate::callers::stack(thread).await.is_some_and(|stack| !stack.walks()) {
                return;
            }
            recalled.await;
        }
    }

    /// Stands for the end of a check, unless that would wait. Says whether it [vouches for the way](Self::vouches_for_way_to).
    pub fn settle_without_waiting(&self, thread: u32, id: INodeNo) -> Option<bool> {
        let mut book = self.reviewed();
        book.note_request(thread);
        book.settle_names_in(id).is_empty().then(|| book.has_names_above(id))
    }

    /// The thread has taken in any name that it was last lent.
    pub fn note_request(&self, thread: u32) {
        self.book.lock().note_request(thread);
    }

    pub fn doubts_a_name_in(&self, dir: INodeNo) -> bool {
        self.reviewed().doubts_a_name_in(dir)
    }

    /// Whether all the names above a directory are lent, which shows that it is still where the kernel has it.
    pub fn vouches_for_way_to(&self, id: INodeNo) -> bool {
        self.reviewed().has_names_above(id)
    }
}
