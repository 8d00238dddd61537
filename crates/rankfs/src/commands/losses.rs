//! Watches how many packets the machine's TCP sends again, which tells an overfull link from cores that are all busy.

use std::{
    collections::VecDeque,
    fs, io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use itertools::Itertools;

const COUNTERS: &str = "/proc/net/snmp";
const READINGS_A_SECOND: usize = 4;
/// Many are at least one in so many, and at least so many in a second. Journal 592 has the shares that were measured.
const ONE_IN: u64 = 10;
const LEAST: u64 = 32;

pub fn watch(are_few: Arc<AtomicBool>) -> io::Result<()> {
    are_few.store(true, Relaxed);
    let keep_watching = move || {
        let (mut readings, mut has_complained) = (VecDeque::new(), false);
        loop {
            match read() {
                Ok(now @ [sent, resent]) => {
                    readings.push_back(now);
                    if readings.len() > READINGS_A_SECOND + 1 {
                        readings.pop_front();
                    }
                    let [sent_before, resent_before] = readings[0];
                    let many = LEAST.max(sent.saturating_sub(sent_before) / ONE_IN);
                    are_few.store(resent.saturating_sub(resent_before) < many, Relaxed);
                }
                // It says nothing of the link, so the last verdict stands.
                Err(error) if !std::mem::replace(&mut has_complained, true) => {
                    tracing::warn!(
                        "cannot tell whether this machine's link loses packets: {COUNTERS}: {error:#}"
                    )
                }
                Err(_) => {}
            }
            thread::sleep(Duration::from_secs(1) / READINGS_A_SECOND as u32);
        }
    };
    thread::Builder::new().name("losses".into()).spawn(keep_watching).map(drop)
}

/// The segments that have been sent, and sent again. Kernels differ in their other protocols' lines, which `procfs` insists on.
fn read() -> Result<[u64; 2]> {
    let text = fs::read_to_string(COUNTERS)?;
    let lines = text.lines().filter_map(|line| line.strip_prefix("Tcp:"));
    let (names, values) = lines.collect_tuple().context("it has no counters of TCP")?;
    let counter = |wanted| {
        let found = names.split_whitespace().zip(values.split_whitespace()).find(|&(name, _)| name == wanted);
        anyhow::Ok(found.with_context(|| format!("it lacks {wanted}"))?.1.parse()?)
    };
    Ok([counter("OutSegs")?, counter("RetransSegs")?])
}

#[test]
fn this_kernels_counters_are_read() {
    let [sent_before, _] = read().unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    assert!(read().unwrap()[0] > sent_before);
}

#[test]
fn a_quiet_link_is_taken_to_lose_few_packets() {
    let are_few = Arc::new(AtomicBool::new(false));
    watch(are_few.clone()).unwrap();
    thread::sleep(Duration::from_secs(1));
    assert!(are_few.load(Relaxed));
}
