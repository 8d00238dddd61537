//! The steps of `rankfs quota` and of `rankfs check` for one tree, as a state machine.

use rankfs_client::machine::{Call, Read, Value};
use rankfs_proto::{
    Caller, Handle, Instant, RankId,
    ops::{Answer, Change, Outcome, Query},
    quota::{Account, CountStage, Owner, QuotaAnswer, QuotaLimits, QuotaRequest, TreeId},
};

use crate::{
    check::history::{CallId, ClientId},
    cluster::{Cluster, change},
    dice::{millis, seconds},
    promise,
};

fn request(rank: RankId, request: QuotaRequest) -> Call {
    Call::Read {
        caller: Caller::root(),
        read: Read::Raw { rank, query: Query::ManageQuotas(request.into()) },
    }
}

/// Waits for rank 0's answer.
pub fn ask(cluster: &mut Cluster, client: ClientId, what: QuotaRequest) -> QuotaAnswer {
    let call = cluster.submit(client, request(0, what));
    match cluster.answer(call) {
        Ok(Value::Raw(Answer::Quota(answer))) => answer,
        _ => panic!("broken promise: {}", cluster.history.describe(call)),
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Open,
    Mark(TreeId),
    Marked(TreeId),
    Set(TreeId),
    AwaitCount(TreeId),
    Unmark(TreeId),
    End(TreeId),
    Verify(RankId),
}

pub struct Administrator {
    top: Handle,
    quota: (Owner, QuotaLimits),
    tree: Option<TreeId>,
    step: Option<Step>,
    call: Option<CallId>,
    not_before: Instant,
}

impl Administrator {
    pub fn new(top: Handle, owner: Owner, limits: QuotaLimits) -> Administrator {
        Administrator {
            top,
            quota: (owner, limits),
            tree: None,
            step: None,
            call: None,
            not_before: Instant(0),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.step.is_none()
    }

    /// Like the next two, it does nothing while another command is under way. A tree that has a quota is counted again.
    pub fn begin_setting(&mut self) {
        self.step = self.step.or(Some(Step::Open));
    }

    pub fn begin_removing(&mut self) {
        self.step = self.step.or(self.tree.map(Step::Unmark));
    }

    pub fn begin_verifying(&mut self, rank: RankId) {
        self.step = self.step.or(Some(Step::Verify(rank)));
    }

    /// Returns once the tree has been counted.
    pub fn set(&mut self, cluster: &mut Cluster, client: ClientId) -> TreeId {
        self.begin_setting();
        let deadline = cluster.now() + seconds(120);
        while !self.is_idle() {
            promise!(cluster.now() < deadline, "a count never ends\n{}", cluster.situation());
            cluster.run_for(millis(1));
            self.poll(cluster, |_| Some(client));
        }
        self.tree.expect("it has been counted")
    }

    /// Call after every step. `choose` gives the client for the next call, if one can make it now.
    pub fn poll(&mut self, cluster: &mut Cluster, choose: impl FnOnce(&mut Cluster) -> Option<ClientId>) {
        if let Some(call) = self.call.take_if(|call| cluster.history.records[*call].is_finished()) {
            self.step = self.step.and_then(|step| self.step_after(cluster, step, call));
        }
        if let (Some(step), None, true) = (self.step, self.call, self.not_before <= cluster.now()) {
            self.call = choose(cluster).map(|client| cluster.submit(client, self.call_for(step)));
        }
    }

    fn call_for(&self, step: Step) -> Call {
        let (dir, (owner, limits), path) = (self.top, self.quota, String::new());
        let for_rank_0 = match step {
            Step::Mark(tree) => return change(Change::QuotaTop { dir, tree: Some(tree) }),
            Step::Unmark(_) => return change(Change::QuotaTop { dir, tree: None }),
            Step::Verify(rank) => return request(rank, QuotaRequest::Verify),
            Step::Open => QuotaRequest::Open { top: dir, path },
            Step::Marked(tree) => QuotaRequest::Marked { tree, path },
            Step::Set(tree) => QuotaRequest::Set { account: Account { tree, owner }, limits: Some(limits) },
            Step::AwaitCount(tree) => QuotaRequest::List { tree: Some(tree), after: None },
            Step::End(tree) => QuotaRequest::End(tree),
        };
        request(0, for_rank_0)
    }

    fn step_after(&mut self, cluster: &Cluster, step: Step, call: CallId) -> Option<Step> {
        let answer = match cluster.history.records[call].result()? {
            // Its client has been evicted.
            Err(_) => return Some(step),
            Ok(Value::Raw(Answer::Quota(answer))) => answer,
            Ok(Value::Changed { outcome: Outcome::Done, .. }) => &QuotaAnswer::Done,
            Ok(_) => panic!("broken promise: {}", cluster.history.describe(call)),
        };
        match (step, answer) {
            (Step::Open, &QuotaAnswer::Opened(tree)) => return Some(Step::Mark(tree)),
            (Step::Mark(tree), _) => return Some(Step::Marked(tree)),
            (Step::Marked(tree), _) => return Some(Step::Set(tree)),
            (Step::Set(tree), _) => return Some(Step::AwaitCount(tree)),
            (Step::Unmark(tree), _) => return Some(Step::End(tree)),
            (Step::End(_), _) => self.tree = None,
            (Step::AwaitCount(tree), QuotaAnswer::Quotas(all))
                if all[0].tree.stage == CountStage::Counted =>
            {
                self.tree = Some(tree)
            }
            (Step::AwaitCount(_), _) => {
                self.not_before = cluster.now() + millis(100);
                return Some(step);
            }
            (_, QuotaAnswer::Verifying) => return Some(step),
            _ => {
                promise!(*answer == QuotaAnswer::Verified(Vec::new()), "a rank's usage is wrong: {answer:?}")
            }
        }
        None
    }
}
