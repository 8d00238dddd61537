//! Connections move between a driver's threads, and nothing on them is lost or reordered.

use std::{collections::HashSet, thread, time::Duration};

use rankfs_net::{Driver, Threads, clock, listen};
use rankfs_proto::{
    Identity, Instant, Now, Role,
    machine::{Effect, Event, Machine},
};

use crate::probe::{Cluster, PATIENCE, Seen, send};

/// Keeps whichever thread brings it a message busy.
#[derive(Default)]
struct SlowEcho {
    readers: HashSet<thread::ThreadId>,
}

impl Machine for SlowEcho {
    type Done = ();

    fn handle(&mut self, _: Now, event: Event<()>, out: &mut Vec<Effect<()>>) {
        let Event::Message { conn, message } = event else { return };
        if thread::current().name() == Some("clients") {
            self.readers.insert(thread::current().id());
            thread::sleep(Duration::from_millis(250));
        }
        out.push(Effect::Send { conn, message });
    }

    fn poll(&mut self, _: Now, _: &mut Vec<Effect<()>>) -> Instant {
        Instant::NEVER
    }
}

#[tokio::test]
async fn a_hot_thread_sheds_connections_and_they_lose_nothing() {
    let cluster = Cluster::new();
    let listener = listen("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let credential = cluster.credential(&Identity::unrestricted(Role::Server, "server"));
    let server = Driver::start_on(Threads::start(3), SlowEcho::default(), credential, Some(listener));
    let mut client = cluster.node(Role::Client, "client");
    let conns = [1, 2, 3].map(|number| client.dial(number, &address));

    let (give_up, mut rounds_after_a_move) = (clock::instant() + PATIENCE, 0);
    for (round, conn) in conns.into_iter().cycle().enumerate() {
        let bodies = [vec![round as u8], vec![round as u8; 70_000]];
        client.perform(bodies.clone().map(|body| send(conn, body)));
        for body in bodies {
            assert!(client.next().await == Seen::Message(conn, body.into()), "round {round} differs");
        }
        rounds_after_a_move += usize::from(server.read(|echo, _| echo.readers.len() > 1));
        if rounds_after_a_move > conns.len() {
            return;
        }
        assert!(clock::instant() < give_up, "no connection has moved");
        // Lets the engine come to rest.
        thread::sleep(Duration::from_millis(20));
    }
}
