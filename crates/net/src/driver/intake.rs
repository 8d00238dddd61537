//! Bounds what one limited credential has on its way from the sockets to the machine, over all its connections.
//!
//! The machine takes arrivals in order. Without this, a thousand connections could put a second's work, or
//! gigabytes, ahead of everybody else's next message. At a bound the connection is not read, so its sender waits.

use std::{
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use rankfs_proto::Identity;
use rankfs_store::locks::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use crate::{Refusal, transport::frame};

/// Enough for the largest change.
const MAX_FRAME_BYTES: usize = 4 << 20;
/// For frames that are whole and have not been handled: 256 small ones, or a few milliseconds of work.
const WHOLE_BYTES: usize = 2 << 20;
/// A message costs this much beyond its length.
const MESSAGE_BYTES: usize = 8 << 10;
/// For frames that take more than one read to arrive, and how long they may take.
const PARTIAL_BYTES: usize = 64 << 20;
const LARGE_FRAME_BYTES: usize = 64 << 10;
const PARTIAL_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Intakes(Mutex<FxHashMap<String, Weak<Intake>>>);

pub struct Intake {
    whole: Arc<Semaphore>,
    partial: Arc<Semaphore>,
}

/// Room for one large frame to arrive in.
pub struct Reservation {
    pub deadline: Instant,
    _permit: OwnedSemaphorePermit,
}

impl Intakes {
    /// None for a credential that could do far worse than crowd others out.
    pub fn of(&self, peer: &Identity) -> Option<Arc<Intake>> {
        if !peer.is_limited() {
            return None;
        }
        let mut intakes = self.0.lock();
        let intake = intakes.get(&peer.name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let [whole, partial] = [WHOLE_BYTES, PARTIAL_BYTES].map(|bytes| Arc::new(Semaphore::new(bytes)));
            Arc::new(Intake { whole, partial })
        });
        intakes.insert(peer.name.clone(), Arc::downgrade(&intake));
        Some(intake)
    }
}

impl Intake {
    /// Waits for room for the first `most` whole frames in `bytes`. The permit goes with them to the machine.
    pub async fn admit(&self, bytes: &[u8], most: usize) -> Option<OwnedSemaphorePermit> {
        let cost: usize = frame::whole_lengths(bytes).take(most).map(|length| length + MESSAGE_BYTES).sum();
        if cost == 0 {
            return None;
        }
        self.whole.clone().acquire_many_owned(cost.min(WHOLE_BYTES) as u32).await.ok()
    }

    /// Waits for room for the rest of the frame that `bytes` is the start of, if that is a large one.
    pub async fn reserve(&self, bytes: &[u8]) -> io::Result<Option<Reservation>> {
        match frame::length(bytes) {
            Some(length) if length > MAX_FRAME_BYTES => Err(Refusal::Oversized(length).into()),
            Some(length) if length > LARGE_FRAME_BYTES => {
                let permit =
                    self.partial.clone().acquire_many_owned(length as u32).await.map_err(io::Error::other)?;
                Ok(Some(Reservation { deadline: Instant::now() + PARTIAL_PATIENCE, _permit: permit }))
            }
            _ => Ok(None),
        }
    }
}
