//! One rank's deposits as they are stored: a single object in the metadata pool, which is read, changed and swapped.
//!
//! Every write names the guard that it has read, so the store puts deposits and closings in one order. An object that has
//! never been made counts as empty and open. It is never deleted, since that would open it again. An empty **marker** beside
//! it tells one that has been lost from that.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rankfs_namespace::rows;
use rankfs_proto::{
    Epoch, Identity, RankId, Timestamp,
    probe::Breach,
    session::{Request, RequestId, SessionToken},
};
use rankfs_store::{Guard, SharedStore, StoreError};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{accounts::Tenant, ledger::CarriedStep};

const FORMAT: u8 = 1;
pub const PREFIX: &str = "deposits.";
/// Limited credentials are not trusted to leave room for others. Beside the others' room they get half as much together, and each an eighth.
const LIMITED_SHARE: usize = 2;
const SHARE_OF_EACH_LIMITED: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Document {
    /// It takes no more of the early replies that the holders of earlier epochs gave.
    closed_below: Epoch,
    /// Each session's are in the order of their early replies.
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub session: SessionToken,
    pub id: RequestId,
    /// Of the holder that answered it.
    pub epoch: Epoch,
    tenant: Tenant,
    /// A [`Deposited`]. Only an eviction needs to decode it, so one that cannot be read holds up no other session.
    contents: Bytes,
}

/// A request whose receipt has been checked, with all that it takes to replay it while its client is away.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Deposited {
    pub identity: Identity,
    pub request: Request,
    /// The time that its early reply stamped on files.
    pub time: Timestamp,
}

impl Entry {
    pub fn new(session: SessionToken, epoch: Epoch, deposited: &Deposited) -> Entry {
        let (id, tenant) = (deposited.request.id, Tenant::of(&deposited.identity));
        Entry { session, id, epoch, tenant, contents: Bytes::copy_from_slice(&rows::encode(deposited)) }
    }

    pub fn key(&self) -> (SessionToken, RequestId) {
        (self.session, self.id)
    }

    pub fn open(&self) -> Option<Deposited> {
        rows::decode(&self.contents)
    }

    /// The [`bytes`](Self::bytes) that this request's entry would have.
    pub fn bytes_for(identity: &Identity, request: &Request, time: Timestamp) -> usize {
        let contents = postcard::experimental::serialized_size(&(identity, request, time));
        contents.expect("a message always encodes") + size_of::<Entry>()
    }

    /// With the most that its other fields take.
    pub fn bytes(&self) -> usize {
        self.contents.len() + size_of::<Entry>()
    }
}

impl From<Entry> for CarriedStep {
    fn from(Entry { session, id, epoch, contents, .. }: Entry) -> CarriedStep {
        CarriedStep { session, id, epoch, contents }
    }
}

/// For a replay only, since it is charged to nobody.
impl From<CarriedStep> for Entry {
    fn from(CarriedStep { session, id, epoch, contents }: CarriedStep) -> Entry {
        Entry { session, id, epoch, tenant: Tenant::default(), contents }
    }
}

impl Document {
    /// Adds each of these deposits whole, or not at all. Says which the document now has.
    pub fn add<'a>(&mut self, deposits: impl Iterator<Item = &'a [Entry]>, limit: usize) -> Vec<bool> {
        let mut present: BTreeSet<_> = self.entries.iter().map(Entry::key).collect();
        let mut used = BTreeMap::<Tenant, usize>::new();
        self.entries.iter().for_each(|entry| *used.entry(entry.tenant).or_default() += entry.bytes());
        let add = |deposit: &[Entry]| {
            let Some(&Entry { epoch, tenant, .. }) = deposit.first() else { return true };
            let new: Vec<_> = deposit.iter().filter(|entry| !present.contains(&entry.key())).collect();
            let bytes: usize = new.iter().map(|entry| entry.bytes()).sum();
            let own = bytes + used.get(&tenant).unwrap_or(&0);
            let limited = used.iter().filter(|(tenant, _)| tenant.is_limited()).map(|(_, bytes)| bytes);
            let fits = if tenant.is_limited() {
                fits_limited_shares(own, bytes + limited.sum::<usize>(), limit)
            } else {
                own <= limit
            };
            let is_open = epoch >= self.closed_below || Breach::UnclosedDeposits.planted();
            if fits && is_open {
                present.extend(new.iter().map(|entry| entry.key()));
                self.entries.extend(new.into_iter().cloned());
                used.insert(tenant, own);
            }
            fits && is_open
        };
        deposits.map(add).collect()
    }

    pub fn close_below(&mut self, epoch: Epoch) {
        self.closed_below = self.closed_below.max(epoch);
    }

    fn encode(&self) -> Bytes {
        let body = rows::encode(self);
        [&[FORMAT][..], &xxh3_64(&body).to_le_bytes(), &body].concat().into()
    }

    fn decode(stored: &[u8]) -> Option<Document> {
        let (checksum, body) = stored.strip_prefix(&[FORMAT])?.split_first_chunk()?;
        rows::decode(body).filter(|_| u64::from_le_bytes(*checksum) == xxh3_64(body))
    }
}

pub(super) fn fits_limited_shares(own: usize, of_all_limited: usize, limit: usize) -> bool {
    own <= limit / SHARE_OF_EACH_LIMITED && of_all_limited <= limit / LIMITED_SHARE
}

pub fn object_of(rank: RankId) -> String {
    format!("{PREFIX}{rank}")
}

fn marker_of(rank: RankId) -> String {
    format!("{PREFIX}{rank}.made")
}

/// Fails if the document has been lost. None if it has never been made.
async fn load(store: &SharedStore, rank: RankId) -> Result<Option<(Bytes, Guard)>, StoreError> {
    let name = object_of(rank);
    match store.load(&name).await {
        Err(StoreError::Missing) => {}
        loaded => return loaded.map(Some),
    }
    match store.guard(&marker_of(rank)).await {
        Err(StoreError::Missing) => return Ok(None),
        Ok(_) | Err(StoreError::Damaged(_)) => {}
        Err(error) => return Err(error),
    }
    // Both may have been made between the two reads.
    match store.load(&name).await {
        Err(StoreError::Missing) => Err(StoreError::Damaged(format!("`{name}` is missing"))),
        loaded => loaded.map(Some),
    }
}

/// Reads a rank's document, and stores it again if `change` has changed it. That runs once more whenever another
/// writer comes between. After an error the change may have been stored, or may yet be.
pub async fn update<T>(
    store: SharedStore,
    rank: RankId,
    change: impl Fn(&mut Document) -> T,
) -> Result<T, StoreError> {
    let name = object_of(rank);
    loop {
        let (before, guard) = match load(&store, rank).await? {
            Some((stored, guard)) => {
                let damage =
                    || StoreError::Damaged(format!("`{name}` is damaged, or a later version wrote it"));
                (Document::decode(&stored).ok_or_else(damage)?, Some(guard))
            }
            None => (Document::default(), None),
        };
        let mut after = before.clone();
        let result = change(&mut after);
        let stored = match guard {
            _ if after == before => Ok(()),
            Some(guard) => store.swap(&name, guard, after.encode()).await,
            None => store.create(&name, 0, after.encode()).await,
        };
        if matches!(stored, Err(StoreError::Refused | StoreError::Exists)) {
            continue;
        }
        stored?;
        // Its maker may have died before this, or have been of a release that made none.
        let may_be_unmarked = guard.is_none_or(|it| it.position == 0) && !after.entries.is_empty()
            || after.entries.len() < before.entries.len();
        if may_be_unmarked {
            match store.create(&marker_of(rank), 0, Bytes::new()).await {
                Ok(()) | Err(StoreError::Exists | StoreError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        return Ok(result);
    }
}

/// In words. Nobody else would notice until a job or an eviction has to wait.
pub async fn find_damage(store: SharedStore, rank: RankId) -> Result<Option<String>, StoreError> {
    match update(store, rank, |_| ()).await {
        Err(StoreError::Damaged(why)) => {
            Ok(Some(format!("the deposits of rank {rank} cannot be read: {why}")))
        }
        read => read.map(|()| None),
    }
}

/// For an administrator who gives up the end of a rank's journal, which was last written in this epoch. What has been
/// deposited may build on those records, and must not be run without them.
pub async fn discard(store: SharedStore, rank: RankId, epoch: Epoch) -> Result<(), StoreError> {
    update(store, rank, |document| {
        document.close_below(epoch + 1);
        document.entries.retain(|entry| entry.epoch > epoch);
    })
    .await
}

/// For one that is damaged. It may have been closed to any epoch before the present one.
pub async fn replace(store: &SharedStore, rank: RankId, epoch: Epoch) -> Result<(), StoreError> {
    let (name, empty) = (object_of(rank), Document { closed_below: epoch, entries: Vec::new() }.encode());
    match store.load(&name).await {
        Ok((_, guard)) => store.swap(&name, guard, empty).await,
        Err(_) => {
            store.delete(&name).await?;
            store.create(&name, 0, empty).await
        }
    }
}

/// For a restore, whose first epoch this is. No deposit from before it may be replayed, and none that is damaged may outlast it.
pub async fn replace_all(store: &SharedStore, epoch: Epoch) -> Result<(), StoreError> {
    let names = store.list(PREFIX).await?;
    let rank_of = |name: &String| name.strip_prefix(PREFIX)?.split('.').next()?.parse().ok();
    for rank in names.iter().filter_map(rank_of).collect::<BTreeSet<RankId>>() {
        replace(store, rank, epoch).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rankfs_proto::Role;

    use super::*;

    fn entries(credential: &str, session: u128, epoch: Epoch, ids: std::ops::Range<u64>) -> Vec<Entry> {
        let read_only = credential.starts_with("limited");
        let tenant = Tenant::of(&Identity { read_only, ..Identity::unrestricted(Role::Client, credential) });
        let contents = Bytes::from(vec![0; 1000 - size_of::<Entry>()]);
        ids.map(|id| Entry { session: SessionToken(session), id, epoch, tenant, contents: contents.clone() })
            .collect()
    }

    fn add(document: &mut Document, deposit: Vec<Entry>) -> bool {
        document.add([&deposit[..]].into_iter(), 16_000)[0]
    }

    #[test]
    fn a_deposit_that_is_sent_again_adds_only_what_is_new_and_none_passes_a_closing() {
        let mut document = Document::default();
        assert!(
            add(&mut document, entries("site", 1, 3, 0..2))
                && add(&mut document, entries("site", 1, 3, 0..3))
        );
        document.close_below(4);
        document.close_below(2);
        assert!(!add(&mut document, entries("site", 1, 3, 3..4)));
        assert!(add(&mut document, entries("site", 2, 4, 7..8)));
        assert_eq!(Vec::from_iter(document.entries.iter().map(|entry| entry.id)), [0, 1, 2, 7]);
    }

    #[test]
    fn limited_credentials_leave_room_for_each_other_and_for_the_rest() {
        let mut document = Document::default();
        let mut fill = |credential: &str, session| {
            (0..).take_while(|&id| add(&mut document, entries(credential, session, 1, id..id + 1))).count()
        };
        assert_eq!([1, 2, 3, 4, 5].map(|n| fill(&format!("limited{n}"), n)), [2, 2, 2, 2, 0]);
        assert_eq!(fill("site", 6), 16);
    }

    #[test]
    fn any_changed_byte_is_noticed() {
        let document = Document { closed_below: 5, entries: entries("site", 1, 5, 0..1) };
        let stored = document.encode();
        assert_eq!(Document::decode(&stored), Some(document));
        for at in 0..stored.len() {
            let mut damaged = stored.to_vec();
            damaged[at] ^= 1;
            assert_eq!(Document::decode(&damaged), None);
        }
    }
}
