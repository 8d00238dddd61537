//! A store that is full, out of reach or damaged.

use std::{
    cmp::Reverse,
    fs,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use rankfs_database::inspect::Inspector;
use rankfs_proto::{Errno, control::ClientWaits};
use rankfs_rank::Edit;
use rankfs_store::{Guard, SharedStore, StoreConfig};
use rankfs_testbed::{
    Plan, StoreChoice,
    ceph::{DATA_POOL, METADATA_POOL},
};
use rustix::fs::{FlockOperation, flock};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Harness, Load, eventually, fails, has_passed_in_a_process_of_its_own, small_plan};

on_the_local_store!(
    a_torn_tail_is_cut,
    a_damaged_table_gives_eio_for_its_own_names_until_it_is_restored,
    rot_in_the_last_append_stops_the_rank_until_it_is_abandoned,
    damage_before_the_tail_stops_the_rank_and_says_where,
    an_unreachable_store_is_waited_for,
    a_data_pool_that_only_a_client_misses_is_reported
);

pub async fn nodes_and_clients_that_start_during_an_outage_wait_for_ceph(cluster: &mut Harness) {
    let ceph = cluster.ceph().unwrap().pids();
    let signal = |signal| {
        ceph.iter().for_each(|&pid| kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap())
    };
    // Another spelling of the path, or this process would use a connection that it already has.
    let mut config = cluster.config().unwrap();
    let StoreConfig::Rados { ceph_conf, .. } = &mut config.store else { unreachable!() };
    *ceph_conf = cluster.dir().join("ceph/../ceph/ceph.conf");
    config.save(cluster.dir()).unwrap();
    let fs = cluster.client().await;

    signal(Signal::STOP);
    cluster.kill_all().await;
    cluster.nodes().iter().for_each(|name| cluster.start_node(name).unwrap());
    let resume = async {
        let has_waited =
            |name: &String| fs::read_to_string(cluster.log(name)).unwrap().contains("waiting for the store");
        eventually("every node has tried once", async || cluster.nodes().iter().all(has_waited)).await;
        signal(Signal::CONT);
    };
    tokio::join!(fs.client().data_store(), resume).0.unwrap();
    cluster.wait_until_serving().await.unwrap();
    fs.client().close().await.unwrap();
}

pub async fn a_second_cluster_is_refused_either_pool(cluster: &mut Harness) {
    let conf = cluster.ceph().unwrap().conf_path();
    for (pool, holds) in [(METADATA_POOL, "holds the metadata of"), (DATA_POOL, "holds the data of")] {
        fails(
            &cluster.scratch().join(pool),
            &format!("up --ceph-conf {} --pool {pool}", conf.display()),
            holds,
        );
    }
}

pub async fn a_torn_tail_is_cut(cluster: &mut Harness) {
    let remains = Load::start(cluster.dir(), "/torn").await.finish().await;
    cluster.kill_all().await;
    let (store, journal) = cluster.journal().await;
    let (bytes, _) = store.load(journal.last().unwrap()).await.unwrap();
    // If the last frame has ended its segment, the next append goes to one that is still empty.
    let inspector = Inspector::open(store.clone(), 0).await.unwrap().unwrap();
    let end = async || inspector.journal::<Edit>(drop).await.unwrap();
    let open = end().await.object;
    store.append(&open, store.guard(&open).await.unwrap(), bytes.slice(..11)).await.unwrap();
    assert_eq!(end().await.torn_bytes, 11);
    cluster.heal().await;
    remains.audit().await;

    let later = Load::start(cluster.dir(), "/after-torn").await.finish().await;
    cluster.kill_all().await;
    cluster.heal().await;
    later.audit().await;
}

pub async fn rot_in_the_last_append_stops_the_rank_until_it_is_abandoned(cluster: &mut Harness) {
    cluster.run("fs mkdir /before-rot");
    Load::start(cluster.dir(), "/rotten").await.finish().await;
    cluster.kill_all().await;
    let (store, journal) = cluster.journal().await;
    let last = journal.last().unwrap();
    let mut bytes = store.load(last).await.unwrap().0.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    overwrite(&store, last, bytes).await;
    cluster.nodes().iter().for_each(|name| cluster.start_node(name).unwrap());
    let damage = cluster.wait_for(|status| status.ranks.first()?.damage.clone()).await.unwrap();
    assert!(damage.contains(last) && damage.contains("rankfs journal abandon-tail 0"), "{damage}");

    cluster.run("journal abandon-tail 0 --lose-safe-changes");
    cluster.run("rank fail 0");
    assert!(cluster.run("fs ls /").contains("before-rot"));
    Load::start(cluster.dir(), "/after-rot").await.finish().await.audit().await;
}

pub async fn damage_before_the_tail_stops_the_rank_and_says_where(cluster: &mut Harness) {
    let usual = cluster.config().unwrap();
    let mut held = usual.clone();
    held.tuning.hold_checkpoints = Some(true);
    held.save(cluster.dir()).unwrap();
    cluster.kill_all().await;
    cluster.heal().await;
    let mut load = Load::start(cluster.dir(), "/damaged").await;
    load.advance(20).await;
    let remains = load.finish().await;
    cluster.kill_all().await;
    usual.save(cluster.dir()).unwrap();

    let (store, journal) = cluster.journal().await;
    let victim = &journal[journal.len() - 4];
    let (sound, _) = store.load(victim).await.unwrap();
    let mut damaged = sound.to_vec();
    damaged[sound.len() / 2] ^= 1;
    overwrite(&store, victim, damaged).await;
    cluster.nodes().iter().for_each(|name| cluster.start_node(name).unwrap());
    let damage = cluster.wait_for(|status| status.ranks.first()?.damage.clone()).await.unwrap();
    assert!(damage.contains(&format!("{victim} at offset")), "{damage}");
    assert!(cluster.run("status").contains(&damage));

    overwrite(&store, victim, sound.into()).await;
    cluster.run("rank fail 0");
    remains.audit().await;
}

async fn an_unreachable_store_is_waited_for(cluster: &mut Harness) {
    let (store, away) = (cluster.dir().join("store"), cluster.dir().join("away"));
    let mut load = Load::start(cluster.dir(), "/unreachable").await;
    fs::rename(&store, &away).unwrap();
    cluster.wait_for(|status| status.ranks[0].trouble.clone()).await.unwrap();
    fs::rename(&away, &store).unwrap();
    load.progress().await;
    load.finish().await;
}

async fn a_data_pool_that_only_a_client_misses_is_reported(cluster: &mut Harness) {
    let (data, away) = (cluster.dir().join("store/data"), cluster.dir().join("away"));
    cluster.mount(&cluster.scratch().join("mnt")).await.unwrap();
    // In a process of its own, or any child of this one would wait for the file as it closed its copy.
    let write = |name: &str| {
        let file = format!("of={}/mnt/{name}", cluster.scratch().display());
        Command::new("dd")
            .args(["if=/dev/zero", &file, "bs=128k", "count=1", "conv=fsync", "status=none"])
            .spawn()
            .unwrap()
    };
    assert!(write("first").wait().unwrap().success());

    fs::rename(&data, &away).unwrap();
    let mut job = write("second");
    let names_the_pool = |waits: &ClientWaits| waits.longest.cause.contains("the data pool");
    cluster.wait_for(|status| status.waiting.clone().filter(names_the_pool)).await.unwrap();
    assert!(cluster.run("status").contains("WARNING: a job has waited"));
    fs::rename(&away, &data).unwrap();
    assert!(job.wait().unwrap().success());
    cluster.wait_for(|status| status.waiting.is_none().then_some(())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_store_is_reported_and_waited_for() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(disk) = SmallDisk::mount(scratch.path().into()) else {
        return eprintln!("skipped: only root can mount a tmpfs");
    };
    let store = StoreChoice::Given(StoreConfig::Local { dir: disk.0.join("store") });
    let cluster = Harness::start(Plan { store, ..small_plan() }).await;
    let mut load = Load::start(cluster.dir(), "/full").await;

    let fill_and_empty = async {
        // Trimming frees a little, so keep taking it.
        let mut filler = fs::File::create(disk.0.join("filler")).unwrap();
        let full = cluster.wait_for(|status| {
            let _ = io::copy(&mut io::repeat(1), &mut filler);
            status.ranks[0].trouble.clone().filter(|trouble| trouble.contains("full"))
        });
        full.await.unwrap();
        filler.set_len(0).unwrap();
    };
    load.through_a_full_store(fill_and_empty).await;
    let remains = load.finish().await;
    cluster.kill_all().await;
    cluster.heal().await;
    remains.audit().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_store_refuses_only_names_that_would_be_new() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(disk) = SmallDisk::mount(scratch.path().into()) else {
        return eprintln!("skipped: only root can mount a tmpfs");
    };
    let store = StoreChoice::Given(StoreConfig::Local { dir: disk.0.join("store") });
    let cluster = Harness::start(Plan { store, ..small_plan() }).await;
    let paths = cluster.client().await;
    paths.create("/file", 0o644).await.unwrap();
    let mut load = Load::start(cluster.dir(), "/full").await;

    let fill_and_empty = async {
        // This leaves three quarters of the reserve.
        disk.fill();
        let filler = fs::File::options().write(true).open(disk.0.join("filler")).unwrap();
        filler.set_len(filler.metadata().unwrap().len() - (3 << 20)).unwrap();
        let mut names = (0..).map(|number| format!("/{number}"));
        eventually("a new name is refused", async || {
            paths.mkdir(names.next().unwrap(), 0o755).await.err() == Some(Errno::NoSpace.into())
        })
        .await;
        assert_eq!(paths.mkdir("/full", 0o755).await.err(), Some(Errno::Exists.into()));
        assert_eq!(paths.link("/file", "/full").await.err(), Some(Errno::Exists.into()));
        filler.set_len(0).unwrap();
    };
    load.through_a_full_store(fill_and_empty).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mount_shows_only_writes_that_will_land() {
    const LENGTH: usize = 3 << 20;
    if has_passed_in_a_process_of_its_own() {
        return;
    }
    let scratch = tempfile::tempdir().unwrap();
    let Some((disk, cluster)) = mounted_on_a_small_disk(scratch.path()).await else { return };
    cluster.mount(&cluster.scratch().join("other")).await.unwrap();
    let path = |mount: &str, name: &str| cluster.scratch().join(mount).join(name);
    let holds = |mount, name, byte, length| fs::read(path(mount, name)).unwrap() == vec![byte; length];

    let sync = |file: &fs::File| file.sync_all().unwrap_err().kind() == io::ErrorKind::StorageFull;
    // The close of a copy meets the failure first, and must not use it up.
    let close_a_copy = |file: &fs::File| {
        drop(file.try_clone().unwrap());
        sync(file)
    };
    // An unlock is how a job passes its writes on. It must say that it could not, and still let go.
    let unlock = |file: &fs::File| {
        flock(fs::File::open(path("other", "unlocked")).unwrap(), FlockOperation::NonBlockingLockExclusive)
            .unwrap_err();
        sync(file) && flock(file, FlockOperation::Unlock) == Err(rustix::io::Errno::NOSPC)
    };
    let endings: [&dyn Fn(&fs::File) -> bool; 3] = [&sync, &close_a_copy, &unlock];
    for (name, gives_enospc) in ["synced", "copied", "unlocked"].into_iter().zip(endings) {
        // Not through `mnt`, which would hear of that opening's end some time after its close, and commit the file then.
        fs::write(path("other", name), [1; 100_000]).unwrap();
        assert!(holds("mnt", name, 1, 100_000));
        let file = fs::File::options().write(true).open(path("mnt", name)).unwrap();
        if name == "unlocked" {
            flock(&file, FlockOperation::LockExclusive).unwrap();
        }

        // The reserve is 4 MiB and the margin 1. So this much has the write accepted, and its block refused.
        disk.leave(6 << 20);
        file.write_all_at(&vec![2; LENGTH], 0).unwrap();
        assert!(gives_enospc(&file), "{name}");
        flock(fs::File::open(path("other", name)).unwrap(), FlockOperation::NonBlockingLockExclusive)
            .unwrap();
        let refused = file.write_all_at(&[3; 100_000], 0);
        assert_eq!(refused.unwrap_err().kind(), io::ErrorKind::StorageFull);
        drop(file);
        assert!(holds("mnt", name, 2, LENGTH) && holds("other", name, 1, 100_000), "{name}");

        fs::remove_file(disk.0.join("filler")).unwrap();
        eventually("the accepted write lands", async || holds("other", name, 2, LENGTH)).await;
        fs::File::open(path("mnt", name)).unwrap().sync_all().unwrap();
        assert!(holds("mnt", name, 2, LENGTH), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn appends_that_a_full_store_refused_are_not_read_as_zeros() {
    if procfs::KernelVersion::current().unwrap() < procfs::KernelVersion::new(6, 6, 0) {
        return;
    }
    let scratch = tempfile::tempdir().unwrap();
    let Some((disk, cluster)) = mounted_on_a_small_disk(scratch.path()).await else { return };
    // Each log is used once, since its first loss makes the mount unsure of its size, and so careful.
    let logs: Vec<_> = (0..200).map(|log| cluster.scratch().join(format!("mnt/log{log}"))).collect();
    logs.iter().for_each(|log| fs::write(log, [1; 70_000]).unwrap());

    disk.fill();
    let shows_zeros = |log: &&PathBuf| {
        let [mut lost, mut busy] = [(); 2].map(|()| fs::File::options().append(true).open(log).unwrap());
        let reader = fs::File::open(log).unwrap();
        let has_zeros_at = |offset| {
            let mut bytes = [0; 4096];
            let length = reader.read_at(&mut bytes, offset).unwrap();
            assert!(length >= 1000);
            bytes[..length].contains(&0)
        };
        let had_zeros = thread::scope(|scope| {
            // The kernel takes a short read for the end of the file only if no write overlaps it.
            scope.spawn(move || (0..20).for_each(|_| _ = busy.write(&[2; 8])));
            _ = lost.write(&[3; 100_000]);
            let before = has_zeros_at(69_000) | has_zeros_at(60_000);
            drop(lost);
            before | has_zeros_at(69_000)
        });
        had_zeros | has_zeros_at(69_000)
    };
    assert_eq!(logs.iter().filter(shows_zeros).count(), 0);
}

async fn mounted_on_a_small_disk(scratch: &Path) -> Option<(SmallDisk, Harness)> {
    let data = scratch.join("data");
    fs::create_dir(&data).unwrap();
    let Some(disk) = SmallDisk::mount(data) else {
        eprintln!("skipped: only root can mount a tmpfs");
        return None;
    };
    let store = StoreChoice::Given(StoreConfig::Local { dir: scratch.into() });
    let cluster = Harness::start(Plan { store, ..small_plan() }).await;
    cluster.mount(&cluster.scratch().join("mnt")).await.unwrap();
    Some((disk, cluster))
}

struct SmallDisk(PathBuf);

impl SmallDisk {
    fn mount(path: PathBuf) -> Option<SmallDisk> {
        let mounted =
            Command::new("mount").args(["-t", "tmpfs", "-o", "size=32m", "tmpfs"]).arg(&path).output();
        mounted.unwrap().status.success().then(|| SmallDisk(path))
    }

    fn fill(&self) {
        io::copy(&mut io::repeat(1), &mut fs::File::create(self.0.join("filler")).unwrap()).unwrap_err();
    }

    /// Unlike `fill`, it never leaves less on the way.
    fn leave(&self, bytes: u64) {
        let disk = rustix::fs::statvfs(&self.0).unwrap();
        fs::write(self.0.join("filler"), vec![1; (disk.f_bavail * disk.f_frsize - bytes) as usize]).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

pub async fn overwrite(store: &SharedStore, name: &str, bytes: Vec<u8>) {
    let epoch = store.guard(name).await.unwrap().epoch;
    store.delete(name).await.unwrap();
    store.create(name, epoch, Default::default()).await.unwrap();
    store.append(name, Guard { epoch, position: 0 }, bytes.into()).await.unwrap();
}

pub async fn a_damaged_table_gives_eio_for_its_own_names_until_it_is_restored(cluster: &mut Harness) {
    let paths: Vec<_> = (0..6000).map(|number| format!("/many/{}/{number:04}", number / 100)).collect();
    let fs = cluster.client().await;
    for (number, path) in paths.iter().enumerate() {
        if number % 100 == 0 {
            fs.mkdir_all(format!("/many/{}", number / 100), 0o755).await.unwrap();
        }
        fs.create(path, 0o644).await.unwrap();
    }
    fs.client().close().await.unwrap();
    cluster.kill_all().await;

    let store = cluster.config().unwrap().store.open_metadata().unwrap();
    let mut tables = Vec::new();
    for name in store.list("rank.0.table.").await.unwrap() {
        tables.push((store.load(&name).await.unwrap(), name));
    }
    // A compaction that was cut short leaves a table that nothing needs, and that may be by far the largest. So they get
    // a flaw each, from the largest down, until one of them matters and the rest are small beside it.
    tables.sort_by_key(|((sound, _), _)| Reverse(sound.len()));
    let inspector = Inspector::open(store.clone(), 0).await.unwrap().unwrap();
    let mut largest_needed = 0;
    for ((sound, guard), name) in &tables {
        if sound.len() <= largest_needed / 2 {
            break;
        }
        let mut flipped = sound.to_vec();
        flipped[sound.len() * 2 / 3] ^= 1;
        store.swap(name, *guard, flipped.into()).await.unwrap();
        if largest_needed == 0 && inspector.tables(|_, _| {}).await.is_err() {
            largest_needed = sound.len();
        }
    }
    cluster.heal().await;

    let (fs, mut lost) = (cluster.client().await, Vec::new());
    for path in &paths {
        if let Err(error) = fs.stat(path).await {
            assert_eq!(error.errno(), Errno::Io, "{path}");
            lost.push(path);
        }
    }
    assert!((1..paths.len() / 5).contains(&lost.len()), "{} are lost", lost.len());
    assert_eq!(fs.unlink(lost[0]).await.unwrap_err().errno(), Errno::Io);
    fs.mkdir("/more", 0o755).await.unwrap();
    for number in 0..3000 {
        fs.create(format!("/more/{number}"), 0o644).await.unwrap();
    }
    eventually("the status names the table", async || cluster.run("status").contains("rank.0.table.")).await;
    cluster.refuses("check", "damaged");
    fs.client().sync().await.unwrap();

    for ((sound, _), name) in tables {
        if let Ok(guard) = store.guard(&name).await {
            store.swap(&name, guard, sound).await.unwrap();
        }
    }
    // A successor does not wait for the next look at the table.
    cluster.run("rank fail 0");
    for path in lost {
        fs.stat(path).await.unwrap();
    }
    fs.client().close().await.unwrap();
    cluster.run("check");
}
