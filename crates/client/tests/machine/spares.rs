//! Connections to standbys, made ahead of a takeover.

use rankfs_proto::{
    control::{Control, MapUpdate, Published},
    machine::Conn,
};

use crate::stage::Stage;

fn name_successor(stage: &mut Stage, address: &str) {
    let new = Published { successors: vec![Some(address.into())], ..Published::default() };
    let update = MapUpdate::between(&Published::default(), &new);
    stage.tell_on(stage.monitors()[0], Control::MapUpdate(update.into()));
}

fn open_to(stage: &Stage, address: &str) -> Vec<Conn> {
    stage
        .wires
        .iter()
        .filter(|(_, wire)| wire.open && wire.address == address)
        .map(|(conn, _)| *conn)
        .collect()
}

#[test]
fn a_takeover_needs_no_new_connection() {
    let mut stage = Stage::new(1).joined(&[0]);
    name_successor(&mut stage, "rank-0-epoch-2");
    stage.pass(3000);
    assert_eq!(open_to(&stage, "rank-0-epoch-2"), [], "a short command has no spare");
    stage.pass(12_000);
    let (spare, dials) = (open_to(&stage, "rank-0-epoch-2")[0], stage.wires.len());
    stage.take_over(0);
    stage.tell_on(spare, rankfs_proto::session::ToClient::Welcome);
    assert_eq!((stage.machine.stats().sessions, stage.wires.len()), (1, dials));
}

#[test]
fn a_spare_follows_the_hint_is_dialed_again_and_is_no_use_for_another_server() {
    let mut stage = Stage::new(1).joined(&[0]);
    for address in ["first", "second"] {
        name_successor(&mut stage, address);
        stage.pass(15_000);
    }
    assert_eq!(open_to(&stage, "first"), []);
    stage.cut(open_to(&stage, "second")[0]);
    stage.pass(15_000);
    assert_eq!(open_to(&stage, "second").len(), 1);
    stage.take_over(0);
    assert_eq!(open_to(&stage, "rank-0-epoch-2").len(), 1);
}
