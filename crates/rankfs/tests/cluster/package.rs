//! The Debian package's scripts, run on a scratch root.

use std::{fs, os::unix::fs::symlink, process::Command};

use crate::harness::Harness;

on_the_local_store!(a_hyphen_in_an_instances_name_is_given_back);

const POSTRM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/debian/postrm");

/// systemd escapes the brackets of an IPv6 address in an instance's name, and only `%I` gives them back.
#[test]
fn a_server_is_given_its_address_unescaped() {
    let unit = include_str!("../../../../deploy/systemd/rankfs-server@.service");
    assert!(
        unit.lines().any(|line| line.starts_with("ExecStart=") && line.ends_with("--name %I --listen %I"))
    );
}

#[test]
fn a_purge_disables_our_units_and_a_removal_does_not() {
    let root = tempfile::tempdir().unwrap();
    let wants = root.path().join("etc/systemd/system/multi-user.target.wants");
    fs::create_dir_all(&wants).unwrap();
    for unit in ["rankfs-mon@a.service", "rankfs-server@10.0.0.1:7100.service", "ssh.service"] {
        symlink("/gone", wants.join(unit)).unwrap();
    }
    let enabled_after = |action| {
        assert!(Command::new(POSTRM).arg(action).env("DPKG_ROOT", root.path()).status().unwrap().success());
        fs::read_dir(&wants).unwrap().map(|entry| entry.unwrap().file_name()).collect::<Vec<_>>()
    };
    assert_eq!(enabled_after("remove").len(), 3);
    assert_eq!(enabled_after("purge"), ["ssh.service"]);
}

async fn a_hyphen_in_an_instances_name_is_given_back(cluster: &mut Harness) {
    // The port is wrong, so that no name is looked up.
    cluster.refuses("server --listen mds/1:port", "mds-1:port");
}
