//! C programs, built against the header and the library.

use super::Mounts;

#[test]
fn the_example_and_every_call_work() {
    let mounts = Mounts::start();
    // Cargo builds the library beside this test, as one of its dependencies.
    let library = std::env::current_exe().unwrap().with_file_name("");
    let run = |source: &str| {
        let flags =
            format!("-Wall -Wextra -Werror -I$SOURCE/include -L{0} -Wl,-rpath,{0}", library.display());
        mounts.sh(&format!("cc $SOURCE/{source} {flags} -lrankfs -o program && ./program"))
    };
    assert_eq!(run("examples/publish.c"), ".\n..\nvariants.tsv\nchr1\t12345\tA\tG\n");
    run("crates/rankfs/tests/cluster/mount/every_call.c");
    assert_eq!(mounts.sh("cat b/d/left-open"), "kept");
}
