//! The control: whatever the tester finds on a local disk is a fault of its own.

use std::process::Command;

#[test]
fn nothing_is_found_on_a_local_disk() {
    let directory = tempfile::tempdir().unwrap();
    let mut tester = Command::new(env!("CARGO_BIN_EXE_rankfs-races"));
    let output = tester.args([directory.path(); 2]).args(["--seconds", "1", "--coherent"]).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    // Linux itself, rarely, gives a `read` zeros beside a truncation.
    let wrong = Vec::from_iter(text.lines().filter(|line| line.starts_with("WRONG")));
    let is_of_linux = |line: &&str| {
        let finds = line.split_once(';').map_or("", |(_, finds)| finds);
        finds.split(';').all(|find| find.contains("ZerosBesideTruncation"))
    };
    assert!(wrong.iter().all(is_of_linux) && text.contains(" anything: "), "{text}");
    assert_eq!(output.status.success(), wrong.is_empty(), "{text}");
}
