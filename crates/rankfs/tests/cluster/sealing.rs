//! `rankfs seal` and open files, on real servers.

use rankfs_client::file::{Access, Files};
use rankfs_proto::{Errno, Handle};

use crate::harness::{Harness, eventually, small_plan};

#[tokio::test(flavor = "multi_thread")]
async fn a_tree_is_sealed_once_its_writer_has_gone_and_is_freed_once_nobody_holds_it() {
    let cluster = Harness::start(small_plan()).await;
    let fs = cluster.client().await;
    let (client, caller, files) = (fs.client(), fs.caller(), Files::new(fs.client().clone()));
    cluster.run("fs mkdir -p /env/lib");
    cluster.run("fs touch /env/lib/file");
    let (top, file) = (fs.stat("/env").await.unwrap().handle, fs.stat("/env/lib/file").await.unwrap().handle);
    let writing = Access { write: true, ..Access::default() };
    let (writer, _) = files.open(caller, file, writing).await.unwrap();
    writer.write(0, b"kept").await.unwrap();
    cluster.refuses("seal /env", "./lib/file is open for writing");
    writer.flush().await.unwrap();
    drop(writer);

    cluster.run("seal /env");
    cluster.run("seal /env");
    assert_eq!(files.open(caller, file, writing).await.err(), Some(Errno::NotPermitted));
    cluster.refuses("fs touch /env/lib/new", "not permitted");
    cluster.refuses("seal /env/lib", "sealed already");
    cluster.refuses("seal --remove /env/lib", "not the top of a sealed tree");
    cluster.run("check");

    let held = client.hold(top.ino);
    cluster.run("seal --remove /env");
    assert_eq!(cluster.run("fs ls /").trim(), "");
    cluster.run("check");
    let lib = client.sealed_lookup(caller, top, b"lib").await.unwrap().handle;
    let attr = client.sealed_lookup(caller, lib, b"file").await.unwrap();
    let reader = files.open_sealed(caller, &attr, Access { read: true, ..Access::default() }).unwrap();
    assert_eq!(reader.read(0, 10).await.unwrap(), "kept");
    drop((reader, held));
    eventually("the tree is freed", async || client.usage(caller).await.unwrap().inodes == 1).await;
    cluster.run("check");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_is_made_permanent_from_the_root_down() {
    let cluster = Harness::start(small_plan()).await;
    cluster.run("fs mkdir /envs");
    cluster.refuses("seal --name /envs", "run `rankfs seal --name /` first");
    cluster.run("seal --name /");
    cluster.run("seal --name /envs");
    cluster.refuses("fs mv /envs /other", "not permitted");
    cluster.run("fs mkdir /envs/new");
    cluster.run("check");
}

/// Both need an eviction through a mount. Here the writer is one that the census does not count, and nobody holds the top.
#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_opening_shows_neither_an_old_writers_bytes_nor_changes_after_its_tree_has_gone() {
    let cluster = Harness::start(small_plan()).await;
    let fs = cluster.client().await;
    let (client, caller, files) = (fs.client(), fs.caller(), Files::new(fs.client().clone()));
    let [reading, writing] = [libc::O_RDONLY, libc::O_WRONLY].map(Access::from_flags);
    cluster.run("fs mkdir /env");
    let top = fs.stat("/env").await.unwrap().handle;
    let (file, attr) = files.create(caller, (top, b"file"), 0o644, writing, true).await.unwrap();
    file.write(0, b"sealed").await.unwrap();
    file.flush().await.unwrap();
    drop(file);
    client.link(caller, attr.handle, Handle::ROOT, b"other").await.unwrap();
    let (uncounted, _) = files.open(caller, attr.handle, reading).await.unwrap();
    cluster.run("seal /env");

    let sealed = client.sealed_lookup(caller, top, b"file").await.unwrap();
    uncounted.write(0, b"forged and longer").await.unwrap();
    assert_eq!(files.open_sealed(caller, &sealed, reading).unwrap().read(0, 99).await.unwrap(), "sealed");
    // The rank refuses those bytes, and they are held until their writer has gone.
    assert_eq!(files.commit(attr.handle.ino).await, Err(Errno::Io));
    drop(uncounted);

    cluster.run("seal --remove /env");
    eventually("the file is free", async || files.open(caller, attr.handle, writing).await.is_ok()).await;
    let (file, _) = files.open(caller, attr.handle, writing).await.unwrap();
    file.write(0, b"latest").await.unwrap();
    file.flush().await.unwrap();
    assert_eq!(files.open_sealed(caller, &sealed, reading).unwrap().read(0, 99).await, Err(Errno::Stale));
}
