//! A holder stops without closing a socket, and wakes up after it has been replaced.

use anyhow::Result;

use super::failover;
use crate::conductor::Conductor;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    failover::repeat(conductor, 6, "stopping", |outage, _, rank| outage.set_stopped(rank, true))
}
