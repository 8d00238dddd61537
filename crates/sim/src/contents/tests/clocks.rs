//! No one wall clock decides a file's times.

use super::*;

const FORTY_DAYS: i64 = 40 * 86_400;

/// How many seconds the times of a new file, and then of a write to it, are from those of a file that was made before the jump.
fn drift_after_a_jump(of: fn(&Script) -> crate::world::NodeId, by: i64) -> [i64; 2] {
    let mut script = Script::new(Shape::new(1, 0), Settings::tiny());
    let [writer, looker] = script.ids;
    let time_of = |script: &mut Script, node| match script.cluster.by(looker).read(Read::GetAttr { node }) {
        Ok(Value::Attr(attr)) => attr.counts.mtime.seconds,
        other => panic!("{other:?}"),
    };
    let earlier = script.own_file(writer);
    let before = time_of(&mut script, earlier);
    let node = of(&script);
    script.cluster.world.jump_wall_clock(node, by);
    let file = script.cluster.by(writer).make(Handle::ROOT, "later", Kind::File);
    let made = time_of(&mut script, file);
    script.run_for(10);
    let opening = script.open(writer, file);
    script.perform(opening, append(1));
    script.perform(opening, Action::Fsync);
    [made - before, time_of(&mut script, file) - before - 10]
}

#[test]
fn a_file_is_dated_rightly_whichever_one_clock_jumps() {
    let writer = |script: &Script| script.cluster.clients[script.ids[0]];
    let holder = |script: &Script| script.cluster.holder(0).unwrap();
    let monitor = |script: &Script| script.cluster.monitors[0];
    let is_right = |of, by| drift_after_a_jump(of, by).iter().all(|drift| drift.abs() <= 3);
    for of in [writer, holder, monitor] {
        assert!(is_right(of, -FORTY_DAYS) && is_right(of, FORTY_DAYS));
    }
    Breach::plant(Some(Breach::OwnWallClock));
    assert!(!is_right(writer, -FORTY_DAYS) && !is_right(holder, -FORTY_DAYS));
}
