//! What it takes to write and read a tree of small files.

use std::{
    fs::{self, File},
    io::{Read, Write},
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown},
    path::Path,
    thread,
    time::Duration,
};

use super::{Mounts, noise};

const FILES: usize = 200;

fn requests(mount: &Path) -> usize {
    let mut counters = [0; 200];
    let length = rustix::fs::getxattr(mount, "system.rankfs.counters", &mut counters).unwrap();
    let mut words = str::from_utf8(&counters[..length]).unwrap().split(' ');
    words.find_map(|word| word.strip_prefix("requests=")?.parse().ok()).unwrap()
}

#[test]
fn an_unpacked_file_takes_two_requests_and_no_block_and_is_read_with_its_neighbours() {
    let mounts = Mounts::start();
    let tree = mounts.cluster.scratch().join("tree");
    fs::create_dir(&tree).unwrap();
    for number in 1..=FILES {
        fs::write(tree.join(number.to_string()), noise(number as u64, (number << 16) / FILES)).unwrap();
    }
    mounts.sh("touch -d 2001-02-03 tree/*; tar -cf tree.tar tree");

    let before = requests(&mounts.a);
    mounts.sh("tar -xf tree.tar -C a/one --no-same-owner --no-same-permissions");
    let unpacking = requests(&mounts.a) - before;
    assert!(unpacking < 3 * FILES, "{unpacking} requests");
    assert_eq!(mounts.blocks_stored(), [""; 0]);

    // Their attributes are then cached, so that only the contents are counted.
    let shown = "stat -c '%n %s %Y' tree/*";
    for _ in 0..2 {
        assert_eq!(mounts.sh(&format!("sync a/one; cd b/one; {shown}")), mounts.sh(shown));
    }
    let before = requests(&mounts.b);
    mounts.sh("diff -r tree b/one/tree");
    let reading = requests(&mounts.b) - before;
    assert!(reading < FILES / 2, "{reading} requests");
}

#[test]
fn a_file_can_be_read_on_its_mount_while_it_is_being_made() {
    let mounts = Mounts::start();
    let (path, contents) = (mounts.a.join("new"), noise(1, 9000));
    let mut maker = File::create(&path).unwrap();
    let (mut reader, mut seen) = (File::open(&path).unwrap(), Vec::new());
    for part in contents.chunks(1000) {
        maker.write_all(part).unwrap();
        reader.read_to_end(&mut seen).unwrap();
    }
    assert!(seen == contents);

    // A mapping is the one way to the kernel's cache meanwhile.
    let peek = "python3 -c 'import mmap; print(mmap.mmap(0, 0, prot=mmap.PROT_READ)[10])' <a/new";
    for byte in [1, 2] {
        maker.write_all_at(&[byte], 10).unwrap();
        assert_eq!(mounts.sh(peek), format!("{byte}\n"));
    }
}

#[test]
fn giving_a_new_file_the_owner_that_it_has_does_all_that_a_chown_must() {
    let mounts = Mounts::start();
    for (number, mode) in [0o755, 0o4755].into_iter().cycle().take(10).enumerate() {
        let name = format!("one/{number}");
        let file = File::create(mounts.a.join(&name)).unwrap();
        let (owner, elsewhere) =
            (file.metadata().unwrap().uid(), || mounts.b.join(&name).metadata().unwrap());
        file.set_permissions(PermissionsExt::from_mode(mode)).unwrap();
        fchown(&file, Some(owner), None).unwrap();
        let before = elsewhere();
        assert_eq!(before.mode() & 0o7777, 0o755);

        thread::sleep(Duration::from_millis(10));
        fchown(&file, Some(owner), None).unwrap();
        let after = elsewhere();
        assert!((after.ctime(), after.ctime_nsec()) > (before.ctime(), before.ctime_nsec()));
    }
}
