//! Failing the transfer with which io_uring follows a short count, on kernels that would make it in the wrong place.
//!
//! After a short count, io_uring goes on with the rest of its buffer. [Some kernels](MAY_LOSE_A_RINGS_POSITION) have not moved the position
//! by then, so the rest would lie on top of the call's beginning. A file that is opened with `O_DIRECT` is kept off that path. This is for
//! those that cannot be, as when `fcntl` sets the flag later. If the retry fails, the program gets the short count, which is true.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use rankfs_proto::Errno;

use super::OpenFile;
use crate::{
    callers::{self, MAX_TRANSFER_BYTES},
    kernel_cache::MAY_LOSE_A_RINGS_POSITION,
    serve::{Call, Result},
};

/// Far more than the transfers that one opening can have between a short count and its retry.
const MOST_KEPT: usize = 256;
/// How many of a refused part's first bytes tell its retry from other writes.
const COMPARED_BYTES: usize = 4096;

/// One opening's.
#[derive(Default)]
pub struct RingRetries(Mutex<Retries>);

#[derive(Default)]
struct Retries {
    /// Each thread's last, if more of its call may follow.
    reads: VecDeque<(u32, Read)>,
    /// The file's lock keeps the parts of one write together.
    written_to: Option<(u32, u64)>,
    refusals: VecDeque<Refusal>,
}

#[derive(Clone, Copy)]
struct Read {
    /// The lowest offset at which its call can have begun.
    began: u64,
    offset: u64,
    asked: u32,
    given: u32,
}

/// Of a part that may not have been its call's first.
struct Refusal {
    offset: u64,
    first_bytes: Vec<u8>,
    errno: Errno,
}

impl Read {
    /// The kernel cuts a call at so many pages, and its buffer may begin within one.
    fn may_have_been_cut(self) -> bool {
        self.asked as usize + rustix::param::page_size() > MAX_TRANSFER_BYTES as usize
    }

    fn is_retried_by(self, offset: u64, length: u32) -> bool {
        let (rest, has_given_any) = (self.asked - self.given, self.given > 0 || self.began < self.offset);
        let has_the_rest = length == rest || (length > rest && self.may_have_been_cut());
        rest > 0 && has_given_any && has_the_rest && (self.began..=self.offset).contains(&offset)
    }
}

fn keep<T>(list: &mut VecDeque<T>, item: T) {
    list.drain(..list.len().saturating_sub(MOST_KEPT - 1));
    list.push_back(item);
}

impl OpenFile {
    /// For a request whose descriptor has `O_DIRECT`.
    pub(super) fn may_lose_a_rings_position(&self) -> bool {
        self.pages.is_direct && *MAY_LOSE_A_RINGS_POSITION
    }
}

impl Call {
    /// None for a retry. That is its thread's very next request, and a ring's worker makes none.
    pub(super) async fn read_unless_a_retry(
        &self,
        open: &OpenFile,
        (offset, asked): (u64, u32),
        read: impl Future<Output = Result<Bytes>>,
    ) -> Result<Option<Bytes>> {
        let (thread, retries) = (self.pid, &open.ring_retries.0);
        let last = {
            let reads = &mut retries.lock().reads;
            reads.iter().position(|it| it.0 == thread).and_then(|index| reads.remove(index)).map(|it| it.1)
        };
        if last.is_some_and(|last| last.is_retried_by(offset, asked))
            && callers::waits_in(thread, " io_read+").await != Ok(false)
            && callers::aside(move || callers::is_a_ring_worker(thread)).await != Ok(true)
        {
            return Ok(None);
        }
        let bytes = read.await;
        let goes_on = |last: &Read| last.given == last.asked && last.offset + u64::from(last.asked) == offset;
        let began = last.filter(goes_on).map_or(offset, |last| last.began);
        let this = Read { began, offset, asked, given: bytes.as_ref().map_or(0, |it| it.len() as u32) };
        if this.given < asked || this.may_have_been_cut() {
            keep(&mut retries.lock().reads, (thread, this));
        }
        bytes.map(Some)
    }

    /// A retry gets the error of the part that it repeats. It comes from another thread, with the same bytes for an earlier place.
    pub(super) async fn write_unless_a_retry(
        &self,
        open: &OpenFile,
        (offset, bytes): (u64, &Bytes),
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (first_bytes, retries) = (&bytes[..bytes.len().min(COMPARED_BYTES)], &open.ring_retries.0);
        let may_follow_a_part = {
            let Retries { written_to, refusals, .. } = &mut *retries.lock();
            let repeated = refusals.iter().position(|it| offset < it.offset && it.first_bytes == first_bytes);
            if let Some(refusal) = repeated.and_then(|index| refusals.remove(index)) {
                return Err(refusal.errno);
            }
            written_to.take() == Some((self.pid, offset))
        };
        match write.await {
            Ok(()) => retries.lock().written_to = Some((self.pid, offset + bytes.len() as u64)),
            Err(errno) => {
                if may_follow_a_part && callers::waits_in(self.pid, " io_write+").await != Ok(false) {
                    keep(
                        &mut retries.lock().refusals,
                        Refusal { offset, first_bytes: first_bytes.into(), errno },
                    );
                }
                return Err(errno);
            }
        }
        Ok(())
    }
}
