//! Real jobs, while holders are killed, give what they give on a local disk.

use std::{thread, time::Duration};

use super::Mounts;

/// Each works under `$W`, and reads what it wrote back through `$R`.
const JOBS: [&str; 4] = [
    "git clone -q --no-local tree $W/clone && git -C $R/clone fsck --strict && git -C $R/clone diff --exit-code HEAD",
    "mkdir $W/untarred && tar -xf tree.tar -C $W/untarred && diff -r tree $R/untarred && tar -df tree.tar -C $R/untarred",
    "rsync -aH tree/ $W/synced && [[ -z $(rsync -aHcin --delete tree/ $R/synced) ]]",
    "cp -r tree/program $W/ && make -sj4 -C $W/program && make -qC $R/program && [[ $($R/program/sum) == 78 ]]",
];

const MAKE_TREE: &str = r#"
    mkdir -p tree/program && cp -r $SOURCE/crates/{proto,client,mount} tree && cd tree
    head -c 9000000 /dev/urandom > large && ln large linked && ln -s large pointer
    for n in {1..12}; do
        echo "extern int sum; __attribute__((constructor)) static void add(void) { sum += $n; }" > program/$n.c
    done
    printf '#include <stdio.h>\nint sum; int main(void) { printf("%%d", sum); }' > program/sum.c
    echo 'sum: $(patsubst %.c,%.o,$(wildcard *.c))' > program/Makefile
    git init -q && git add . && git -c user.name=test -c user.email=test@example.org commit -qm tree
    tar -cf ../tree.tar .
"#;

#[test]
fn git_tar_rsync_and_make_survive_takeovers() {
    let mounts = Mounts::start();
    mounts.sh(MAKE_TREE);
    let (mut kills, mut round) = (0, 0);
    while kills < 4 {
        round += 1;
        thread::scope(|scope| {
            let jobs = JOBS.iter().enumerate().map(|(number, job)| {
                let dir = format!("{}{round}-{number}", if (number + round) % 2 == 0 { "" } else { "one/" });
                let (mounts, script) = (&mounts, format!("W=a/{dir} R=b/{dir}; mkdir $W; {job}"));
                scope.spawn(move || mounts.sh(&script))
            });
            let jobs: Vec<_> = jobs.collect();
            thread::sleep(Duration::from_millis(100));
            while jobs.iter().any(|job| !job.is_finished()) {
                mounts.kill_holder(kills % 2);
                kills += 1;
                thread::sleep(Duration::from_millis(1500));
            }
        });
    }
}
