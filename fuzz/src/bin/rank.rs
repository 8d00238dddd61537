//! An active rank 0 of two, with two clients' sessions and a peer's connection open, under any messages.
#![no_main]

use std::{sync::Arc, time::Duration};

use futures::executor::block_on;
use rankfs_database::{Database, Follower, Packing, Tuning};
use rankfs_fuzz::Rig;
use rankfs_proto::{
    Instant, Now, Role,
    control::{Control, Phase, RankMap, RankSlot, ServerId, Service},
    session::{Hello, SessionToken, ToRank},
};
use rankfs_rank::{Ledger, Rank, Setup};
use rankfs_store::MemoryStore;

rankfs_fuzz::target!(|script: &[u8]| {
    let mut rig = Rig::new(new_rank());
    for (client, role) in [(1, Role::Client), (2, Role::Admin)] {
        let (conn, token) = (rig.accept(role), SessionToken(client.into()));
        rig.receive(
            conn,
            ToRank::Hello(Hello {
                rank: 0,
                epoch: 1,
                token,
                secret: client,
                attempt: 1,
                new: true,
                label: Default::default(),
                sent: Instant(0),
            }),
        );
        rig.receive(conn, ToRank::Ready);
    }
    let peer = rig.accept(Role::Server);
    rig.receive(peer, Control::PeerHello { from: 1, from_epoch: 1, to: 0, to_epoch: 1 });
    let status = rig.machine.status();
    assert_eq!((status.phase, status.counters.sessions), (Phase::Active, 2));
    rig.play(script);
    rig.machine.status();
});

fn new_rank() -> Rank {
    let slot = |name: &str| {
        let holder = ServerId { name: name.into(), incarnation: 1, address: name.into() };
        RankSlot { epoch: 1, holder: Some(holder), service: Service::Serving }
    };
    let map = Arc::new(RankMap { version: 1, ranks: vec![slot("us"), slot("peer")], ..RankMap::default() });
    let (database, data) = (new_database(), Arc::new(MemoryStore::new()));
    let quarantine = rankfs_rank::quarantine::Quarantine::new(data.clone(), (0, 1), Default::default());
    let deposits = rankfs_rank::Deposits::new(Instant(0), data.clone(), (0, 1), 1 << 20);
    Rank::new(
        Now::default(),
        Setup { rank: 0, epoch: 1, database, data, map, limits: Default::default(), quarantine, deposits, key: Default::default(), replay_took: Duration::ZERO, first_dial: 0, witnesses: rankfs_witness::Streams::new(Instant(0), 0, 1, 0, 1 << 32) },
    )
}

fn new_database() -> Database<Ledger> {
    let store = Arc::new(MemoryStore::new());
    let packing = Packing { data_pool: store.clone(), secret: [0; 32], head_length: rankfs_namespace::rows::head_length };
    let mut follower = Follower::new(store, packing, 0, Tuning::tiny());
    follower.take_over(1);
    while !follower.is_ready() {
        let mut jobs = Vec::new();
        follower.poll(Instant(0), &mut jobs);
        jobs.into_iter().for_each(|job| follower.finish(Instant(0), block_on(job.future)));
    }
    follower.into_database()
}
