//! The order of writes from several clients, and what no bound may do to a writer.

use futures::FutureExt;
use rankfs_client::{
    Paths,
    contents::Settings,
    file::{Access, File, Files},
};
use rankfs_proto::{
    Caller, Errno, Handle,
    content::{CHUNK_BYTES, Data, Extent, MAX_FILE_BYTES},
    ops::{SetAttr, Write, WriteKind},
};

use super::rig::{Rig, errno, soon};

/// A compute node.
struct Node {
    paths: Paths,
    files: Files,
}

impl Node {
    async fn join(rig: &Rig) -> Node {
        let paths = rig.client().await;
        Node { files: Files::new(paths.client().clone()), paths }
    }

    async fn open(&self, dir: Handle, name: &str, flags: i32) -> File {
        let access = Access::from_flags(libc::O_RDWR | flags);
        self.files.create(self.paths.caller(), (dir, name.as_bytes()), 0o666, access, false).await.unwrap().0
    }

    async fn read(&self, dir: Handle, name: &str) -> Vec<u8> {
        self.open(dir, name, 0).await.read(0, 64 << 20).await.unwrap().into()
    }
}

#[tokio::test]
async fn the_rank_orders_writes() {
    let rig = Rig::start(1, 0).await;
    let (dir, one, other) = (rig.dir_on("/d", 0).await, Node::join(&rig).await, Node::join(&rig).await);
    soon(a_killed_jobs_writes_go_beneath_its_reruns(dir, &one, &other)).await;
    soon(a_late_commit_moves_no_time_backwards(dir, &one, &other)).await;
    soon(an_append_across_chunks_outlives_a_cut_of_one(dir, &one, &other)).await;
    soon(a_hole_of_any_size_is_one_change(dir, &one)).await;
    soon(no_kind_of_write_keeps_a_strangers_set_id_bits(dir, &one)).await;
}

async fn a_killed_jobs_writes_go_beneath_its_reruns(dir: Handle, one: &Node, other: &Node) {
    let cases: [(&str, i32, &[u8]); 3] = [
        ("killed", 0, b"1122221111"),
        ("truncated", libc::O_TRUNC, b"\0\x002222"),
        ("alive", 0, b"1111111111"),
    ];
    for (name, flags, expected) in cases {
        let first = one.open(dir, name, 0).await;
        first.write(0, b"1111111111").await.unwrap();
        let rerun = other.open(dir, name, flags).await;
        rerun.write(2, b"2222").await.unwrap();
        rerun.fsync().await.unwrap();
        if name == "alive" {
            first.flush().await.unwrap();
        } else {
            // The commit is on its way by the time that its writer is gone.
            assert!(first.flush().now_or_never().is_none());
        }
        one.files.sync().await.unwrap();
        assert_eq!(other.read(dir, name).await, expected, "{name}");
    }
}

async fn a_late_commit_moves_no_time_backwards(dir: Handle, one: &Node, other: &Node) {
    let (early, later) = (one.open(dir, "times", 0).await, other.open(dir, "times", 0).await);
    early.write(0, b"early").await.unwrap();
    later.write(5, b"later").await.unwrap();
    later.flush().await.unwrap();
    let before = other.paths.stat("/d/times").await.unwrap().counts;
    early.flush().await.unwrap();
    let after = other.paths.stat("/d/times").await.unwrap().counts;
    assert!(after.mtime > before.mtime && after.ctime > before.ctime, "{before:?} became {after:?}");
}

async fn an_append_across_chunks_outlives_a_cut_of_one(dir: Handle, one: &Node, other: &Node) {
    let (file, start) = (one.open(dir, "log", 0).await, CHUNK_BYTES - 5000);
    file.allocate(&Caller::root(), start, 0..0).await.unwrap();
    file.append(&[7; 10_000]).await.unwrap();
    file.allocate(&Caller::root(), 0, 0..CHUNK_BYTES).await.unwrap();
    // Once this other block has been deleted, the shared one would have been too.
    let doomed = one.open(dir, "doomed", 0).await;
    doomed.write(0, &[1; 100_000]).await.unwrap();
    doomed.flush().await.unwrap();
    let found = one.paths.client().extents(one.paths.caller(), doomed.handle(), 0).await.unwrap();
    let Data::Block { block, .. } = found.extents[0].data else { panic!("{found:?}") };
    doomed.allocate(&Caller::root(), 0, 0..100_000).await.unwrap();
    let store = one.paths.client().data_store().await.unwrap();
    while store.guard(&block.name.object()).await.is_ok() {
        super::rig::pause(50).await;
    }
    assert!(other.read(dir, "log").await[start as usize..] == [[0; 5000], [7; 5000]].concat());
}

async fn a_hole_of_any_size_is_one_change(dir: Handle, one: &Node) {
    let (file, places) = (one.open(dir, "vast", 0).await, (0..2000).map(|n| n * (MAX_FILE_BYTES / 2000)));
    for offset in places.clone() {
        file.write(offset, b"xy").await.unwrap();
    }
    file.flush().await.unwrap();
    let version = async || one.paths.stat("/d/vast").await.unwrap().core.version;
    let (before, last) = (version().await, places.clone().next_back().unwrap());
    file.allocate(&Caller::root(), 0, 1..last + 1).await.unwrap();
    assert_eq!(version().await, before + 1);
    file.write(last / 1999 * 1500, b"z").await.unwrap();
    file.flush().await.unwrap();
    for (n, offset) in places.enumerate() {
        let expected = match n {
            0 => b"x\0",
            1500 => b"z\0",
            1999 => b"\0y",
            _ => b"\0\0",
        };
        assert_eq!(&file.read(offset, 2).await.unwrap()[..], expected, "{n}");
    }
}

async fn no_kind_of_write_keeps_a_strangers_set_id_bits(dir: Handle, one: &Node) {
    let (client, stranger) = (one.paths.client(), Caller { uid: 7001, gid: 7001, ..Caller::root() });
    let file = one.open(dir, "tool", 0).await;
    file.write(0, b"good").await.unwrap();
    let set_uid = SetAttr { mode: Some(0o4777), ..SetAttr::default() };
    one.files.setattr(one.paths.caller(), file.handle(), set_uid).await.unwrap();
    let read = client.extents(&stranger, file.handle(), 0).await.unwrap().extents;
    let forged =
        Write { extents: vec![Extent { offset: 0, data: Data::Inline("evil".into()) }], ..Write::default() };
    let as_compaction = Write { kind: WriteKind::Compact { read }, ..forged.clone() };
    assert_eq!(errno(client.write(&stranger, file.handle(), as_compaction, None).await), Errno::NotPermitted);
    assert_eq!(client.write(&stranger, file.handle(), forged, None).await.unwrap().outcome.core.mode, 0o777);
}

#[tokio::test]
async fn writes_to_a_dead_rank_leave_buffers_for_the_others() {
    let rig = Rig::start(2, 0).await;
    let (healthy, dead, node) =
        (rig.dir_on("/up", 0).await, rig.dir_on("/down", 1).await, Node::join(&rig).await);
    let flooded = node.open(dead, "f", 0).await;
    node.files.sync().await.unwrap();
    rig.kill_holders(&[1]).await;
    let (mebibyte, mut taken) = (vec![1; 1 << 20], 0);
    while flooded.append(&mebibyte).now_or_never().is_some_and(|written| written.is_ok()) {
        taken += mebibyte.len();
        assert!(taken <= Settings::default().buffer_bytes / 2);
    }
    let file = node.open(healthy, "f", 0).await;
    soon(file.write(0, &mebibyte)).await.unwrap();
    soon(file.fsync()).await.unwrap();

    rig.heal().await;
    soon(flooded.fsync()).await.unwrap();
    let size = node.paths.stat("/down/f").await.unwrap().core.size;
    assert_eq!(size, taken as u64, "what was acknowledged is kept, and what was abandoned is not");
}
