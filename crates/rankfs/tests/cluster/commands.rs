//! The command line, as a person or a script uses it.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{BINARY, Harness, fails, succeeds};

on_the_local_store!(fs_commands_behave_like_coreutils, no_exit_handler_of_a_library_runs);

async fn fs_commands_behave_like_coreutils(cluster: &mut Harness) {
    cluster.refuses("fs mkdir /a/b", "cannot make /a/b: no such file or directory");
    cluster.run("fs mkdir -p /a/b /a/b/c");
    cluster.run("fs touch /a/one /a/two /a/one");
    cluster.run("fs ln /a/one /a/b");
    cluster.run("fs ln -s ../two /a/b/link");
    assert_eq!(cluster.run("fs ls /a/b"), "c\nlink\none\n");
    assert!(cluster.run("fs ls -l /a/b").contains(" link -> ../two\n"));
    assert!(cluster.run("fs stat /a/one").contains("links: 2\n"));
    assert!(cluster.run("fs stat -L /a/b/link").contains("type:  file\n"));

    cluster.refuses("fs mv -n /a/one /a/two", "file exists");
    cluster.refuses("fs mv /a /a/b/c", "invalid argument");
    cluster.run("fs mv /a/one /a/two /a/b/c");
    assert_eq!(cluster.run("fs ls /a/b/c"), "one\ntwo\n");

    cluster.refuses("fs rm /a", "directory not empty");
    cluster.run("fs ln -s /a /shortcut");
    for path in ["/", "/a/b/..", "/shortcut/"] {
        cluster.refuses(&format!("fs rm -r {path}"), "cannot remove");
    }
    cluster.refuses("fs rm /absent /shortcut /a/b/one", "cannot remove /absent");
    assert_eq!(cluster.run("fs ls /a/b"), "c\nlink\n");
    cluster.run("fs rm -rf /a /absent");
    assert_eq!(cluster.run("fs ls /"), "");
}

/// They would run beside librados's threads, and crash them. The dynamic loader says which it calls.
async fn no_exit_handler_of_a_library_runs(cluster: &mut Harness) {
    for (path, status) in [("/", 0), ("/absent", 1)] {
        let mut rankfs = Command::new(BINARY);
        rankfs.args(["fs", "ls", path]).env("RANKFS_CLUSTER", cluster.dir()).env("LD_DEBUG", "libs");
        let output = rankfs.output().unwrap();
        let trace = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(status), "{trace}");
        assert!(trace.contains("calling init") && !trace.contains("calling fini"), "{trace}");
    }
}

/// What `up` starts outlives it, so a failing test must stop it.
struct Down<'a>(&'a Path);

impl Drop for Down<'_> {
    fn drop(&mut self) {
        let _ = Command::new(BINARY).arg("down").env("RANKFS_CLUSTER", self.0).output();
    }
}

#[test]
fn up_starts_whatever_is_missing_and_down_keeps_the_data() {
    let scratch = tempfile::tempdir().unwrap();
    let (dir, mount) = (&scratch.path().join("cluster"), scratch.path().join("mnt"));
    let status = || serde_json::from_str::<Value>(&succeeds(dir, "status --json")).unwrap();
    let count = |list: &str| status()[list].as_array().unwrap().len();
    fails(dir, "status", "start a cluster with `rankfs up`");

    let _down = Down(dir);
    let up = format!("up --standbys 1 --mount {}", mount.display());
    succeeds(dir, &up);
    let first = status();
    assert_eq!((count("ranks"), count("standbys"), count("monitors")), (1, 1, 3));
    assert_eq!(first["ranks"][0]["phase"], "active");
    assert!(first["web"].as_str().unwrap().starts_with("http://127.0.0.1:"));
    succeeds(dir, &up);
    assert_eq!(status()["ranks"][0]["pid"], first["ranks"][0]["pid"]);

    let holder = first["ranks"][0]["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32)).unwrap();
    kill_process(holder, Signal::KILL).unwrap();
    fs::write(mount.join("note"), "kept").unwrap();
    succeeds(dir, "up");
    assert_eq!(status()["standbys"][0]["address"], first["ranks"][0]["address"]);
    assert!(succeeds(dir, "status").contains("the holder closed its connections"));

    succeeds(dir, "up --ranks 2");
    assert_eq!((count("ranks"), count("standbys")), (2, 1));
    fails(dir, "up --ranks 1", "rankfs rank drain");
    fails(dir, "up --store rados", "uses another store");

    // In a process of its own, since another test's child could keep a copy of this one's descriptor.
    let mut user = Command::new("cat").current_dir(&mount).stdin(Stdio::piped()).spawn().unwrap();
    fails(dir, "down", "end the programs that use");
    user.wait().unwrap();
    succeeds(dir, "down");
    assert!(!mount.join("note").exists());
    fails(dir, "status", "no monitor answers");
    succeeds(dir, &up);
    assert_eq!(fs::read_to_string(mount.join("note")).unwrap(), "kept");
}
