//! One seed's run with a hostile client, which is confined to `/labs/a`.
//!
//! Its changes are in no history, so the reference cannot check this run. What is checked instead is that nothing
//! outside its path is shown to it or changed, that what ranks keep for it is bounded and is given back, and that
//! the rows are sound. Seeds without faults also require that a job on one of the ranks never waits.

use rankfs_client::{
    Result,
    machine::{Call, Read, Value},
};
use rankfs_hostile::{Hostile, OUTSIDER, Scale, Targets};
use rankfs_proto::{
    Caller, Handle, Identity, Instant, Kind, Name, Role,
    control::Action,
    lock::{FileLock, LockFamily, LockMode},
    ops::{Change, Outcome, RenameMode, SetAttr},
};
use rankfs_rank::{MemoryLimits, server::Server};

use super::{Bystander, Plan, Storm};
use crate::{
    check::{
        audit,
        history::{CallId, ClientId},
    },
    cluster::{Cluster, Fault, MONITORS, change},
    dice::{Dice, millis, seconds},
    promise,
    world::{NodeId, Trace},
};

const CREDENTIAL: &str = "hostile";
const ADMIN: ClientId = 0;

pub fn run(mut plan: Plan, mut dice: Dice, trace: Trace) -> Cluster {
    plan.episodes *= usize::from(dice.chance(0.7));
    let mut cluster = Cluster::start(plan.shape.clone(), dice.any(), trace);
    let (targets, leaving) = set_scene(&mut cluster);
    let calm_rank = (plan.episodes == 0).then(|| dice.below(plan.shape.ranks.into()) as u16);
    let mut bystander = calm_rank.map(|rank| Bystander::set_up(&mut cluster, rank));
    let watched = [&targets.outside[..], &targets.above[1..]].concat();
    let before = look_at(&mut cluster, &watched);
    cluster.expect("the outside is read", seconds(30), |cluster| cluster.history.unfinished().is_empty());

    let scale = Scale {
        squats: false,
        sessions: dice.one_of(&[1, 4, 16]),
        burst: dice.one_of(&[2, 12]),
        bytes: dice.one_of(&[64, 2048]),
        pause: millis(dice.one_of(&[20, 100])),
        mood_lasts: millis(dice.one_of(&[200, 1000])),
    };
    let identity =
        Identity { path: Some("/labs/a".to_owned()), ..Identity::unrestricted(Role::Client, CREDENTIAL) };
    let node = cluster.world.add_node(identity);
    cluster
        .world
        .start(node, Hostile::new(dice.any(), 0, MONITORS.map(String::from).into(), targets.clone(), scale));
    let mut storm = Storm::new(&cluster, &plan, dice.fork(), vec![cluster.clients[ADMIN]]);
    let (end, mut expel_at) =
        (cluster.now() + seconds(5), cluster.now() + dice.any_scale(millis(100), seconds(4)));
    let (mut expelling, mut expelled, mut kills) = (None, Vec::new(), plan.episodes > 0);
    while storm.next_time() != Instant::NEVER || cluster.now() < end {
        let next_job = bystander.as_ref().map_or(Instant::NEVER, |bystander| bystander.next_time);
        cluster.step(storm.next_time().min(next_job).min(cluster.now() + millis(100)));
        storm.poll(&mut cluster);
        bystander.iter_mut().for_each(|bystander| bystander.poll(&mut cluster));
        check_memory(&cluster);
        if cluster.now() >= expel_at {
            (expelling, expel_at) = (Some(expel(&mut cluster, &targets)), Instant::NEVER);
        }
        if let Some(call) = expelling.take_if(|call| cluster.history.records[*call].is_finished())
            && cluster.history.records[call].outcome() == Some(Outcome::Done)
        {
            // Only its attributes, since the locks that the client took there end with its sessions.
            expelled = look_at(&mut cluster, &[leaving])[..1].to_vec();
        }
        // A successor inherits the intents that the client still has there.
        if let Some(holder) = cluster.holder(0).filter(|_| kills && !expelled.is_empty())
            && cluster.history.records[expelled[0]].is_finished()
            && cluster.can_suffer(&Fault::Kill(holder))
        {
            let kill = cluster.inflict(Fault::Kill(holder));
            cluster.lift(kill);
            kills = false;
        }
    }

    conclude(&mut cluster, node);
    require_unchanged(&mut cluster, &watched, &before);
    require_unchanged(&mut cluster, &[leaving], &expelled);
    audit::await_sound_rows(&mut cluster, ADMIN);
    cluster
}

/// Also returns the directory that [`expel`] takes out of the path.
fn set_scene(cluster: &mut Cluster) -> (Targets, Handle) {
    cluster.add_client(0);
    let (ranks, mut admin) = (cluster.live_ranks(), cluster.by(ADMIN));
    let labs = admin.make(Handle::ROOT, "labs", Kind::Directory);
    let own = admin.make(labs, "a", Kind::Directory);
    let parent = admin.make(own, "leaving", Kind::Directory);
    let leaving = admin.make(parent, "home", Kind::Directory);
    let mut targets =
        Targets { homes: vec![own, parent, leaving], above: vec![Handle::ROOT, labs], outside: Vec::new() };
    for rank in ranks {
        targets.homes.push(admin.mkdir_on(own, &format!("home{rank}"), rank));
        let dir = admin.mkdir_on(labs, &format!("a{rank}"), rank);
        targets.outside.push(dir);
        for (name, kind) in [("f", Kind::File), ("d", Kind::Directory), ("n0", Kind::Symlink)] {
            targets.outside.push(admin.make(dir, name, kind));
        }
    }
    for &node in &targets.outside {
        admin.change(Change::SetAttr { node, set: SetAttr { uid: Some(OUTSIDER), ..SetAttr::default() } });
    }
    (targets, leaving)
}

/// Moves two of the hostile client's directories out of its path, while it works in them.
fn expel(cluster: &mut Cluster, targets: &Targets) -> CallId {
    let (from_dir, to_dir, name) = (targets.homes[0], Handle::ROOT, Name::new("leaving"));
    let rename = Change::rename((from_dir, name.clone()), (to_dir, name), RenameMode::NoReplace);
    cluster.submit(ADMIN, change(rename))
}

/// Any change to an inode shows in its ctime, its version or its locks.
fn look_at(cluster: &mut Cluster, nodes: &[Handle]) -> Vec<CallId> {
    let lock =
        |family| FileLock { family, mode: LockMode::Exclusive, owner: 0, pid: 0, first: 0, last: u64::MAX };
    let reads = nodes.iter().flat_map(|&node| {
        let locks = [LockFamily::Flock, LockFamily::Fcntl]
            .map(|family| Read::TestLock { file: node, lock: lock(family) });
        [Read::GetAttr { node }].into_iter().chain(locks)
    });
    reads.map(|read| cluster.submit(ADMIN, Call::Read { caller: Caller::root(), read })).collect()
}

fn require_unchanged(cluster: &mut Cluster, nodes: &[Handle], before: &[CallId]) {
    for (&before, after) in before.iter().zip(look_at(cluster, nodes)) {
        let [before, after] = [before, after].map(|call| without_rank(cluster.answer(call)));
        promise!(before == after, "outside the hostile client's path, {before:?} became {after:?}");
    }
}

/// A drain may have moved the inode.
fn without_rank(answer: Result<Value>) -> Result<Value> {
    match answer {
        Ok(Value::Attr(mut attr)) => {
            attr.handle.rank = 0;
            Ok(Value::Attr(attr))
        }
        other => other,
    }
}

fn kept(cluster: &Cluster) -> impl Iterator<Item = usize> {
    let holders =
        cluster.servers.iter().filter_map(|&node| cluster.world.machine(node).and_then(Server::rank));
    holders.map(|rank| rank.kept_for(CREDENTIAL))
}

fn check_memory(cluster: &Cluster) {
    let most = kept(cluster).max().unwrap_or_default();
    promise!(most <= MemoryLimits::tiny().worst_case(), "a rank keeps {most} bytes for the hostile client");
}

fn conclude(cluster: &mut Cluster, node: NodeId) {
    let breaches = cluster.world.machine::<Hostile>(node).expect("no fault hits it").breaches();
    promise!(breaches.is_empty(), "the hostile client got out: {breaches:#?}");
    cluster.heal();
    cluster.order(Action::Revoke { credential: CREDENTIAL.to_owned() });
    cluster.expect("all that was kept for a revoked credential is given back", seconds(60), |cluster| {
        cluster.is_active() && cluster.orders_are_answered() && kept(cluster).all(|bytes| bytes == 0)
    });
    cluster.expect("every call finishes", seconds(60), |cluster| cluster.history.unfinished().is_empty());
}
