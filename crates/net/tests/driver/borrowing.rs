//! A thread that waits for its own answer reads the connection in its task's place.

use std::{
    future::pending,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use rankfs_net::await_here;
use rankfs_proto::{Role, machine::Conn};
use tokio::runtime::Runtime;

use crate::probe::{Cluster, Node, PATIENCE, Seen, send};

/// The server has threads of its own, and the client has only the test's. Returns each end's name for their connection too.
async fn connect(cluster: &Cluster, servers: &Runtime) -> [(Node, Conn); 2] {
    let mut server = {
        let _context = servers.enter();
        cluster.node(Role::Server, "server")
    };
    let mut client = cluster.node(Role::Client, "client");
    let dialed = client.dial(1, &server.address);
    client.perform([send(dialed, "hello")]);
    let accepted = server.accepted().await;
    server.next().await;
    server.perform([send(accepted, "welcome")]);
    client.next().await;
    [(server, accepted), (client, dialed)]
}

#[tokio::test]
async fn an_answer_arrives_while_the_connections_own_thread_is_busy_and_later_ones_still_wake_that() {
    let (cluster, servers) = (Cluster::new(), Runtime::new().unwrap());
    let [(server, accepted), (mut client, dialed)] = connect(&cluster, &servers).await;
    server.driver.read(|probe, _| probe.answer_bytes = Some(1));

    // Nothing here awaits, so the connection's task cannot run. On a busy machine most waits give up.
    let Node { driver, seen, .. } = &mut client;
    let began = Instant::now();
    let mut ask = || {
        let asking = async {
            driver.with(|_, _, out| out.push(send(dialed, "?")));
            seen.recv().await
        };
        await_here(pin!(asking), || false)
    };
    while ask().is_none() {
        assert!(began.elapsed() < PATIENCE, "no answer was ever read");
        std::thread::yield_now();
    }

    server.perform([send(accepted, "unasked")]);
    while client.next().await != Seen::Message(dialed, "unasked".into()) {}
    servers.shutdown_background();
}

#[tokio::test]
async fn borrowers_and_the_task_deliver_each_message_once_and_in_order() {
    const COUNT: usize = 20_000;
    static IS_OVER: AtomicBool = AtomicBool::new(false);
    // Some span several reads.
    let message = |number: usize| number.to_le_bytes().repeat(if number % 500 == 7 { 20_000 } else { 1 });
    let (cluster, servers) = (Cluster::new(), Runtime::new().unwrap());
    let [(server, accepted), (client, dialed)] = connect(&cluster, &servers).await;
    let Node { driver, mut seen, .. } = client;
    let (driver, runtime) = (std::sync::Arc::new(driver), tokio::runtime::Handle::current());
    let borrowers = [(); 3].map(|()| {
        let (driver, runtime) = (driver.clone(), runtime.clone());
        std::thread::spawn(move || {
            let _context = runtime.enter();
            while !IS_OVER.load(Relaxed) {
                let asking = async {
                    driver.with(|_, _, out| out.push(send(dialed, "?")));
                    pending::<()>().await
                };
                // A wait that is called off counts as one that has paid, so they do not become rare.
                let began = Instant::now();
                await_here(pin!(asking), || began.elapsed() > Duration::from_micros(200));
                std::thread::sleep(Duration::from_micros(100));
            }
        })
    });
    for first in (0..COUNT).step_by(10) {
        server.perform((first..first + 10).map(|number| send(accepted, message(number))));
        for number in first..first + 10 {
            let next = tokio::time::timeout(PATIENCE, seen.recv()).await.expect("it arrives");
            assert!(next == Some(Seen::Message(dialed, message(number).into())), "{number} is not next");
        }
    }
    IS_OVER.store(true, Relaxed);
    borrowers.into_iter().for_each(|borrower| borrower.join().unwrap());
    servers.shutdown_background();
}
