//! A server's line to the monitors, which a test can cut without either end noticing.

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
    task::JoinSet,
};

use super::Harness;

pub struct Cord {
    whole: watch::Sender<bool>,
    relays: JoinSet<()>,
}

impl Cord {
    /// Restarts every server so that `name` holds rank 0, and reaches the monitors only through a cord.
    pub async fn make_holder(cluster: &Harness, name: &str) -> Cord {
        let mut cord = Cord { whole: watch::Sender::new(true), relays: JoinSet::new() };
        let direct = cluster.config().unwrap();
        let mut relayed = direct.clone();
        for address in &mut relayed.monitors {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let monitor = std::mem::replace(address, listener.local_addr().unwrap().to_string());
            cord.relays.spawn(relay(listener, monitor, cord.whole.subscribe()));
        }
        for server in cluster.servers() {
            cluster.kill(&server).await;
        }
        relayed.save(cluster.dir()).unwrap();
        cluster.start_node(name).unwrap();
        assert_eq!(cluster.holder(0).await.unwrap(), name);
        direct.save(cluster.dir()).unwrap();
        cluster.heal().await;
        cord
    }

    pub fn cut(&self) {
        self.whole.send_replace(false);
    }

    /// What was held up now arrives.
    pub fn mend(&self) {
        self.whole.send_replace(true);
    }
}

async fn relay(listener: TcpListener, monitor: String, whole: watch::Receiver<bool>) {
    let mut connections = JoinSet::new();
    while let Ok((mut near, _)) = listener.accept().await {
        let Ok(mut far) = TcpStream::connect(&monitor).await else { continue };
        let whole = whole.clone();
        connections.spawn(async move {
            let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
            tokio::select! {
                _ = forward(from_near, to_far, whole.clone()) => {}
                _ = forward(from_far, to_near, whole) => {}
            }
        });
    }
}

async fn forward(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut whole: watch::Receiver<bool>,
) -> Option<()> {
    let mut buffer = [0; 4096];
    loop {
        let length = from.read(&mut buffer).await.ok().filter(|&length| length > 0);
        whole.wait_for(|&whole| whole).await.ok()?;
        to.write_all(&buffer[..length?]).await.ok()?;
    }
}
