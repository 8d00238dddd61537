//! Watches how many packets the machine's TCP sends again, which tells an overfull link from cores that are all busy.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

const READINGS_A_SECOND: usize = 4;
/// Many are at least one in so many, and at least so many in a second. Journal 592 has the shares that were measured.
const ONE_IN: u64 = 10;
const LEAST: u64 = 32;

pub fn watch(are_few: Arc<AtomicBool>) -> io::Result<()> {
    let keep_watching = move || {
        let mut readings = VecDeque::new();
        loop {
            let is_known_few = procfs::net::snmp().is_ok_and(|now| {
                readings.push_back((now.tcp_out_segs, now.tcp_retrans_segs));
                if readings.len() > READINGS_A_SECOND + 1 {
                    readings.pop_front();
                }
                let (sent_before, resent_before) = readings[0];
                let resent = now.tcp_retrans_segs.saturating_sub(resent_before);
                resent < LEAST.max(now.tcp_out_segs.saturating_sub(sent_before) / ONE_IN)
            });
            are_few.store(is_known_few, Relaxed);
            thread::sleep(Duration::from_secs(1) / READINGS_A_SECOND as u32);
        }
    };
    thread::Builder::new().name("losses".into()).spawn(keep_watching).map(drop)
}
