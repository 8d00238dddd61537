//! Connections move between a driver's threads, and nothing on them is lost or reordered.

use std::{collections::HashSet, sync::Barrier, thread};

use rankfs_net::{Driver, Threads, clock, listen};
use rankfs_proto::{
    Identity, Instant, Now, Role,
    machine::{Conn, Effect, Event, Machine},
};
use tokio::runtime::Builder;

use crate::probe::{Cluster, Node, PATIENCE, Seen, send};

/// Notes which threads bring it messages.
#[derive(Default)]
struct Echo {
    readers: HashSet<thread::ThreadId>,
}

impl Machine for Echo {
    type Done = ();

    fn handle(&mut self, _: Now, event: Event<()>, out: &mut Vec<Effect<()>>) {
        let Event::Message { conn, message } = event else { return };
        if thread::current().name() == Some("clients") {
            self.readers.insert(thread::current().id());
        }
        out.push(Effect::Send { conn, message });
    }

    fn poll(&mut self, _: Now, _: &mut Vec<Effect<()>>) -> Instant {
        Instant::NEVER
    }
}

/// Keeps a few messages in flight until `enough`, and checks that each comes back in its turn.
async fn converse(mut client: Node, conn: Conn, enough: impl Fn() -> bool) {
    const IN_FLIGHT: usize = 8;
    let body = |number: usize| number.to_string().repeat(1000);
    client.perform((0..IN_FLIGHT).map(|number| send(conn, body(number))));
    let (mut sent, mut number) = (IN_FLIGHT, 0);
    while number < sent {
        assert!(client.next().await == Seen::Message(conn, body(number).into()), "message {number} differs");
        number += 1;
        if number < 1000 || !enough() {
            client.perform([send(conn, body(sent))]);
            sent += 1;
        }
    }
}

/// Each client has a thread of its own, so together they outrun one of the server's on any machine.
#[tokio::test]
async fn a_hot_thread_sheds_connections_and_they_lose_nothing() {
    const CLIENTS: usize = 6;
    let cluster = Cluster::new();
    let listener = listen("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let credential = cluster.credential(&Identity::unrestricted(Role::Server, "server"));
    let server = Driver::start_on(Threads::start(3), Echo::default(), credential, Some(listener));
    let credential = cluster.credential(&Identity::unrestricted(Role::Client, "client"));
    let (connected, give_up) = (Barrier::new(CLIENTS), clock::instant() + PATIENCE);
    let has_moved = || server.read(|echo, _| echo.readers.len() > 1);
    let client = async || {
        let mut client = Node::start(credential.clone());
        let conn = client.dial(1, &address);
        client.perform([send(conn, "hello")]);
        client.next().await;
        connected.wait();
        converse(client, conn, || has_moved() || clock::instant() > give_up).await;
    };
    let runtime = || Builder::new_current_thread().enable_all().build().unwrap();
    thread::scope(|scope| (0..CLIENTS).for_each(|_| _ = scope.spawn(|| runtime().block_on(client()))));
    assert!(has_moved(), "no connection has moved");
}
