//! How one poller passes a request to another.
//!
//! The sender keeps its own copy, and takes the request back unless it is collected soon. So no request is ever left in the
//! mailbox of a poller that has parked or is starved, unless its sender is starved too. The supervisor sees to that one.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use crate::RequestId;

/// A longer request takes so long to serve that its core hardly matters.
const MAX_BYTES: usize = 8192;
const EMPTY: u64 = 0;
/// It is being filled or emptied. A request's number is even.
const BUSY: u64 = 1;

#[derive(Default)]
pub struct Mailbox {
    /// Either of the above, or the number of the request that it has.
    state: AtomicU64,
    /// Only whoever has made the state busy locks this.
    bytes: Mutex<Vec<u8>>,
}

impl Mailbox {
    /// False if it has no room.
    pub fn post(&self, id: RequestId, request: &[u8]) -> bool {
        let has_room = request.len() <= MAX_BYTES && self.change(EMPTY, BUSY);
        if has_room {
            request.clone_into(&mut self.bytes.lock());
            self.state.store(id.0, SeqCst);
        }
        has_room
    }

    pub fn is_empty(&self) -> bool {
        self.state.load(SeqCst) == EMPTY
    }

    pub fn has(&self, id: RequestId) -> bool {
        self.state.load(SeqCst) == id.0
    }

    /// False if it has been collected.
    pub fn take_back(&self, id: RequestId) -> bool {
        self.change(id.0, EMPTY)
    }

    /// False if there is nothing.
    pub fn collect(&self, into: &mut Vec<u8>) -> bool {
        let state = self.state.load(SeqCst);
        let has_mail = state > BUSY && self.change(state, BUSY);
        if has_mail {
            std::mem::swap(into, &mut self.bytes.lock());
            self.state.store(EMPTY, SeqCst);
        }
        has_mail
    }

    fn change(&self, from: u64, to: u64) -> bool {
        self.state.compare_exchange(from, to, SeqCst, SeqCst).is_ok()
    }
}

#[test]
fn each_request_is_either_collected_or_kept_by_its_sender_and_never_both() {
    const EACH: u64 = 20_000;
    let mailbox = Mailbox::default();
    let send = |first: u64| {
        let is_kept = |&number: &u64| {
            let was_posted = mailbox.post(RequestId(number), &number.to_ne_bytes());
            (0..number % 512).for_each(|_| std::hint::spin_loop());
            !was_posted || mailbox.take_back(RequestId(number))
        };
        (first..first + EACH).map(|it| 2 * it).filter(is_kept).collect::<Vec<_>>()
    };
    let mut served = std::thread::scope(|scope| {
        let senders = [1, 1 + EACH].map(|first| scope.spawn(move || send(first)));
        let (mut collected, mut mail) = (Vec::new(), Vec::new());
        while !senders.iter().all(|sender| sender.is_finished()) {
            if mailbox.collect(&mut mail) {
                collected.push(u64::from_ne_bytes(mail[..].try_into().unwrap()));
            }
        }
        collected.extend(senders.into_iter().flat_map(|sender| sender.join().unwrap()));
        collected
    });
    served.sort();
    assert!(served.into_iter().eq((1..=2 * EACH).map(|it| 2 * it)));
}
