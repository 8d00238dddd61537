//! Every operation's results and errors. Each case works in two directories, `a` and `b`, and runs once
//! with both on one rank and once with them and their parent on three.

use bytes::Bytes;
use rankfs_client::Paths;
use rankfs_proto::{
    Caller,
    Errno::*,
    Kind, Timestamp,
    content::{CHUNK_BYTES, Data, Extent, MAX_CHUNKS_WRITTEN},
    ops::{
        Change, NewNode,
        RenameMode::{Exchange, NoReplace, Replace},
        SetAttr, SetTime, Write, XattrMode,
    },
};

use super::rig::*;

struct Users {
    root: Paths,
    alice: Paths,
    /// On another client, so what he sees also shows that caches are revoked.
    bob: Paths,
}

macro_rules! cases {
    ($($case:ident),*) => {
        async fn run_cases(rig: Rig, a: u16, b: u16) {
            let (one, other) = (rig.client().await, rig.client().await);
            $(
                println!("case: {}", stringify!($case));
                let base = rig.dir_on(stringify!($case), 0).await;
                rig.dir_on(concat!(stringify!($case), "/a"), a).await;
                rig.dir_on(concat!(stringify!($case), "/b"), b).await;
                let user = |on: &Paths, id| on.client().paths(Caller { uid: id, gid: id, groups: [50][..].into(), ..Caller::default() }).at(base);
                soon($case(Users { root: user(&one, 0), alice: user(&one, 10), bob: user(&other, 20) })).await;
            )*
            one.client().close().await.unwrap();
            other.client().close().await.unwrap();
        }
    };
}

cases!(
    making,
    bad_names,
    removing,
    renaming_files,
    renaming_directories,
    linking,
    symbolic_links,
    listing,
    permissions,
    sticky_and_set_gid,
    setting_attributes,
    extended_attributes,
    contents,
    truncating_a_vast_file,
    open_but_unlinked,
    usage
);

#[tokio::test]
async fn on_one_rank() {
    run_cases(Rig::start(1, 0).await, 0, 0).await;
}

#[tokio::test]
async fn across_ranks() {
    run_cases(Rig::start(3, 0).await, 1, 2).await;
}

fn chmod(mode: u16) -> SetAttr {
    SetAttr { mode: Some(mode), ..SetAttr::default() }
}

async fn ino(paths: &Paths, path: &str) -> u64 {
    paths.lstat(path).await.unwrap().handle.ino.0
}

async fn links(paths: &Paths, path: &str) -> u32 {
    paths.lstat(path).await.unwrap().counts.links
}

async fn making(Users { root, alice, bob }: Users) {
    assert!(!exists(&bob, "a/f").await);
    let before = bob.stat("a").await.unwrap();
    let made = alice.create("a/f", 0o640).await.unwrap().outcome;
    assert_eq!((made.core.kind, made.core.mode, made.core.uid, made.core.gid), (Kind::File, 0o640, 10, 10));
    assert_eq!((made.core.size, made.counts.links), (0, 1));
    assert_eq!(
        (bob.stat("a/f").await.unwrap(), alice.stat("a/f").await.unwrap()),
        (made.clone(), made.clone())
    );
    let after = bob.stat("a").await.unwrap();
    assert!(after.counts.mtime > before.counts.mtime && after.counts.mtime == made.counts.ctime);

    assert_eq!(errno(bob.create("a/f", 0o600).await), Exists);
    assert_eq!(errno(bob.mkdir("a/f", 0o700).await), Exists);
    assert_eq!(errno(bob.create("a/f/x", 0o600).await), NotDirectory);
    assert_eq!(errno(bob.create("a/none/x", 0o600).await), NotFound);

    alice.mkdir("a/d", 0o755).await.unwrap();
    assert_eq!((links(&bob, "a").await, links(&bob, "a/d").await), (3, 2));
    assert_eq!(ino(&bob, "a/d/../../b/.").await, ino(&bob, "b").await);

    let special = |kind| NewNode { kind, mode: 0o600, rdev: 0x801, target: Bytes::new() };
    assert_eq!(alice.make("b/fifo", special(Kind::Fifo)).await.unwrap().outcome.core.rdev, 0);
    assert_eq!(errno(alice.make("b/disk", special(Kind::BlockDevice)).await), NotPermitted);
    root.make("b/disk", special(Kind::BlockDevice)).await.unwrap();
    assert_eq!(bob.stat("b/disk").await.unwrap().core.rdev, 0x801);
}

async fn bad_names(Users { alice, .. }: Users) {
    alice.create(format!("a/{}", "n".repeat(255)), 0o644).await.unwrap();
    alice.create(b"a/\xff\n ", 0o644).await.unwrap();
    assert_eq!(errno(alice.create(format!("a/{}", "n".repeat(256)), 0o644).await), NameTooLong);
    assert_eq!(errno(alice.stat(format!("a/{}", "n".repeat(256))).await), NameTooLong);
    assert_eq!(errno(alice.stat("").await), NotFound);
    assert_eq!(errno(alice.mkdir("a/.", 0o755).await), Exists);
    let (client, dir) = (alice.client(), alice.resolve("a", true).await.unwrap().handle);
    for name in ["", ".", "..", "x/y", "x\0"] {
        assert_eq!(errno(client.create(alice.caller(), dir, name.as_bytes(), 0o644).await), Invalid);
    }
    assert_eq!(names(&alice, "a").await.len(), 2);
}

async fn removing(Users { alice, bob, .. }: Users) {
    alice.mkdir("a/d", 0o777).await.unwrap();
    alice.create("a/d/f", 0o644).await.unwrap();
    assert!(exists(&bob, "a/d/f").await);
    assert_eq!(errno(bob.unlink("a/d").await), IsDirectory);
    assert_eq!(errno(bob.rmdir("a/d").await), NotEmpty);
    assert_eq!(errno(bob.rmdir("a").await), NotEmpty);
    assert_eq!(errno(bob.rmdir("a/d/f").await), NotDirectory);
    assert_eq!(errno(bob.unlink("a/d/f/").await), NotDirectory);
    alice.unlink("a/d/f").await.unwrap();
    assert!(!exists(&bob, "a/d/f").await && !exists(&alice, "a/d/f").await);
    assert_eq!(errno(bob.unlink("a/d/f").await), NotFound);

    alice.rmdir("a/d").await.unwrap();
    assert_eq!((links(&bob, "a").await, links(&bob, ".").await), (2, 4));
    let a = bob.resolve("a", true).await.unwrap().handle;
    let _held = bob.client().hold(a.ino);
    alice.rmdir("a").await.unwrap();
    assert_eq!((names(&bob, ".").await, links(&bob, ".").await), (vec!["b".to_owned()], 3));
    assert_eq!(errno(bob.client().create(bob.caller(), a, b"late", 0o644).await), NotFound);
}

async fn renaming_files(Users { alice, bob, .. }: Users) {
    let one = alice.create("a/one", 0o644).await.unwrap().outcome.handle;
    let two = alice.create("b/two", 0o644).await.unwrap().outcome.handle;
    assert!(exists(&bob, "a/one").await && !exists(&bob, "b/one").await);
    alice.rename("a/one", "b/one", NoReplace).await.unwrap();
    assert_eq!((exists(&bob, "a/one").await, ino(&bob, "b/one").await), (false, one.ino.0));
    assert_eq!(bob.stat("b/one").await.unwrap().handle.rank, two.rank, "a file moves with its only name");
    assert_eq!(alice.client().getattr(alice.caller(), one).await.unwrap().counts.links, 1);

    assert_eq!(errno(alice.rename("a/one", "b/x", Replace).await), NotFound);
    assert_eq!(errno(alice.rename("b/one", "a/x", Exchange).await), NotFound);
    assert_eq!(errno(alice.rename("b/one", "b/two", NoReplace).await), Exists);
    alice.rename("b/one", "b/one", Replace).await.unwrap();
    alice.rename("b/one", "a/one", Replace).await.unwrap();
    alice.rename("a/one", "b/two", Exchange).await.unwrap();
    assert_eq!((ino(&bob, "a/one").await, ino(&bob, "b/two").await), (two.ino.0, one.ino.0));

    let _held = bob.client().hold(one.ino);
    alice.rename("a/one", "b/two", Replace).await.unwrap();
    assert_eq!((names(&bob, "a").await.len(), ino(&bob, "b/two").await), (0, two.ino.0));
    assert_eq!(bob.client().getattr(bob.caller(), one).await.unwrap().counts.links, 0);
}

async fn renaming_directories(Users { root, bob, .. }: Users) {
    root.mkdir_all("a/d/sub", 0o755).await.unwrap();
    root.mkdir_all("b/full/x", 0o755).await.unwrap();
    root.mkdir("b/empty", 0o755).await.unwrap();
    root.create("b/file", 0o644).await.unwrap();
    assert_eq!(errno(root.rename("a/d", "a/d/sub/d", Replace).await), Invalid);
    assert_eq!(errno(root.rename("a/d/sub", "a", Replace).await), NotEmpty);
    assert_eq!(errno(root.rename("a/d", "b/full", Replace).await), NotEmpty);
    assert_eq!(errno(root.rename("a/d", "b/file", Replace).await), NotDirectory);
    assert_eq!(errno(root.rename("b/file", "a/d", Replace).await), IsDirectory);

    assert_eq!(ino(&bob, "a/d/..").await, ino(&bob, "a").await);
    root.rename("a/d", "b/empty", Replace).await.unwrap();
    assert_eq!(ino(&bob, "b/empty/sub/../..").await, ino(&bob, "b").await);
    assert_eq!((links(&bob, "a").await, links(&bob, "b").await), (2, 4));
    assert_eq!(errno(root.rename("b", "b/empty/sub/b", Replace).await), Invalid);

    root.rename("b/file", "a/file", Replace).await.unwrap();
    root.rename("a/file", "b/full", Exchange).await.unwrap();
    assert_eq!((links(&bob, "a").await, links(&bob, "b").await), (3, 3));
    root.rename("a", "b/empty/sub/a", Replace).await.unwrap();
    assert!(exists(&bob, "b/empty/sub/a/file/x").await && !exists(&bob, "a").await);
}

async fn linking(Users { alice, bob, .. }: Users) {
    let file = alice.create("a/f", 0o644).await.unwrap().outcome;
    assert_eq!(links(&bob, "a/f").await, 1);
    let linked = alice.link("a/f", "b/g").await.unwrap().outcome;
    assert_eq!((linked.handle.ino, linked.counts.links), (file.handle.ino, 2));
    assert_eq!((links(&bob, "a/f").await, links(&alice, "b/g").await), (2, 2));
    assert!(bob.stat("b/g").await.unwrap().counts.ctime > file.counts.ctime);
    assert_eq!(errno(alice.link("a/f", "b/g").await), Exists);
    assert_eq!(errno(alice.link("a", "b/dir").await), NotPermitted);

    alice.rename("a/f", "b/g", Replace).await.unwrap();
    assert!(exists(&bob, "a/f").await, "renaming a file onto itself does nothing");
    alice.setattr("b/g", chmod(0o600)).await.unwrap();
    assert_eq!(bob.stat("a/f").await.unwrap().core.mode, 0o600);
    alice.unlink("a/f").await.unwrap();
    assert_eq!(links(&bob, "b/g").await, 1);

    let _held = alice.client().hold(file.handle.ino);
    bob.unlink("b/g").await.unwrap();
    let b = alice.resolve("b", true).await.unwrap().handle;
    assert_eq!(errno(alice.client().link(alice.caller(), file.handle, b, b"back").await), NotFound);
}

async fn symbolic_links(Users { alice, bob, .. }: Users) {
    alice.create("b/f", 0o644).await.unwrap();
    let absolute = "/symbolic_links/a/relative/f";
    for (target, link) in
        [("../b", "a/relative"), (absolute, "a/absolute"), ("loop", "a/loop"), ("x", "a/dangling")]
    {
        alice.symlink(target, link).await.unwrap();
        assert_eq!(bob.readlink(link).await.unwrap(), target);
        assert_eq!(bob.lstat(link).await.unwrap().core.size, target.len() as u64);
    }
    assert_eq!(bob.stat("a/absolute").await.unwrap().handle.ino.0, ino(&bob, "b/f").await);
    assert_eq!(ino(&bob, "a/relative/").await, ino(&bob, "b").await);
    assert_eq!(errno(bob.stat("a/loop").await), Loop);
    assert_eq!(errno(bob.stat("a/dangling").await), NotFound);
    assert_eq!(errno(bob.mkdir_all("a/dangling/d", 0o755).await), Exists);
    assert_eq!(errno(bob.readlink("b/f").await), Invalid);
    assert_eq!(errno(bob.symlink("x".repeat(4096), "a/long").await), NameTooLong);
    alice.rename("a/absolute", "b/moved", Replace).await.unwrap();
    assert_eq!(bob.readlink("b/moved").await.unwrap(), absolute);
}

async fn listing(Users { alice, bob, .. }: Users) {
    let mut expected: Vec<_> = (0..2500).map(|n| format!("f{n}")).collect();
    let creates = expected.iter().map(|name| alice.create(format!("a/{name}"), 0o644));
    futures::future::try_join_all(creates).await.unwrap();
    expected.sort();
    assert_eq!(names(&bob, "a").await, expected);
    for listed in bob.list("a", true).await.unwrap().iter().step_by(100) {
        assert_eq!(listed.attr, Some(bob.stat(format!("a/{}", listed.name)).await.unwrap()));
    }
    let a = bob.stat("a").await.unwrap();
    let page = bob.client().list(bob.caller(), a.handle, b"f10", 3, false).await.unwrap();
    assert_eq!(page.entries.iter().map(|listed| listed.name.to_string()).collect::<Vec<_>>(), expected[3..6]);
    assert_eq!(a.counts.entries, 2500);

    alice.rename("a/f0", "a/z", Replace).await.unwrap();
    let after = names(&bob, "a").await;
    assert_eq!((&after[..2499], &*after[2499]), (&expected[1..], "z"));
    assert_eq!(errno(bob.list("a/z", false).await), NotDirectory);
}

async fn permissions(Users { root, alice, bob }: Users) {
    alice.mkdir("a/d", 0o755).await.unwrap();
    alice.create("a/d/f", 0o644).await.unwrap();
    bob.create("b/own", 0o644).await.unwrap();
    assert_eq!(names(&bob, "a/d").await, ["f"]);
    assert!(exists(&bob, "a/d/f").await);
    assert_eq!(errno(bob.create("a/d/g", 0o644).await), Denied);
    assert_eq!(errno(bob.unlink("a/d/f").await), Denied);
    assert_eq!(errno(bob.rename("a/d/f", "b/f", Replace).await), Denied);
    assert_eq!(errno(bob.rename("b/own", "a/d/g", Replace).await), Denied);
    assert_eq!(errno(bob.link("b/own", "a/d/g").await), Denied);
    assert_eq!(errno(bob.rename("a/d", "b/d", Replace).await), Denied, "its `..` would change");

    alice.setattr("a/d", chmod(0o711)).await.unwrap();
    assert_eq!((errno(bob.list("a/d", false).await), exists(&bob, "a/d/f").await), (Denied, true));
    alice.setattr("a/d", chmod(0o000)).await.unwrap();
    assert_eq!(errno(bob.stat("a/d/f").await), Denied);
    assert_eq!(names(&root, "a/d").await, ["f"]);
    assert!(exists(&root, "a/d/f").await);
    assert_eq!(errno(alice.stat("a/d/f").await), Denied, "what root cached is not for her");
    assert_eq!(errno(alice.list("a/d", false).await), Denied);
    root.setattr("b", chmod(0o700)).await.unwrap();
    assert_eq!(errno(bob.stat("b/own").await), Denied);
}

async fn sticky_and_set_gid(Users { root, alice, bob }: Users) {
    root.setattr("a", chmod(0o1777)).await.unwrap();
    alice.create("a/hers", 0o666).await.unwrap();
    bob.create("b/his", 0o666).await.unwrap();
    assert_eq!(errno(bob.unlink("a/hers").await), NotPermitted);
    assert_eq!(errno(bob.rename("a/hers", "b/x", Replace).await), NotPermitted);
    assert_eq!(errno(bob.rename("b/his", "a/hers", Replace).await), NotPermitted);
    alice.unlink("a/hers").await.unwrap();

    root.setattr("b", SetAttr { gid: Some(77), ..chmod(0o2777) }).await.unwrap();
    let file = alice.create("b/f", 0o2755).await.unwrap().outcome.core;
    let dir = alice.mkdir("b/d", 0o755).await.unwrap().outcome.core;
    assert_eq!([(file.gid, file.mode), (dir.gid, dir.mode)], [(77, 0o755), (77, 0o2755)]);
}

async fn setting_attributes(Users { root, alice, bob }: Users) {
    let none = SetAttr::default();
    alice.create("a/f", 0o4755).await.unwrap();
    assert_eq!(errno(bob.setattr("a/f", chmod(0o777)).await), NotPermitted);
    assert_eq!(errno(bob.setattr("a/f", SetAttr { size: Some(1), ..none }).await), Denied);
    let now = Some(SetTime::Now);
    assert_eq!(errno(bob.setattr("a/f", SetAttr { atime: now, mtime: now, ..none }).await), Denied);
    assert_eq!(errno(bob.setattr("a/f", SetAttr { mtime: now, ..none }).await), NotPermitted);
    assert_eq!(errno(alice.setattr("a/f", SetAttr { uid: Some(20), ..none }).await), NotPermitted);
    assert_eq!(errno(alice.setattr("a/f", SetAttr { gid: Some(20), ..none }).await), NotPermitted);
    assert_eq!(errno(root.setattr("a", SetAttr { size: Some(0), ..none }).await), IsDirectory);
    alice.setattr("a/f", SetAttr { gid: Some(50), ..none }).await.unwrap();
    let core = bob.stat("a/f").await.unwrap().core;
    assert_eq!((core.gid, core.mode), (50, 0o755));

    let (old, older) = (Timestamp { seconds: 5, nanos: 6 }, Timestamp { seconds: -5, nanos: 0 });
    for path in ["a/f", "a"] {
        let before = bob.stat(path).await.unwrap().counts.ctime;
        root.setattr(
            path,
            SetAttr { mtime: Some(SetTime::To(old)), atime: Some(SetTime::To(older)), ..none },
        )
        .await
        .unwrap();
        let counts = bob.stat(path).await.unwrap().counts;
        assert!((counts.mtime, counts.atime) == (old, older) && counts.ctime > before);
    }
    alice.setattr("a/f", SetAttr { size: Some(1 << 40), ..none }).await.unwrap();
    let grown = bob.stat("a/f").await.unwrap();
    assert!(grown.core.size == 1 << 40 && grown.counts.mtime > old);
    assert_eq!(errno(alice.setattr("a/f", SetAttr { size: Some(u64::MAX), ..none }).await), FileTooBig);
}

async fn extended_attributes(Users { alice, bob, .. }: Users) {
    let file = alice.create("a/f", 0o644).await.unwrap().outcome.handle;
    let set = async |who: &Paths, name: &str, value: Option<&'static str>, mode| {
        who.client().setxattr(who.caller(), file, name.as_bytes(), value.map(Bytes::from), mode).await
    };
    let get = async || bob.client().getxattr(bob.caller(), file, b"user.k").await;
    assert!(exists(&bob, "a/f").await);
    assert_eq!(errno(get().await), NoAttribute);
    assert_eq!(errno(set(&alice, "user.k", Some("1"), XattrMode::Replace).await), NoAttribute);
    set(&alice, "user.k", Some("1"), XattrMode::Create).await.unwrap();
    assert!(exists(&bob, "a/f").await);
    assert_eq!(get().await.unwrap(), "1");
    set(&alice, "user.k", Some("2"), XattrMode::Any).await.unwrap();
    assert_eq!(get().await.unwrap(), "2");
    assert_eq!(errno(set(&alice, "user.k", Some("3"), XattrMode::Create).await), Exists);
    assert_eq!(errno(set(&bob, "user.k", Some("3"), XattrMode::Any).await), Denied);
    assert_eq!(errno(set(&alice, "trusted.k", Some("3"), XattrMode::Any).await), NotPermitted);
    assert_eq!(errno(set(&alice, "other.k", Some("3"), XattrMode::Any).await), Unsupported);

    alice.rename("a/f", "b/f", Replace).await.unwrap();
    assert_eq!(get().await.unwrap(), "2");
    assert_eq!(
        bob.client().listxattrs(bob.caller(), file).await.unwrap(),
        [rankfs_proto::Name::new("user.k")]
    );
    set(&alice, "user.k", None, XattrMode::Any).await.unwrap();
    assert_eq!(errno(get().await), NoAttribute);
    assert!(bob.client().listxattrs(bob.caller(), file).await.unwrap().is_empty());
}

async fn contents(Users { alice, bob, .. }: Users) {
    let (client, caller) = (alice.client(), alice.caller());
    let file = alice.create("a/f", 0o644).await.unwrap().outcome.handle;
    let reserved = client.reserve_blocks(caller, file.rank, 1).await.unwrap();
    assert_eq!(bob.stat("a/f").await.unwrap().core.size, 0);
    bob.rename("a/f", "b/f", Replace).await.unwrap();

    let block = Data::Block {
        block: rankfs_proto::block::Block::unreadable(reserved.outcome[0], 100),
        skip: 0,
        length: 100,
    };
    let extents =
        vec![Extent { offset: 0, data: Data::Inline("abc".into()) }, Extent { offset: 10, data: block }];
    let write = Write { extents: extents.clone(), if_version: Some(0), ..Write::default() };
    client.write(caller, file, write.clone(), Some(reserved.session)).await.unwrap();
    assert_eq!(bob.stat("b/f").await.unwrap().core.size, 110);
    assert_eq!(bob.client().extents(bob.caller(), file, 0).await.unwrap().extents, extents);
    assert_eq!(errno(client.write(caller, file, Write { extents: vec![], ..write }, None).await), Again);

    alice.setattr("b/f", SetAttr { size: Some(2), ..SetAttr::default() }).await.unwrap();
    let left = bob.client().extents(bob.caller(), file, 0).await.unwrap().extents;
    assert_eq!(left, [Extent { offset: 0, data: Data::Inline("ab".into()) }]);
}

async fn open_but_unlinked(Users { alice, bob, .. }: Users) {
    let held = alice.create("a/held", 0o644).await.unwrap().outcome.handle;
    let other = alice.create("a/other", 0o644).await.unwrap().outcome.handle;
    let hold = bob.client().hold(held.ino);
    assert!(exists(&bob, "a/held").await);
    alice.rename("a/held", "b/held", Replace).await.unwrap();
    alice.rename("a/other", "b/other", Replace).await.unwrap();
    alice.unlink("b/held").await.unwrap();
    alice.unlink("b/other").await.unwrap();

    let purged = async |file| {
        while alice
            .client()
            .getattr(alice.caller(), file)
            .await
            .map_err(|error| assert_eq!(error.errno(), Stale))
            .is_ok()
        {
            pause(20).await;
        }
    };
    purged(other).await;
    assert_eq!(bob.client().getattr(bob.caller(), held).await.unwrap().counts.links, 0);
    drop(hold);
    purged(held).await;
}

async fn usage(Users { alice, .. }: Users) {
    let statfs = alice.client().statfs(alice.caller()).await.unwrap();
    assert!(statfs.inodes > 2500, "the listing's files count: {statfs:?}");
    assert!(statfs.free_bytes > 0 && statfs.free_bytes <= statfs.total_bytes);
}

async fn truncating_a_vast_file(Users { alice, .. }: Users) {
    let (client, caller) = (alice.client(), alice.caller());
    let file = alice.create("a/vast", 0o644).await.unwrap().outcome.handle;
    let byte = |chunk| Extent { offset: chunk * CHUNK_BYTES, data: Data::Inline(Bytes::from_static(b"x")) };
    let stored: Vec<_> = (0..3072).map(byte).collect();
    for extents in stored.chunks(MAX_CHUNKS_WRITTEN) {
        let write = Write { extents: extents.to_vec(), min_size: 1 << 45, ..Write::default() };
        client.write(caller, file, write, None).await.unwrap();
    }
    let set = SetAttr { size: Some(1), mode: Some(0o400), ..SetAttr::default() };
    let cut = client.change(caller, Change::SetAttr { node: file, set }).await.unwrap().node().unwrap();
    assert_eq!((cut.outcome.core.size, cut.outcome.core.mode), (1, 0o400), "one change does it all");
    let regrow = SetAttr { size: Some(1 << 45), opened: true, ..SetAttr::default() };
    client.setattr(caller, file, regrow).await.unwrap();
    let (mut left, mut next) = (Vec::new(), Some(0));
    while let Some(first) = next {
        let found = client.extents(caller, file, first).await.unwrap();
        left.extend(found.extents);
        next = found.next_chunk;
    }
    assert_eq!(left, [byte(0)]);
}
