//! Lends busy directories' names and attributes to the kernel, which then walks through them with no trip.
//!
//! The kernel measures a timeout by a clock that lags after the machine has been paused. So loans rest on another rule:
//! **a walk begins with a request, and that is answered only once no loan is out of date.** A mount that is stopped or cut off
//! then shows nothing old, and no other node waits for a loan.
//!
//! - A walk begins with a check of its first directory, a *start*. That is a request, because no start's attributes are lent.
//!   [`walks`] looks at each caller's system call, and so sees starts come about. A [`search`] ends them.
//! - The client's machine says which loans have ended. The [`book`] takes attributes back at once, by a notice.
//! - A name that has ended is *in doubt*. Its directory's attributes are taken back, and a check of that directory waits until
//!   the cache vouches for the name again, or until its [`recall`].
//!
//! A program that tries can still make a start with no request at all: it mounts something on a descriptor, leaves that by `..`,
//! and does the same again. So there is a second defence. Attributes are lent only for a short term, which ends before the
//! leases of the names behind them, and they are taken back before a revoke is answered.
//!
//! Files, symbolic links and absent names are never lent. See journals 220 and 250.

mod book;
mod recall;
mod search;
mod walks;

use std::{sync::Arc, time::Duration};

use fuser::INodeNo;
use parking_lot::{Mutex, MutexGuard};
use rankfs_client::{Client, Step};
use rankfs_proto::{Attr, Name};
use tokio::{sync::Notify, time::timeout};

use self::{book::Book, recall::Errand};
use crate::{kernel::Kernel, process::Purposes};

/// Mostly a lease has only lapsed, and asking is far cheaper than a recall. But the caller may have no need of that rank.
const PATIENCE_WITH_A_RANK: Duration = Duration::from_millis(20);

pub struct Loans {
    kernel: Arc<Kernel>,
    book: Mutex<Book>,
    pub purposes: Purposes,
    errand: Mutex<Option<Errand>>,
    /// For one errand at a time.
    turn: tokio::sync::Mutex<()>,
    recalled: Notify,
}

impl Loans {
    pub fn new(client: Client, kernel: Arc<Kernel>) -> Arc<Loans> {
        let borrower = Arc::downgrade(&kernel);
        // The book hears of it at its next review.
        client.shut_gates_by(move |dir| _ = borrower.upgrade().map(|it| it.drop_pending_answers(it.id(dir))));
        Arc::new(Loans {
            book: Mutex::new(Book::new(client, kernel.clone())),
            kernel,
            purposes: Purposes::new(),
            errand: Mutex::default(),
            turn: tokio::sync::Mutex::default(),
            recalled: Notify::new(),
        })
    }

    /// For any answer after which a walk goes on, so that it meets nothing that is older than that answer.
    pub fn review(&self) {
        drop(self.reviewed());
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

    /// The last thing before any answer with a directory's attributes. Says for how long the kernel may keep them.
    pub async fn end_check(
        self: &Arc<Self>,
        thread: u32,
        id: INodeNo,
        attr: &Attr,
        is_lendable: bool,
    ) -> Option<Duration> {
        let mut has_asked = false;
        loop {
            let recalled = self.recalled.notified();
            let asking = {
                let mut book = self.reviewed();
                book.note_request(thread);
                if book.must_refuse_a_walk(&attr.core) {
                    book.doubt_names_in(id);
                }
                let in_doubt = book.settle_names_in(id);
                if in_doubt.is_empty() {
                    return is_lendable.then(|| book.lend_attributes(id, attr))?;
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
            if crate::process::stack(thread).await.is_some_and(|stack| !stack.walks()) {
                return None;
            }
            recalled.await;
        }
    }

    /// Stands for both ends of a start's check, if its caller is not privileged. False if either has more to do.
    pub fn lets_pass(&self, thread: u32, id: INodeNo, is_within_a_walk: bool) -> bool {
        if !self.purposes.surely_passes(thread) {
            return false;
        }
        let mut book = self.reviewed();
        book.note_request(thread);
        book.note_check_of_a_start(id);
        !book.walks.contains_key(&thread)
            && (is_within_a_walk || book.has_names_above(id))
            && book.settle_names_in(id).is_empty()
    }

    /// Whether all the names above a directory are lent, which shows that it is still where the kernel has it.
    pub fn vouches_for_way_to(&self, id: INodeNo) -> bool {
        self.reviewed().has_names_above(id)
    }
}
