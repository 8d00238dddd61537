//! Polls the machine when the time that it asked for has come.

use std::{sync::Arc, time::Duration};

use rankfs_proto::machine::Machine;
use tokio::{task::yield_now, time::timeout};

use super::shared::{Arrival, Shared};
use crate::clock;

/// The runtime's clock stops during a suspension and ours does not, so look at ours this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(5);

pub async fn run<M: Machine + Send + 'static>(shared: Arc<Shared<M>>) {
    loop {
        let now = clock::instant();
        let left = shared.take_alarm_due_by(now) - now;
        if left.is_zero() {
            shared.submit(Arrival::Alarm, true);
            yield_now().await;
        } else {
            let _ = timeout(left.min(LONGEST_SLEEP), shared.alarm_moved.notified()).await;
        }
    }
}
