//! What a sync covers, and what waits for a job's earlier steps.

use rankfs_client::{Value, machine::Call};
use rankfs_proto::{
    Caller, Handle,
    control::Service,
    ops::{Change, Outcome, SetAttr},
    session::{ToClient, ToRank},
};

use crate::stage::*;

fn truncation(node: Handle) -> Change {
    Change::SetAttr { node, set: SetAttr { size: Some(0), ..SetAttr::default() } }
}

impl Stage {
    pub fn answered_early(&mut self, rank: u16, caller: &Caller, change: Change) {
        self.sent(rank);
        self.call(Call::Change { caller: caller.clone(), change, session: None });
        let id = self.request(rank).id;
        self.reply_early(rank, id, Outcome::Done);
    }

    pub fn has_sent_a_change(&mut self, rank: u16) -> bool {
        self.sent(rank).iter().any(|message| matches!(message, ToRank::Change(_) | ToRank::Carrying { .. }))
    }

    fn sync_waits(&mut self, caller: &Caller, node: Handle) -> bool {
        let sync = self.call(Call::Sync { caller: caller.clone(), of: Some(node) });
        self.result(sync).is_none()
    }
}

#[test]
fn a_sync_waits_for_its_inode_and_for_all_earlier_steps_at_any_rank() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let (own, elsewhere) = (job(1, 1), handle(6, 0));
    stage.answered_early(1, &own, truncation(handle(5, 1)));
    assert!(stage.sync_waits(&job(2, 2), handle(5, 0)), "the handle is from before a move");
    assert!(stage.sync_waits(&job(1, 2), elsewhere) && stage.sync_waits(&job(2, 1), elsewhere));
    assert!(stage.sync_waits(&Caller::root(), handle(5, 0)) && !stage.sync_waits(&Caller::root(), elsewhere));

    let sync = stage.call(Call::Sync { caller: own, of: Some(elsewhere) });
    assert_eq!(stage.result(sync), None);
    stage.tell(1, ToClient::Safe { through: 0 });
    assert_eq!(stage.result(sync), Some(Ok(Value::Done)));
}

#[test]
fn a_sync_by_a_retired_ranks_handle_waits_for_the_heir() {
    let mut stage = Stage::new(2).joined(&[0]);
    stage.map.ranks[1].service = Service::Retired { heir: 0 };
    stage.publish();
    stage.answered_early(0, &job(1, 1), unlink("a"));
    assert!(stage.sync_waits(&job(2, 2), handle(5, 1)));
}
