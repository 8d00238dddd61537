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

/// A port that is free here, and that this process has not given out lately.
pub fn free_port() -> Result<u16> {
    static NEXT: Mutex<Option<u16>> = Mutex::new(None);
    /// Until a node listens, its port looks free to another launcher. The UDP port of that number does not.
    static CLAIMS: Mutex<VecDeque<UdpSocket>> = Mutex::new(VecDeque::new());
    const MAX_CLAIMS: usize = 512;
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
