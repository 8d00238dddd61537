//! Whose lines may still be appended to a log that another node has written to.
//!
//! A kill is noticed in the request of its process, and only once that has waited a while. A mount that was paused has not even
//! read that request, and would append the lines after the rerun's. So it first looks at their writers.

use std::sync::Weak;

use futures::future::join_all;

use crate::serve::Shared;

impl Shared {
    pub async fn vouch_for_writers(mount: Weak<Shared>) {
        let Some(mut doubts) = mount.upgrade().map(|mount| mount.client.doubted_writers()) else { return };
        while let Some((file, mut processes)) = doubts.recv().await {
            let Some(mount) = mount.upgrade() else { return };
            tokio::spawn(async move {
                let are_dying =
                    join_all(processes.iter().map(|&process| mount.kills.is_dying(process))).await;
                let mut are_dying = are_dying.into_iter();
                processes.retain(|_| are_dying.next() == Some(true));
                mount.client.vouch(file, &processes);
            });
        }
    }
}
