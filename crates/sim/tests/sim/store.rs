//! The simulator's store keeps the same contract as the real ones.

use rankfs_proto::{
    Identity, Instant, Now, Role,
    machine::{Effect, Event, Job, Machine},
};
use rankfs_sim::{
    dice::{Dice, seconds},
    world::{Trace, Weather, World},
};
use rankfs_store::{MemoryStore, conformance};

struct OneJob {
    job: Option<Job<()>>,
    done: bool,
}

impl Machine for OneJob {
    type Done = ();

    fn handle(&mut self, _: Now, event: Event<()>, _: &mut Vec<Effect<()>>) {
        self.done |= matches!(event, Event::Done(()));
    }

    fn poll(&mut self, _: Now, out: &mut Vec<Effect<()>>) -> Instant {
        out.extend(self.job.take().map(Effect::Run));
        Instant::NEVER
    }
}

#[test]
fn it_conforms() {
    for seed in 0..10 {
        let weather = Weather { stragglers: 0.1, busy: 0.1, ..Weather::FAIR };
        let mut world = World::new(Dice::new(seed), weather, (), Trace::OFF);
        let (node, store) =
            (world.add_node(Identity::unrestricted(Role::Server, "s")), world.reach(&MemoryStore::new()));
        world.start(
            node,
            OneJob { job: Some(Job::light(async move { conformance::run(&store).await })), done: false },
        );
        let end = Instant(0) + seconds(3600);
        while world.now() < end {
            world.step(end);
        }
        assert!(world.machine::<OneJob>(node).unwrap().done);
    }
}
