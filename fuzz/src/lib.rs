//! What the targets share: a limit on memory, and a rig that drives a state machine with the fuzzer's bytes
//! as its network, so that a message is not only decoded but acted on.

use std::time::Duration;

use futures::executor::block_on;
use rankfs_net::frame;
use rankfs_proto::{
    Identity, Message, Now, Role,
    machine::{Conn, Effect, Event, Machine},
};

/// libFuzzer's own limit on allocations does nothing without a sanitizer.
#[global_allocator]
static HEAP: cap::Cap<std::alloc::System> = cap::Cap::new(std::alloc::System, 64 << 20);

/// A machine that is still busy after this many rounds carries on at the next event.
const MAX_ROUNDS: usize = 64;

pub struct Rig<M: Machine> {
    pub machine: M,
    now: Now,
    open: Vec<Conn>,
    accepted: u64,
}

impl<M: Machine> Rig<M> {
    pub fn new(machine: M) -> Self {
        let mut rig = Self { machine, now: Now::default(), open: Vec::new(), accepted: 0 };
        rig.wait(Duration::from_secs(1));
        rig
    }

    pub fn accept(&mut self, role: Role) -> Conn {
        self.accepted += 1;
        let conn = Conn::Accepted(self.accepted);
        self.open.push(conn);
        self.deliver(vec![Event::Accepted {
            conn,
            peer: Identity::unrestricted(role, &format!("{role:?}")),
        }]);
        conn
    }

    pub fn receive(&mut self, conn: Conn, message: impl Into<Message>) {
        self.deliver(vec![Event::Message { conn, message: message.into() }]);
    }

    pub fn wait(&mut self, duration: Duration) {
        self.now.instant = self.now.instant + duration;
        self.deliver(Vec::new());
    }

    /// Each step is a byte: time passes, a connection opens or breaks, or one brings the message that follows.
    pub fn play(&mut self, mut script: &[u8]) {
        while let Some((&step, rest)) = script.split_first() {
            script = rest;
            let choice = usize::from(step & 15);
            let conn = self.open.get(choice % self.open.len().max(1)).copied();
            match (step >> 4, conn) {
                (15, _) => self.wait(Duration::from_millis(2 << choice)),
                (14, _) | (_, None) => {
                    _ = self.accept([Role::Client, Role::Server, Role::Admin, Role::Monitor][choice % 4])
                }
                (13, Some(conn)) => {
                    self.open.retain(|open| *open != conn);
                    self.deliver(vec![Event::Closed { conn }]);
                }
                (_, Some(conn)) => {
                    let Ok((message, rest)) = postcard::take_from_bytes::<Message>(script) else { return };
                    script = rest;
                    self.receive(conn, message);
                }
            }
        }
    }

    fn deliver(&mut self, mut events: Vec<Event<M::Done>>) {
        for round in 0.. {
            let mut effects = Vec::new();
            events.drain(..).for_each(|event| self.machine.handle(self.now, event, &mut effects));
            let is_busy = round < MAX_ROUNDS && self.machine.poll(self.now, &mut effects) <= self.now.instant;
            events.extend(effects.into_iter().filter_map(|effect| self.perform(effect)));
            if events.is_empty() && !is_busy {
                return;
            }
        }
    }

    fn perform(&mut self, effect: Effect<M::Done>) -> Option<Event<M::Done>> {
        match effect {
            Effect::Delegate { .. } => {}
            Effect::Run(job) => return Some(Event::Done(block_on(job.future))),
            Effect::Dial { conn, .. } => self.open.push(conn),
            Effect::Close { conn } => self.open.retain(|open| *open != conn),
            Effect::Send { message, .. } => frame::encode(&message, &mut Vec::new()).expect("it can be sent"),
        }
        None
    }
}

/// The first of this many monitors.
pub fn monitor(count: usize, store: &rankfs_store::MemoryStore) -> Rig<rankfs_monitor::Monitor> {
    let monitors = (0..count).map(|index| format!("monitor{index}")).collect();
    let config =
        rankfs_monitor::MonitorConfig { index: 0, rack: None, monitors, initial_ranks: 2, initial_key: Default::default(), credential: "monitor".into(), pid: 1, build: String::new(), level: Default::default(), initial_level: Default::default(), incarnation: 1 };
    let mut rig = Rig::new(rankfs_monitor::Monitor::new(config, std::sync::Arc::new(store.clone())));
    (0..4).for_each(|_| rig.wait(Duration::from_millis(500)));
    rig
}

/// Defines a target, under the limit on memory.
#[macro_export]
macro_rules! target {
    ($($body:tt)*) => { libfuzzer_sys::fuzz_target!($($body)*); };
}
