//! The check for stale reads. A job numbers its outputs and notes each change before it is sent and
//! after it is answered, so a teammate knows exactly which answers to a look-up are possible.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// How many of a series of changes have been sent, and how many answered.
#[derive(Default)]
pub struct Series {
    sent: AtomicU64,
    answered: AtomicU64,
}

impl Series {
    pub async fn next<T, E>(&self, change: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        self.sent.fetch_add(1, SeqCst);
        let answer = change.await?;
        self.answered.fetch_add(1, SeqCst);
        Ok(answer)
    }

    pub fn answered(&self) -> u64 {
        self.answered.load(SeqCst)
    }
}

#[derive(Default)]
pub struct Outputs {
    pub published: Series,
    pub swept: Series,
}

impl Outputs {
    /// Call it before looking up output `number`, and give the result what was found.
    pub fn judge(&self, number: u64) -> impl FnOnce(bool) -> bool {
        let (published, swept) = (self.published.answered(), self.swept.answered());
        move |found| {
            if found {
                swept <= number && number < self.published.sent.load(SeqCst)
            } else {
                published <= number || number < self.swept.sent.load(SeqCst)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    fn advance(series: &Series) {
        block_on(series.next(async { Ok::<_, ()>(()) })).unwrap();
    }

    #[test]
    fn only_a_look_up_that_overlaps_a_change_may_go_either_way() {
        let outputs = Outputs::default();
        let possible = || (outputs.judge(0)(false), outputs.judge(0)(true));
        assert_eq!(possible(), (true, false));

        let (absent, present) = (outputs.judge(0), outputs.judge(0));
        advance(&outputs.published);
        assert!(absent(false) && present(true));
        assert_eq!(possible(), (false, true));

        advance(&outputs.swept);
        assert_eq!(possible(), (true, false));
    }
}
