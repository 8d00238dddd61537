//! A daemon's standard error. Its disk may be full and its reader stuck, and the daemon must serve all the same.
//!
//! So lines wait in a bounded queue for a thread of their own, and those that do not fit are counted and dropped.

mod rotation;

use std::{
    io::{self, Write},
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex};

use self::rotation::StandardError;

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long a process that is about to end waits for its last lines.
const LAST_WORDS: Duration = Duration::from_millis(500);

static STANDARD_ERROR: OnceLock<Arc<Queue>> = OnceLock::new();

/// From now on [`Log`] never waits.
pub fn start_queueing() -> io::Result<()> {
    let queue = Queue::start(StandardError::new())?;
    STANDARD_ERROR.get_or_init(|| queue);
    rankfs_proto::probe::FLUSH_LOG.get_or_init(|| flush);
    Ok(())
}

pub fn flush() {
    STANDARD_ERROR.get().inspect(|queue| queue.flush());
}

/// Writes to standard error, and never fails. Each write should be whole lines.
pub struct Log;

impl Write for Log {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        match STANDARD_ERROR.get() {
            Some(queue) => queue.push(lines),
            None => _ = io::stderr().write_all(lines),
        }
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    lines: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

impl Queue {
    fn start(mut sink: impl Write + Send + 'static) -> io::Result<Arc<Queue>> {
        let queue = Arc::new(Queue::default());
        let own = queue.clone();
        thread::Builder::new().name("log".into()).spawn(move || {
            loop {
                _ = sink.write_all(&own.take());
            }
        })?;
        Ok(queue)
    }

    fn push(&self, lines: &[u8]) {
        let mut state = self.state.lock();
        if state.lines.len() < MAX_QUEUED_BYTES {
            state.lines.extend(lines);
        } else {
            state.dropped += 1;
        }
        self.changed.notify_all();
    }

    fn take(&self) -> Vec<u8> {
        let mut state = self.state.lock();
        state.is_writing = false;
        self.changed.notify_all();
        self.changed.wait_while(&mut state, |state| state.lines.is_empty());
        let State { mut lines, dropped, .. } =
            std::mem::replace(&mut *state, State { is_writing: true, ..State::default() });
        if dropped > 0 {
            _ = writeln!(
                lines,
                "rankfs: {dropped} lines were dropped here, because the log did not take them"
            );
        }
        lines
    }

    fn flush(&self) {
        let is_busy = |state: &mut State| state.is_writing || !state.lines.is_empty();
        self.changed.wait_while_for(&mut self.state.lock(), is_busy, LAST_WORDS);
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_reader_that_is_stuck_holds_nobody_up_and_is_told_what_it_missed() {
        let (reader, writer) = io::pipe().unwrap();
        let (queue, line) = (Queue::start(writer).unwrap(), format!("{}\n", "x".repeat(1023)));
        (0..10_000).for_each(|_| queue.push(line.as_bytes()));
        queue.flush();
        let (mut lines, mut seen) = (BufReader::new(reader).lines().map(Result::unwrap), 0);
        while seen < 10_000 {
            let line = lines.next().unwrap();
            seen += line.split(' ').nth(1).map_or(1, |dropped| dropped.parse().unwrap());
        }
        assert_eq!(seen, 10_000);
    }
}
