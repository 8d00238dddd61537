//! Measures the driver alone, with a machine that only echoes. The server is a process of its own.
//!
//! `cargo run --release -p rankfs-net --example echo -- --clients 16`

use std::{
    collections::VecDeque,
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    time::{Duration, Instant as Stopwatch},
};

use clap::Parser;
use futures::future::join_all;
use hdrhistogram::Histogram;
use rankfs_net::{Authority, Credential, Driver, Threads, listen, raise_descriptor_limit};
use rankfs_proto::{
    Identity, Instant, Message, Now, Role,
    machine::{Conn, Effect, Event, Machine},
};
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CONN: Conn = Conn::Dialed(0);

#[derive(Parser)]
struct Args {
    /// Each has a connection of its own
    #[arg(long, default_value_t = 16)]
    clients: usize,
    /// How many callers share each client
    #[arg(long, default_value_t = 1)]
    callers: usize,
    #[arg(long, default_value_t = 4)]
    server_threads: usize,
    #[arg(long, default_value_t = 4)]
    client_threads: usize,
    // Off by default, as in the daemons. With 256 clients it served 285,000 to 325,000 requests a second, against
    // 252,000 to 309,000. It is off because with 16 it served 124,000 to 152,000, against 160,000 to 231,000. Turn
    // it on to repeat that comparison. See journal 10.
    /// Give each process one work-stealing runtime, instead of a runtime for each thread
    #[arg(long)]
    stealing: bool,
    /// How long the machine computes for each request
    #[arg(long, default_value_t = 1000)]
    work_nanos: u64,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    /// Be the server, with the credentials in this folder
    #[arg(long, hide = true)]
    serve: Option<PathBuf>,
}

struct Echo {
    work: Duration,
}

impl Machine for Echo {
    type Done = ();

    fn handle(&mut self, _: Now, event: Event<()>, out: &mut Vec<Effect<()>>) {
        if let Event::Message { conn, message } = event {
            let started = Stopwatch::now();
            while started.elapsed() < self.work {}
            out.push(Effect::Send { conn, message });
        }
    }

    fn poll(&mut self, _: Now, _: &mut Vec<Effect<()>>) -> Instant {
        Instant::NEVER
    }
}

#[derive(Default)]
struct Client {
    waiting: VecDeque<oneshot::Sender<Message>>,
}

impl Machine for Client {
    type Done = ();

    fn handle(&mut self, _: Now, event: Event<()>, _: &mut Vec<Effect<()>>) {
        let Event::Message { message, .. } = event else { panic!("the connection broke") };
        let _ = self.waiting.pop_front().expect("an answer has a question").send(message);
    }

    fn poll(&mut self, _: Now, _: &mut Vec<Effect<()>>) -> Instant {
        Instant::NEVER
    }
}

async fn round_trip(driver: &Driver<Client>, number: u64) {
    let message = Message::Peer(number.to_le_bytes().repeat(8).into());
    let (answer, answered) = oneshot::channel();
    driver.with(|client, _, out| {
        client.waiting.push_back(answer);
        out.push(Effect::Send { conn: CONN, message: message.clone() });
    });
    assert_eq!(answered.await.unwrap(), message);
}

async fn connect(credential: Credential, address: String) -> (Handle, Arc<Driver<Client>>) {
    let driver = Driver::start(Client::default(), credential, None);
    driver.with(|_, _, out| out.push(Effect::Dial { conn: CONN, address, role: Role::Server }));
    round_trip(&driver, 0).await;
    (Handle::current(), Arc::new(driver))
}

async fn call_until(driver: Arc<Driver<Client>>, end: Stopwatch) -> Histogram<u64> {
    let mut micros = Histogram::new(2).unwrap();
    while let started = Stopwatch::now()
        && started < end
    {
        round_trip(&driver, micros.len()).await;
        micros.record(started.elapsed().as_micros() as u64).unwrap();
    }
    micros
}

/// A process's CPU seconds and resident bytes.
fn usage(pid: u32) -> (f64, f64) {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let field = |number: usize| stat.split(' ').nth(number - 1).unwrap().parse::<f64>().unwrap();
    ((field(14) + field(15)) / 100.0, field(24) * 4096.0)
}

async fn measure(args: &Args, threads: &Threads, dir: &Path, address: &str, server: u32) {
    let credential = Credential::load(dir, "client").unwrap();
    let (started, empty) = (Stopwatch::now(), usage(server));
    let connecting =
        (0..args.clients).map(|_| threads.next().spawn(connect(credential.clone(), address.to_owned())));
    let drivers: Vec<_> = join_all(connecting).await.into_iter().map(Result::unwrap).collect();
    let (connected, own) = (usage(server), usage(std::process::id()));
    println!(
        "{} connected in {:.0?}; the server spent {:.0} µs and {:.1} KB on each",
        args.clients,
        started.elapsed(),
        (connected.0 - empty.0) * 1e6 / args.clients as f64,
        (connected.1 - empty.1) / 1e3 / args.clients as f64,
    );

    let started = Stopwatch::now();
    let end = started + Duration::from_secs(args.seconds);
    let callers = drivers
        .iter()
        .flat_map(|(home, driver)| (0..args.callers).map(|_| home.spawn(call_until(driver.clone(), end))));
    let micros: Histogram<u64> = join_all(callers).await.into_iter().map(Result::unwrap).sum();
    let requests = micros.len() as f64;
    println!(
        "{:.0} requests/s, median {} µs, p99 {} µs; per core-second: server {:.0}, clients {:.0}",
        requests / started.elapsed().as_secs_f64(),
        micros.value_at_quantile(0.5),
        micros.value_at_quantile(0.99),
        requests / (usage(server).0 - connected.0),
        requests / (usage(std::process::id()).0 - own.0),
    );
}

fn main() {
    let args = Args::parse();
    raise_descriptor_limit();
    let count = if args.serve.is_some() { args.server_threads } else { args.client_threads };
    let runtime = Builder::new_multi_thread().worker_threads(count).enable_all().build().unwrap();
    let _inside = runtime.enter();
    let threads = if args.stealing { Threads::current() } else { Threads::start(count) };

    if let Some(dir) = &args.serve {
        let listener = listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let echo = Echo { work: Duration::from_nanos(args.work_nanos) };
        let _driver =
            Driver::start_on(threads, echo, Credential::load(dir, "server").unwrap(), Some(listener));
        println!("{address}");
        let _parent_exits = std::io::stdin().read_line(&mut String::new());
        std::process::exit(0);
    }

    let dir = tempfile::tempdir().unwrap();
    let authority = Authority::open_or_create(dir.path(), "test").unwrap();
    for (role, name) in [(Role::Server, "server"), (Role::Client, "client")] {
        authority.issue(&Identity::unrestricted(role, name)).unwrap();
    }
    let mut server = Command::new(std::env::current_exe().unwrap());
    server.args(std::env::args().skip(1)).arg("--serve").arg(dir.path());
    let mut server = server.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let address = BufReader::new(server.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    runtime.block_on(measure(&args, &threads, dir.path(), &address, server.id()));
    server.wait().unwrap();
}
