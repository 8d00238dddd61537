//! Answering the recalls that name ranges. The other pages stay, with their stores and with whatever a device is putting there.

use std::pin::pin;

use futures::{StreamExt, stream::FuturesUnordered};
use rankfs_proto::{Ino, session::RangeRecall};

use super::Pages;

/// A node that only reads gives all its pages up beyond this many, if it has wanted no new one meanwhile. Otherwise each commit of
/// a writer that goes through the file would wait for it.
const MAX_RANGES_FOR_A_READER: usize = 16;

impl Pages {
    /// Says whether that has answered all recalls, or all the pages should go instead. The caller has the lease's turn.
    ///
    /// They are answered side by side: one may be waiting for a write-back, which waits for another node, which waits for the next.
    pub(super) async fn drop_recalled_ranges(&self, file: Ino) -> bool {
        let (mut drops, mut begun) = (FuturesUnordered::new(), Vec::new());
        loop {
            let heard = self.with(|state| state.lease.recalls_heard);
            let Some(recalls) = self.cache.client.recalled_ranges(file) else { return false };
            if recalls.is_empty() {
                return true;
            }
            begun.retain(|&no| recalls.iter().any(|it| it.no == no));
            for recall in recalls {
                if !begun.contains(&recall.no) {
                    if !self.is_worth_keeping_pages(recall.ranges.len()) {
                        return false;
                    }
                    begun.push(recall.no);
                    drops.push(self.drop_ranges(file, recall));
                }
            }
            tokio::select! {
                dropped = drops.next() => begun.retain(|&no| dropped.is_some_and(|dropped| dropped != no)),
                () = self.until(|state| (state.lease.recalls_heard != heard).then_some(())) => {}
            }
        }
    }

    fn is_worth_keeping_pages(&self, ranges: usize) -> bool {
        let may_have_stores = self.kernel().may_have_stores(self.id);
        self.with(|state| {
            state.lease.ranges_recalled += ranges;
            state.may_have_pages
                && (may_have_stores || state.lease.ranges_recalled <= MAX_RANGES_FOR_A_READER)
        })
    }

    async fn drop_ranges(&self, file: Ino, RangeRecall { no, ranges }: RangeRecall) -> u64 {
        let _held = self.hold_fills();
        // The fills that are waiting must take the lease again.
        self.change(|state| state.lease.releases += 1);
        let mut dropping = pin!(async {
            for range in ranges {
                self.sweep(range).await;
            }
            self.kernel().until_write_backs_have_arrived(self.id).await;
        });
        tokio::select! {
            biased;
            () = &mut dropping => {}
            () = self.until_write_backs_hold_up_recall() => {
                let _stale = self.count(|state| &mut state.lease.passed);
                self.cache.client.let_changes_pass(file, no);
                dropping.await;
            }
        }
        self.cache.client.note_ranges_dropped(file, no);
        self.note_recall();
        no
    }
}
