//! A change on one mount is seen at once on the other. Nothing here sleeps.

use std::{
    fs::{self, File, Permissions},
    io::ErrorKind,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, UNIX_EPOCH},
};

use super::{Mounts, names, noise};

#[test]
fn each_kind_of_change_is_seen_at_once() {
    let mounts = Mounts::start();
    for round in 0..40 {
        let (writer, reader) = if round % 2 == 0 { (&mounts.a, &mounts.b) } else { (&mounts.b, &mounts.a) };
        let [writer, reader] =
            [writer, reader].map(|mount| mount.join(if round % 4 < 2 { "d" } else { "one/d" }));
        let (written, read) = (writer.join("f"), reader.join("f"));
        assert!(!reader.exists());
        fs::create_dir(&writer).unwrap();
        assert!(!read.exists() && names(&reader).is_empty());

        // The same length and time twice, so only the version tells the contents apart.
        let time = UNIX_EPOCH + Duration::from_secs(round);
        for seed in [round, round + 100] {
            let contents = noise(seed, 1 + 500 * round as usize);
            fs::write(&written, &contents).unwrap();
            File::open(&written).unwrap().set_modified(time).unwrap();
            assert_eq!(names(&reader), ["f"]);
            assert!(fs::read(&read).unwrap() == contents && fs::read(&read).unwrap() == contents);
            assert_eq!(read.metadata().unwrap().modified().unwrap(), time);
        }

        fs::set_permissions(&written, Permissions::from_mode(0o604)).unwrap();
        assert_eq!(read.metadata().unwrap().mode() & 0o777, 0o604);
        fs::hard_link(&written, writer.join("g")).unwrap();
        assert_eq!(read.metadata().unwrap().nlink(), 2);
        fs::remove_file(&written).unwrap();
        assert!(!read.exists());

        fs::rename(&writer, writer.with_extension("old")).unwrap();
        assert!(!reader.join("g").exists() && reader.with_extension("old").join("g").exists());
        fs::remove_dir_all(writer.with_extension("old")).unwrap();
        assert!(!reader.with_extension("old").exists());
    }
}

#[test]
fn mounts_that_change_each_others_directories_do_not_deadlock() {
    let mounts = Mounts::start();
    mounts.sh("mkdir a/d a/one/d");
    thread::scope(|scope| {
        for (number, mount) in [&mounts.a, &mounts.b, &mounts.a, &mounts.b].into_iter().enumerate() {
            let dirs = if number % 2 == 0 { ["d", "one/d"] } else { ["one/d", "d"] };
            let [from, to] = dirs.map(|dir| mount.join(dir).join(number.to_string()));
            scope.spawn(move || {
                for round in 0..40 {
                    if round % 2 == 0 { fs::create_dir(&from) } else { fs::write(&from, "x") }.unwrap();
                    fs::rename(&from, &to).unwrap();
                    for entry in fs::read_dir(to.parent().unwrap()).unwrap() {
                        assert!(
                            entry.unwrap().metadata().err().is_none_or(|e| e.kind() == ErrorKind::NotFound)
                        );
                    }
                    if round % 2 == 0 { fs::remove_dir(&to) } else { fs::remove_file(&to) }.unwrap();
                }
            });
        }
    });
    assert!(names(&mounts.b.join("d")).is_empty() && names(&mounts.a.join("one/d")).is_empty());
}

#[test]
fn a_name_that_is_replaced_again_and_again_is_always_there_and_whole() {
    let mounts = Mounts::start();
    let (draft, result, done) = (mounts.a.join("draft"), mounts.a.join("one/result"), AtomicBool::new(false));
    fs::write(&result, [0; 5000]).unwrap();
    thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                let (result, mut last) = (mounts.b.join("one/result"), 0);
                while !done.load(Ordering::Relaxed) {
                    assert_eq!(result.metadata().unwrap().len(), 5000);
                    let bytes = fs::read(&result).unwrap();
                    assert!(bytes[0] >= last && bytes == [bytes[0]; 5000]);
                    last = bytes[0];
                }
            });
        }
        let replaced = (1..150)
            .try_for_each(|n| fs::write(&draft, [n; 5000]).and_then(|()| fs::rename(&draft, &result)));
        done.store(true, Ordering::Relaxed);
        replaced.unwrap();
    });
}

#[test]
fn a_long_listing_has_each_name_once_and_can_be_resumed_anywhere() {
    use rustix::fs::Dir;
    let mounts = Mounts::start();
    let expected: Vec<_> = (0..2500).map(|number| format!("{number:04}")).collect();
    expected.iter().for_each(|name| drop(File::create(mounts.a.join("one").join(name)).unwrap()));
    assert_eq!(names(&mounts.b.join("one")), expected);

    let mut dir = Dir::new(File::open(mounts.b.join("one")).unwrap()).unwrap();
    let entries: Vec<_> = dir.by_ref().map(Result::unwrap).collect();
    fs::remove_file(mounts.a.join("one/0005")).unwrap();
    for index in [2400, 1, 1025, 1026, 700] {
        dir.seek(entries[index].offset()).unwrap();
        assert_eq!(dir.next().unwrap().unwrap().file_name(), entries[index + 1].file_name());
    }
    dir.rewind();
    assert_eq!(dir.count(), entries.len() - 1);
}

#[test]
fn a_directory_that_another_client_has_moved_can_be_moved_on() {
    let mounts = Mounts::start();
    mounts.sh("mkdir -p a/x/d/below a/y a/one/z");
    let inode = |path: &str| mounts.a.join(path).metadata().unwrap().ino();
    let (before, below) = (inode("x/d"), inode("x/d/below"));
    fs::rename(mounts.b.join("x/d"), mounts.b.join("y/d")).unwrap();
    fs::rename(mounts.a.join("y/d"), mounts.a.join("one/z/d")).unwrap();
    assert_eq!((inode("one/z/d"), inode("one/z/d/below")), (before, below));
    // A move by this mount takes those who are inside along.
    let inside = mounts
        .sh("top=$PWD; cd a/one/z/d/below; mv $top/a/one/z/d $top/a/x; ls $top/a/x/d/below; env pwd -P");
    assert!(inside.trim_end().ends_with("/a/x/d/below"), "{inside}");
}

#[test]
fn a_directory_that_another_client_has_removed_has_no_links() {
    let mounts = Mounts::start();
    mounts.sh("mkdir a/d");
    let directory = File::open(mounts.a.join("d")).unwrap();
    fs::remove_dir(mounts.b.join("d")).unwrap();
    assert_eq!(directory.metadata().unwrap().nlink(), 0);
}

#[test]
fn a_name_that_a_directory_has_kept_or_regained_is_free_as_soon_as_another_client_removes_it() {
    let Mounts { a, b, .. } = &Mounts::start();
    let rename = |mount: &Path, from, to| fs::rename(mount.join(from), mount.join(to));
    fs::create_dir_all(a.join("full/inside")).unwrap();
    fs::create_dir(a.join("name")).unwrap();
    let ways: [&dyn Fn(); 3] = [
        &|| assert_eq!(rename(a, "name", "full").unwrap_err().kind(), ErrorKind::DirectoryNotEmpty),
        &|| rename(a, "name", "away").and_then(|()| rename(a, "away", "name")).unwrap(),
        &|| {
            rename(a, "name", "away").and_then(|()| rename(b, "away", "name")).unwrap();
            assert!(a.join("name").exists());
        },
    ];
    for (number, way) in ways.iter().enumerate() {
        way();
        fs::remove_dir(b.join("name")).unwrap();
        fs::create_dir(a.join("name")).unwrap_or_else(|error| panic!("way {number}: {error}"));
    }
}

#[test]
fn a_file_that_has_just_lost_a_name_is_read_to_its_new_end() {
    let script = "echo one > a/f; exec 3< a/f; ln a/f a/g; rm a/g; echo two >> b/f; flock 3; read x <&3; read y <&3; echo $x $y";
    assert_eq!(Mounts::start().sh(script), "one two\n");
}

#[test]
fn a_file_that_takes_the_name_of_a_moved_directory_is_not_taken_for_it() {
    let mounts = Mounts::start();
    mounts.sh("mkdir a/archive a/run");
    let _sitter = File::open(mounts.a.join("run")).unwrap();
    mounts.sh("mv b/run b/archive/run; touch a/run; mv a/run a/archive/note; mkdir b/run");
    fs::rename(mounts.a.join("archive/run"), mounts.a.join("run/old")).unwrap();
}
