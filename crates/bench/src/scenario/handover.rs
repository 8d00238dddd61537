//! Planned moves of a rank to a standby, as in an upgrade.

use anyhow::Result;

use super::failover;
use crate::conductor::Conductor;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    failover::repeat(conductor, 6, "handing over", |_, conductor, rank| conductor.testbed.hand_over(rank))
}
