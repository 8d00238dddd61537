//! C programs, built against the header and the library.

use super::{Mounts, sh};
use crate::harness::Harness;

#[test]
fn the_example_and_every_call_work() {
    let mounts = Mounts::start();
    assert_eq!(run(&mounts.cluster, "examples/publish.c"), ".\n..\nvariants.tsv\nchr1\t12345\tA\tG\n");
    run(&mounts.cluster, "crates/rankfs/tests/cluster/mount/every_call.c");
    assert_eq!(mounts.sh("cat b/d/left-open"), "kept");
    run(&mounts.cluster, "crates/rankfs/tests/cluster/mount/forks.c");
}

#[test]
fn a_program_that_has_lost_its_lock_changes_nothing() {
    run(&Mounts::start().cluster, "crates/rankfs/tests/cluster/mount/lost_lock.c");
}

pub async fn librados_has_stopped_before_exit_destroys_it(cluster: &mut Harness) {
    run(cluster, "crates/rankfs/tests/cluster/mount/exits.c");
}

fn run(cluster: &Harness, source: &str) -> String {
    // Cargo builds the library beside this test, as one of its dependencies. Its own search path could lead to an
    // older one.
    let library = std::env::current_exe().unwrap().with_file_name("");
    let flags = format!("-Wall -Wextra -Werror -I$SOURCE/include -L{0} -Wl,-rpath,{0}", library.display());
    sh(
        cluster,
        &format!("cc $SOURCE/{source} {flags} -lrankfs -o program && env -u LD_LIBRARY_PATH ./program"),
    )
}
