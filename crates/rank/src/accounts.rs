//! What a rank keeps for a client is charged, in bytes, to its session and to its credential.
//!
//! A request carries its [`Charge`] wherever it waits, and gives it back by being dropped, so no path can forget
//! to. Results, grants and capabilities end in too many places for that. They are counted as they
//! come, and measured afresh in each round of upkeep. A change cannot be refused once it has run, so room for its
//! result is set aside when it is let in.
//!
//! As a credential nears its limit it first gets no more capabilities, then no more sessions, and last is told
//! to send its requests again later. Each session has paid for a few requests in advance, so one whose
//! neighbours have used up the credential's share still gets on.

use std::{
    collections::VecDeque,
    hash::Hash,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use rankfs_database::Seq;
use rankfs_proto::{Identity, hash::HashMap, prefetch::prefetch_shared, probe::Breach};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::ledger::SessionRecord;

/// A task with its place in the queues and the rows that it has fetched, apart from the request's own fields.
const REQUEST_BYTES: usize = 1 << 10;
/// Dearer than its size, because every checkpoint and every standby carries it too.
const RESULT_BYTES: usize = 1 << 10;
const CAPABILITY_BYTES: usize = 64;
/// A read grant, an intent, or a range of reserved block ids.
const LEDGER_ITEM_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// What any session may have in requests and results, whatever its credential has spent. Its connection
    /// is taken to cost as much again.
    pub prepaid: usize,
    /// For one session's requests. Early changes count until they are safe, so its replays fit too.
    pub session: usize,
    /// For all that is kept for a credential that is confined to a path, and for any other.
    pub confined: usize,
    pub unconfined: usize,
    /// While a rank has more read grants than this, each session may have only its share of so many.
    pub read_grants: usize,
}

impl Default for MemoryLimits {
    fn default() -> MemoryLimits {
        MemoryLimits {
            prepaid: 16 << 10,
            session: 16 << 20,
            confined: 512 << 20,
            unconfined: 4 << 30,
            read_grants: 12 << 20,
        }
    }
}

impl MemoryLimits {
    /// A session has three requests open, and a confined credential has a dozen sessions.
    pub fn tiny() -> MemoryLimits {
        MemoryLimits {
            prepaid: 2 << 10,
            session: 4 << 10,
            confined: 64 << 10,
            unconfined: 1 << 20,
            ..MemoryLimits::default()
        }
    }

    /// The most that a confined credential is ever charged. Replays and held answers may take it to twice its
    /// limit, and its sessions may then still use what they have prepaid.
    pub fn worst_case(&self) -> usize {
        3 * self.confined
    }
}

/// Whose share of a rank's time a task uses. Each limited credential has its own, and the rest share one.
/// It is the same at every rank, so the work that a request causes at a peer is charged to it too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenant(u64);

impl Tenant {
    /// Every node may start an environment at once. Other jobs should wait behind one share for that, and not behind
    /// a turn for each node.
    pub const SEALED_READERS: Tenant = Tenant(1);
    /// A long listing would otherwise wait behind every session for each page, and be slower than a busy directory grows.
    pub const LISTERS: Tenant = Tenant(2);

    pub fn of(identity: &Identity) -> Tenant {
        if identity.is_limited() { Tenant(xxh3_64(identity.name.as_bytes())) } else { Tenant::default() }
    }

    pub fn is_limited(self) -> bool {
        self != Tenant::default()
    }
}

/// The counters are atomic only because the rank, as a whole, moves between threads.
#[derive(Default)]
struct CredentialAccount {
    /// Its tenant and its limit. A successor learns them from the first certificate that it sees.
    terms: OnceLock<(Tenant, usize)>,
    requests: AtomicUsize,
    measured: AtomicUsize,
}

impl CredentialAccount {
    fn limit(&self) -> usize {
        self.terms.get().map_or(usize::MAX / 2, |&(_, limit)| limit)
    }

    fn total(&self) -> usize {
        self.requests.load(Relaxed) + self.measured.load(Relaxed)
    }
}

struct SessionAccount {
    credential: Arc<CredentialAccount>,
    requests: AtomicUsize,
    /// How many are counted in `measured`.
    results: AtomicUsize,
    /// Its part of the credential's.
    measured: AtomicUsize,
}

impl SessionAccount {
    fn recount(&self, added: usize, removed: usize) {
        for measured in [&self.measured, &self.credential.measured] {
            measured.fetch_add(added.wrapping_sub(removed), Relaxed);
        }
    }
}

impl Drop for SessionAccount {
    fn drop(&mut self) {
        self.recount(0, self.measured.load(Relaxed));
    }
}

/// One session's.
#[derive(Clone)]
pub struct Account(Arc<SessionAccount>);

impl Account {
    pub fn prefetch(&self) {
        prefetch_shared(&self.0);
    }

    pub fn may_cache(&self) -> bool {
        self.0.credential.total() < self.0.credential.limit() / 4 * 3
    }

    /// Counts them until the next measurement, since a session can get a million before that.
    pub fn count_capabilities(&self, count: usize) {
        self.0.recount(count * CAPABILITY_BYTES, 0);
    }

    fn charge(&self, cost: Cost) -> Charge {
        self.0.requests.fetch_add(cost.to_session(), Relaxed);
        self.0.credential.requests.fetch_add(cost.to_credential(), Relaxed);
        Charge { account: self.clone(), cost }
    }

    /// Whether this is within `times` the session's limit and the credential's. A session's only request may have any size.
    fn has_room(&self, limits: &MemoryLimits, cost: Cost, times: usize) -> bool {
        let (own, credential) = (self.0.requests.load(Relaxed), &self.0.credential);
        (own == 0 || own + cost.to_session() <= times * limits.session)
            && credential.total() + cost.to_credential() <= times * credential.limit()
    }
}

/// What letting a request in may add to a rank's memory, in bytes.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    request: u32,
    /// Only the credential pays for that, since a session's limit is on its requests.
    has_result: bool,
}

impl Cost {
    /// Of a query whose fields hold this many bytes.
    pub fn of_query(bytes: usize) -> Cost {
        Cost::of(REQUEST_BYTES + bytes)
    }

    pub fn of_change(bytes: usize) -> Cost {
        Cost { has_result: true, ..Cost::of_query(bytes) }
    }

    fn of(bytes: usize) -> Cost {
        Cost { request: bytes.try_into().unwrap_or(u32::MAX), has_result: false }
    }

    fn to_session(self) -> usize {
        self.request as usize
    }

    fn to_credential(self) -> usize {
        self.to_session() + usize::from(self.has_result) * RESULT_BYTES
    }
}

pub struct Charge {
    account: Account,
    cost: Cost,
}

impl Charge {
    /// The change has run, and its session now has this many results. They replace the room that was set aside.
    pub fn count_results(&mut self, count: usize) {
        let credential = &self.account.0.credential;
        let before = self.account.0.results.swap(count, Relaxed);
        self.account.0.recount(count * RESULT_BYTES, before * RESULT_BYTES);
        if std::mem::take(&mut self.cost.has_result) {
            credential.requests.fetch_sub(RESULT_BYTES, Relaxed);
        }
    }

    /// What the request's own fields hold.
    pub fn field_bytes(&self) -> usize {
        self.cost.to_session().saturating_sub(REQUEST_BYTES)
    }

    /// Hands the whole charge on, and leaves an empty one.
    pub fn take(&mut self) -> Charge {
        Charge { account: self.account.clone(), cost: std::mem::take(&mut self.cost) }
    }

    pub fn tenant(&self) -> Tenant {
        self.account.0.credential.terms.get().map_or(Tenant::default(), |&(tenant, _)| tenant)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.0.requests.fetch_sub(self.cost.to_session(), Relaxed);
        self.account.0.credential.requests.fetch_sub(self.cost.to_credential(), Relaxed);
    }
}

pub struct Accounts {
    limits: MemoryLimits,
    credentials: HashMap<String, Arc<CredentialAccount>>,
    /// For what is kept until a record is durable.
    undurable: VecDeque<(Seq, Charge)>,
}

impl Accounts {
    pub fn limits(&self) -> &MemoryLimits {
        &self.limits
    }

    pub fn new(limits: MemoryLimits) -> Accounts {
        Accounts { limits, credentials: HashMap::default(), undurable: VecDeque::new() }
    }

    pub fn has_room_for_session(&self, credential: &str) -> bool {
        self.credentials.get(credential).is_none_or(|account| account.total() < account.limit() / 8 * 7)
    }

    /// Each has an account, which points to its credential's. One that has just ended may still count.
    pub fn sessions_of(&self, credential: &str) -> usize {
        self.credentials.get(credential).map_or(0, |account| Arc::strong_count(account) - 1)
    }

    /// For each hello, before anything else is asked about its credential.
    pub fn recognise(&mut self, identity: &Identity) {
        let limit = if identity.path.is_some() { self.limits.confined } else { self.limits.unconfined };
        self.credentials
            .entry(identity.name.clone())
            .or_default()
            .terms
            .get_or_init(|| (Tenant::of(identity), limit));
    }

    pub fn open(&mut self, credential: &str) -> Account {
        let credential = self.credentials.entry(credential.to_owned()).or_default().clone();
        let (requests, results, measured) = Default::default();
        let account = SessionAccount { credential, requests, results, measured };
        account.recount(2 * self.limits.prepaid, 0);
        Account(Arc::new(account))
    }

    /// For a request from a session that has yet to acknowledge `results`. None if it must wait.
    pub fn charge_request(&self, account: &Account, cost: Cost, results: usize) -> Option<Charge> {
        let prepaid = account.0.requests.load(Relaxed) + results * RESULT_BYTES + cost.to_session()
            <= self.limits.prepaid;
        (prepaid || account.has_room(&self.limits, cost, 1) || Breach::NoMemoryLimit.planted())
            .then(|| account.charge(cost))
    }

    /// A session's replays fitted the limits once, and must fit again beside whatever it has waiting here.
    pub fn charge_replay(&self, account: &Account, bytes: usize) -> Option<Charge> {
        let cost = Cost::of_change(bytes);
        account.has_room(&self.limits, cost, 2).then(|| account.charge(cost))
    }

    /// For an answer that must be held back. The charge for its query covers a small one.
    pub fn charge_answer(&self, query: &Charge, bytes: usize) -> Option<Charge> {
        let account = &query.account;
        let is_alone = account.0.requests.load(Relaxed) == query.cost.to_session();
        let cost = Cost::of(bytes.max(REQUEST_BYTES));
        let fits = account.has_room(&self.limits, if is_alone { Cost::default() } else { cost }, 2);
        (bytes <= REQUEST_BYTES || fits).then(|| account.charge(cost))
    }

    pub fn keep_until_durable(&mut self, seq: Seq, charge: Charge) {
        self.undurable.push_back((seq, charge));
    }

    pub fn advance(&mut self, durable: Seq) {
        let done = self.undurable.iter().take_while(|(seq, _)| *seq <= durable).count();
        self.undurable.drain(..done);
    }

    /// What is charged to a credential.
    pub fn total(&self, credential: &str) -> usize {
        self.credentials.get(credential).map_or(0, |account| account.total())
    }

    pub fn forget_unused_credentials(&mut self) {
        self.credentials.retain(|_, account| Arc::strong_count(account) > 1);
    }

    pub fn measure(&self, account: &Account, record: &SessionRecord, capabilities: usize) {
        let bytes = 2 * self.limits.prepaid
            + record.weight_of_results() * RESULT_BYTES
            + (record.read_grants.len() + record.intents.len() + record.blocks.ranges()) * LEDGER_ITEM_BYTES
            + capabilities * CAPABILITY_BYTES;
        account.0.results.store(record.results.len(), Relaxed);
        account.0.recount(bytes, account.0.measured.load(Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use rankfs_proto::Role;

    use super::*;

    #[test]
    fn a_full_credential_leaves_each_of_its_sessions_a_little_and_others_everything() {
        let limits = MemoryLimits {
            prepaid: 2 << 10,
            session: 32 << 10,
            confined: 64 << 10,
            unconfined: 64 << 10,
            ..MemoryLimits::default()
        };
        let mut accounts = Accounts::new(limits);
        let [first, second, third, stranger] = ["lab", "lab", "lab", "other"].map(|name| {
            accounts.recognise(&Identity::unrestricted(Role::Client, name));
            accounts.open(name)
        });
        let query = |account| accounts.charge_request(account, Cost::of_query(0), 0);
        let fill = |account| Vec::from_iter(std::iter::from_fn(|| query(account)));
        let charges = [&first, &second, &third, &stranger].map(fill);
        assert_eq!(charges.each_ref().map(Vec::len), [32, 20, 2, 32]);
        assert!(!first.may_cache() && !accounts.has_room_for_session("lab"));
        drop(charges);
        assert_eq!(accounts.total("lab"), 3 * 2 * limits.prepaid);
    }

    #[test]
    fn the_results_of_all_that_was_let_in_fit_the_worst_case() {
        let (limits, mut sessions) = (MemoryLimits::tiny(), Vec::new());
        let mut accounts = Accounts::new(limits);
        accounts
            .recognise(&Identity { path: Some("/a".into()), ..Identity::unrestricted(Role::Client, "lab") });
        while accounts.has_room_for_session("lab") {
            sessions.push((accounts.open("lab"), Vec::new()));
        }
        for (account, charges) in &mut sessions {
            charges.extend(std::iter::from_fn(|| accounts.charge_replay(account, 0)));
        }
        for (account, charges) in &mut sessions {
            charges.extend(std::iter::from_fn(|| accounts.charge_request(account, Cost::of_change(0), 0)));
        }
        let admitted = accounts.total("lab");
        for (_, charges) in &mut sessions {
            charges.iter_mut().zip(1..).for_each(|(charge, results)| charge.count_results(results));
        }
        assert_eq!(accounts.total("lab"), admitted);
        assert!(admitted <= limits.worst_case());
    }
}
