//! Storing what clients hand in for other ranks. Nothing of it is journaled here: a client that gets no answer asks again.

use std::{collections::BTreeMap, sync::Arc};

use rankfs_namespace::access::authority;
use rankfs_proto::{
    Identity, RankId,
    machine::{Conn, Job},
    mark,
    ops::Outcome,
    session::{Deposit, Request, SessionToken, ToClient},
    token::{ClusterKey, Receipt},
};
use rankfs_store::{SharedStore, StoreError};

use super::{
    Done,
    document::{self, Deposited, Entry},
};
use crate::accounts::Charge;

/// A deposit, and who has handed it in.
pub struct Handed {
    pub deposit: Deposit,
    pub conn: Conn,
    pub identity: Arc<Identity>,
    pub key: ClusterKey,
    pub _charge: Charge,
}

/// None if any receipt is false. It hashes every byte, so a large deposit is left to the job that writes.
pub fn genuine_entries(deposit: &Deposit, identity: &Identity, key: &ClusterKey) -> Option<Vec<Entry>> {
    let Deposit { epoch, session, replies, .. } = deposit;
    let entry = |(mut request, outcome, receipt): (Request, Outcome, Receipt)| {
        authority::vet(identity, key, &mut request.caller);
        let is_true = receipt == key.receipt(*session, &request, &outcome, receipt.time);
        let deposited = Deposited { identity: identity.clone(), request, time: receipt.time };
        is_true.then(|| Entry::new(*session, *epoch, &deposited))
    };
    replies.iter().cloned().map(entry).collect()
}

/// For each rank whose document is being written, the deposits that wait for the next write.
#[derive(Default)]
pub(super) struct Intake(BTreeMap<RankId, Queue>);

#[derive(Default)]
struct Queue {
    is_writing: bool,
    /// A session's later deposit has all that is still needed of its earlier one, and so takes its place.
    waiting: BTreeMap<SessionToken, Handed>,
}

impl Intake {
    pub fn push(&mut self, handed: Handed) {
        self.0.entry(handed.deposit.rank).or_default().waiting.insert(handed.deposit.session, handed);
    }

    /// One write takes all that waits for a rank, so thousands of clients cost its document only a few.
    pub fn poll(&mut self, store: &SharedStore, limit: usize, mut run: impl FnMut(Job<Done>)) {
        self.0.retain(|_, queue| queue.is_writing || !queue.waiting.is_empty());
        for (&rank, queue) in self.0.iter_mut().filter(|(_, queue)| !queue.is_writing) {
            queue.is_writing = true;
            let batch = std::mem::take(&mut queue.waiting).into_values().collect();
            run(Job::heavy(write(store.clone(), rank, batch, limit)));
        }
    }

    pub fn written(&mut self, rank: RankId) {
        self.0.entry(rank).or_default().is_writing = false;
    }
}

async fn write(store: SharedStore, rank: RankId, batch: Vec<Handed>, limit: usize) -> Done {
    let genuine: Vec<_> = batch
        .iter()
        .filter_map(|handed| Some((handed, genuine_entries(&handed.deposit, &handed.identity, &handed.key)?)))
        .collect();
    let deposits = || genuine.iter().map(|(_, entries)| &entries[..]);
    let taken = document::update(store, rank, |document| document.add(deposits(), limit)).await;
    let taken = taken.unwrap_or_else(|error: StoreError| {
        tracing::warn!("cannot write {}, so jobs wait for rank {rank}: {error}", document::object_of(rank));
        Vec::new()
    });
    if taken.contains(&false) {
        mark!("deposit: finds its document closed or full");
    }
    let stored = genuine.iter().zip(taken).filter(|(_, is_taken)| *is_taken).map(|((handed, _), _)| handed);
    let answers =
        stored.map(|handed| (handed.conn, ToClient::Deposited { rank, number: handed.deposit.number }));
    Done::Written(rank, answers.collect())
}

#[test]
fn a_deposit_with_one_false_receipt_is_not_taken() {
    use rankfs_proto::{Caller, Handle, Name, Role, Timestamp, ops::Change};

    use crate::accounts::{Accounts, Cost};

    let (key, session) = (ClusterKey([7; 32]), SessionToken(1));
    let reply = |id, uid| {
        let mut request = Request {
            id,
            acked: Default::default(),
            caller: Caller { uid: 5, ..Caller::root() },
            change: Change::unlink(Handle::ROOT, Name::new("a")),
            released: Default::default(),
            kept: Default::default(),
            proviso: Default::default(),
        };
        let receipt = key.receipt(session, &request, &Outcome::Done, Timestamp::default());
        request.caller.uid = uid;
        (request, Outcome::Done, receipt)
    };
    let taken = |second_uid| {
        let mut accounts = Accounts::new(Default::default());
        let account = accounts.open("site");
        let handed = Handed {
            deposit: Deposit {
                rank: 1,
                epoch: 1,
                session,
                number: 1,
                replies: vec![reply(0, 5), reply(1, second_uid)],
            },
            conn: Conn::Accepted(1),
            identity: Arc::new(Identity::unrestricted(Role::Client, "site")),
            key,
            _charge: accounts.charge_request(&account, Cost::default(), 0).unwrap(),
        };
        genuine_entries(&handed.deposit, &handed.identity, &key).map(|entries| entries.len())
    };
    assert_eq!([taken(5), taken(0)], [Some(2), None]);
}
