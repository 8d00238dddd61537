//! `local.toml`: what `up` has made on this machine, so that it can start or stop the same again.

use std::{
    collections::BTreeMap,
    collections::VecDeque,
    fs, io,
    net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Below the range that Linux gives to outgoing connections, which could otherwise take the port of a
/// node while it is down. Some machines begin that range at 16,384.
const PORTS: Range<u16> = 10_000..16_384;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    pub own_ceph: bool,
    /// The addresses of `s0`, `s1` and so on.
    pub servers: Vec<String>,
    /// By the name of the process.
    pub mounts: BTreeMap<String, PathBuf>,
}

impl Layout {
    pub fn load(dir: &Path) -> Result<Layout> {
        let path = Layout::path(dir);
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                bail!(
                    "`rankfs up` did not make the cluster in {}, so it cannot start or stop it",
                    dir.display()
                )
            }
            text => toml::from_str(&text?).with_context(|| format!("{} is wrong", path.display())),
        }
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        Ok(rankfs_store::replace_file(&Layout::path(dir), &toml::to_string(self)?)?)
    }

    fn path(dir: &Path) -> PathBuf {
        dir.join("local.toml")
    }
}

/// An address on `host` with a port that is free here, and that this process has not given out lately.
pub fn free_address(host: IpAddr) -> Result<String> {
    static NEXT: Mutex<Option<u16>> = Mutex::new(None);
    /// Until a node listens, its port looks free to another launcher. The UDP port of that number does not.
    static CLAIMS: Mutex<VecDeque<UdpSocket>> = Mutex::new(VecDeque::new());
    const MAX_CLAIMS: usize = 512;
    let mut next = NEXT.lock();
    for _ in PORTS {
        let port = next.unwrap_or_else(|| rand::random_range(PORTS));
        *next = Some(if PORTS.contains(&(port + 1)) { port + 1 } else { PORTS.start });
        if let Ok(claim) = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))
            && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
        {
            let mut claims = CLAIMS.lock();
            claims.push_front(claim);
            claims.truncate(MAX_CLAIMS);
            return Ok(SocketAddr::new(host, port).to_string());
        }
    }
    bail!("no port from {} to {} is free", PORTS.start, PORTS.end)
}
