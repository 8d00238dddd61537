//! Since when the holder has not renewed its lease.
//!
//! A successor must outwait the caches of clients that died with the holder. Counted from its own seal, that wait would
//! come on top of the second that the monitors took to miss the holder. But every renewal leaves a trace in the store: an
//! append makes the journal longer, and a write to a fence moves its position. So a follower notes when it last saw either
//! change. If the sealed journal and the sealed fences show nothing newer, every lease began before then.
//!
//! If an OSD dies with the holder, the last frames can be read only seconds later. But each says when it was sent, on the
//! holder's clock. So it was sent no longer after an earlier frame, which the follower has dated, than the two are apart.
//!
//! A read that was stale only makes the seal find something newer. `models/src/last_renewal.rs` checks all this.

use std::{ops::Range, time::Duration};

use rankfs_proto::{Epoch, Instant, mark, probe::Breach, time::outwait};
use rankfs_store::Guard;

use crate::fences::Guards;

/// Fences change only while appends are late, so an old sight of them is nearly always as good as a new one.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// But a holder that dies may have written them since. So once the journal has stood still for a time in this range, they are
/// read this often, and a takeover finds them as they were last seen.
const SUSPICIOUS_SILENCE: Range<Duration> = Duration::from_millis(300)..Duration::from_secs(5);
const LOOK_CLOSELY_EVERY: Duration = Duration::from_millis(200);

/// A frame's writer, and the time on that one's clock.
type Stamp = (Epoch, Instant);

#[derive(Clone, Copy)]
struct LastFrame {
    /// The journal's, up to its end.
    volume: u64,
    stamp: Option<Stamp>,
    seen_at: Instant,
    sent_before: Instant,
}

#[derive(Default)]
pub struct Quiet {
    journal: Option<LastFrame>,
    fences: Option<(Guards, Instant)>,
    looked_at: Option<Instant>,
    is_looking: bool,
}

impl Quiet {
    pub fn see_journal(&mut self, now: Instant, volume: u64, stamp: Option<Stamp>) {
        if self.journal.is_some_and(|last| last.volume == volume) {
            return;
        }
        let by_stamps = self.journal.and_then(|last| {
            let ((earlier_epoch, earlier), (epoch, sent)) = last.stamp.zip(stamp)?;
            (earlier_epoch == epoch).then(|| last.sent_before + outwait(sent - earlier))
        });
        let sent_before = by_stamps.map_or(now, |at| at.min(now));
        self.journal = Some(LastFrame { volume, stamp, seen_at: now, sent_before });
    }

    /// Says whether to read the fences' guards now.
    pub fn start_look(&mut self, now: Instant) -> bool {
        let is_suspicious =
            self.journal.is_some_and(|last| SUSPICIOUS_SILENCE.contains(&(now - last.seen_at)));
        let pause = if is_suspicious { LOOK_CLOSELY_EVERY } else { LOOK_EVERY };
        let is_due = !self.is_looking && self.looked_at.is_none_or(|at| now >= at + pause);
        self.is_looking |= is_due;
        is_due
    }

    pub fn see_fences(&mut self, now: Instant, guards: Option<Guards>) {
        (self.looked_at, self.is_looking) = (Some(now), false);
        let Some(guards) = guards else { return };
        self.fences = self.fences.take().filter(|(seen, _)| *seen == guards).or(Some((guards, now)));
    }

    /// A time before which every predecessor's lease began, given what the holder of `epoch` has found under its seals.
    pub fn since(&self, epoch: Epoch, sealed_volume: u64, sealed_fences: &Guards) -> Option<Instant> {
        let (last, (fences, moved_at)) = self.journal.zip(self.fences.as_ref())?;
        // A holder in between could have replaced a damaged fence, whose position then begins anew.
        let expected = sealed_fences.iter().map(|&sealed| Guard { epoch: epoch - 1, ..sealed });
        let fences_are_unmoved = expected.eq(fences.iter().copied()) || Breach::UnheededFences.planted();
        (last.volume == sealed_volume && fences_are_unmoved).then(|| {
            mark!("database: a successor knows when the last lease began");
            last.sent_before.max(*moved_at)
        })
    }
}
