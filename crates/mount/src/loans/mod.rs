//! Lends busy directories' names and attributes to the kernel, which then walks through them with no trip.
//!
//! A loan has no timeout, since the kernel would measure that by a clock that lags after a pause. It rests on one rule
//! instead: **every walk begins with a request, and that is answered only once no loan is out of date.** So a mount that is
//! stopped or cut off shows nothing old, and no other node waits for a loan.
//!
//! - A walk begins with a check of its first directory, a *start*. That is a request, because no start's attributes are lent.
//!   [`walks`] looks at each caller's system call, and so sees every start come about.
//! - The client's machine says which loans have ended. The [`book`] takes attributes back at once, by a notice.
//! - A name that has ended is *in doubt*. Its directory's attributes are taken back, and a check of that directory waits until
//!   the cache vouches for the name again, or until its [`recall`].
//!
//! Files, symbolic links and absent names are never lent. See journal 220.

mod book;
mod recall;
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
    purposes: Purposes,
    /// The kernel would let root through any directory whose name is lent.
    is_root_squashed: bool,
    /// See [`Options::lend_listed`](crate::Options::lend_listed).
    lends_listed: bool,
    errand: Mutex<Option<Errand>>,
    /// For one errand at a time.
    turn: tokio::sync::Mutex<()>,
    recalled: Notify,
}

impl Loans {
    pub fn new(
        client: Client,
        kernel: Arc<Kernel>,
        is_root_squashed: bool,
        lends_listed: bool,
    ) -> Arc<Loans> {
        Arc::new(Loans {
            book: Mutex::new(Book::new(client, kernel.clone())),
            kernel,
            purposes: Purposes::new(),
            is_root_squashed,
            lends_listed,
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
        if let Some(old) = book.name_to_make_room() {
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

    /// The last thing before any answer with a directory's attributes. Says whether the kernel may keep them.
    pub async fn end_check(self: &Arc<Self>, thread: u32, id: INodeNo, lendable: Option<&Attr>) -> bool {
        let mut has_asked = false;
        loop {
            let recalled = self.recalled.notified();
            let asking = {
                let mut book = self.reviewed();
                book.note_request(thread);
                let in_doubt = book.settle_names_in(id);
                if in_doubt.is_empty() {
                    return lendable.is_some_and(|attr| book.lend_attributes(id, attr));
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
                return false;
            }
            recalled.await;
        }
    }

    /// Whether all the names above a directory are lent, which shows that it is still where the kernel has it.
    pub fn vouches_for_way_to(&self, id: INodeNo) -> bool {
        self.reviewed().has_names_above(id)
    }

    /// For an `opendir`. Says whether [`Kernel::count_listings`] has counted it.
    pub fn note_opening(&self, id: INodeNo, flags: i32) -> bool {
        const AS_BY_OPENDIR: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;
        let is_brief = self.lends_listed && flags & AS_BY_OPENDIR == AS_BY_OPENDIR;
        if is_brief {
            self.kernel.count_listings(id, 1)
        } else {
            self.kernel.note_start(id)
        }
        is_brief
    }
}
