//! The control: whatever the tester finds on a local disk is a fault of its own.

use std::process::Command;

#[test]
fn nothing_is_found_on_a_local_disk() {
    let directory = tempfile::tempdir().unwrap();
    let mut tester = Command::new(env!("CARGO_BIN_EXE_rankfs-races"));
    let output = tester.args([directory.path(); 2]).args(["--seconds", "1", "--coherent"]).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && text.contains("ok    anything"), "{text}");
}
