//! Choosing ports for the daemons of a cluster on this machine, Ceph's and rankfs's alike.

use std::{
    collections::VecDeque,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;

/// Below the range that Linux gives to outgoing connections, which could otherwise take the port of a
/// node while it is down. Some machines begin that range at 16,384.
const PORTS: Range<u16> = 10_000..16_384;

/// While a node does not listen, its port looks free to another launcher. The UDP port of that number does not. These
/// are the latest claims that no cluster has taken over.
static CLAIMS: Mutex<VecDeque<UdpSocket>> = Mutex::new(VecDeque::new());
const MAX_CLAIMS: usize = 512;

/// A port that is free here, and that this process has not given out lately.
pub fn free_port() -> Result<u16> {
    static NEXT: Mutex<Option<u16>> = Mutex::new(None);
    let mut next = NEXT.lock();
    for _ in PORTS {
        let port = next.unwrap_or_else(|| rand::random_range(PORTS));
        *next = Some(if PORTS.contains(&(port + 1)) { port + 1 } else { PORTS.start });
        if let Ok(claim) = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))
            && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
        {
            let mut claims = CLAIMS.lock();
            claims.push_front(claim);
            claims.truncate(MAX_CLAIMS);
            return Ok(port);
        }
    }
    let Range { start, end } = PORTS;
    Err(anyhow!("no port from {start} to {end} is free: is the loopback interface up?"))
}

/// Keeps other launchers off this address's port for as long as the result lives. None if somebody else does that.
pub(crate) fn claim(address: &str) -> Option<UdpSocket> {
    let port: u16 = address.rsplit_once(':')?.1.parse().ok()?;
    let mut claims = CLAIMS.lock();
    match claims.iter().position(|claim| claim.local_addr().is_ok_and(|at| at.port() == port)) {
        Some(index) => claims.remove(index),
        None => UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok(),
    }
}

#[test]
fn a_clusters_claim_outlasts_any_number_of_later_ones() {
    let port = free_port().unwrap();
    let _kept = claim(&format!("localhost:{port}")).unwrap();
    (0..=MAX_CLAIMS).for_each(|_| _ = free_port().unwrap());
    assert!(UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).is_err());
}
