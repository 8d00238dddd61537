//! Ranks are added, given subtrees, handed over and drained, all under load.

use crate::harness::{Harness, Load};

on_the_local_store!(a_rank_is_added_used_and_drained_under_load);

pub async fn a_rank_is_added_used_and_drained_under_load(cluster: &mut Harness) {
    let mut load = Load::start(cluster.dir(), "/ranks").await;
    cluster.refuses("rank add 3", "start more servers");
    cluster.refuses("pin /ranks/w0 1", "rank 1 does not exist");
    cluster.refuses("pin / 1", "the root stays on rank 0");
    assert_eq!(cluster.run("rank add"), "rank 1 is active\n");

    // From here on, the first writer's links cross ranks.
    cluster.run("pin /ranks/w0 1");
    assert!(cluster.run("fs stat /ranks/w0").contains("rank:  1\n"));
    load.progress().await;
    for command in ["rank handover 1", "rank fail 0"] {
        cluster.run(command);
        load.progress().await;
        cluster.heal().await;
    }

    cluster.run("fs mkdir /spread");
    cluster.run("spread /spread");
    let children: Vec<_> = (0..16).map(|n| format!("/spread/{n}")).collect();
    cluster.run(&format!("fs mkdir {}", children.join(" ")));
    let stat = format!("fs stat {}", children.join(" "));
    assert!(["rank:  0\n", "rank:  1\n"].iter().all(|rank| cluster.run(&stat).contains(rank)));

    assert_eq!(cluster.run("rank drain 1"), "rank 1 has retired\n");
    assert_eq!(cluster.run(&stat).matches("rank:  0\n").count(), children.len());
    load.progress().await;
    load.finish().await;
}
