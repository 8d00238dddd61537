//! Host names. With a name server down, a look-up may take longer than any machine waits for a connection, or fail.
//!
//! So a look-up runs to its end whoever gives up on it, and a dial uses the last answer while the next is sought.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use rankfs_store::locks::Mutex;
use tokio::sync::watch;

use crate::PerProcess;

const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How long a dial waits for a newer answer than the last. A name server that is well takes less.
const PATIENCE: Duration = Duration::from_millis(100);
const MAX_NAMES: usize = 4096;

#[derive(Default)]
struct Name {
    /// Of the last look-up that succeeded.
    addresses: Vec<SocketAddr>,
    /// Of the last look-up.
    error: Option<String>,
    is_being_sought: bool,
    sought_at: Option<Instant>,
}

pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(literal) => Ok(vec![literal]),
        Err(_) => resolve_by(address, |address| Ok(address.to_socket_addrs()?.collect())).await,
    }
}

async fn resolve_by(
    address: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let name = name_of(address);
    let is_due = name.send_if_modified(|name| {
        let is_due =
            !name.is_being_sought && name.sought_at.is_none_or(|at| at.elapsed() >= LOOK_AGAIN_AFTER);
        name.is_being_sought |= is_due;
        is_due
    });
    if is_due {
        let (its, address) = (name.clone(), address.to_owned());
        let seeker =
            thread::Builder::new().name("look-up".into()).spawn(move || learn(&its, look_up(&address)));
        _ = seeker.map_err(|error| learn(&name, Err(error)));
    }
    let mut news = name.subscribe();
    let is_known = !news.borrow().addresses.is_empty();
    let sought = async { _ = news.wait_for(|name| !name.is_being_sought).await };
    if is_known {
        _ = tokio::time::timeout(PATIENCE, sought).await;
    } else {
        sought.await;
    }
    match &*name.borrow() {
        Name { addresses, error: Some(error), .. } if addresses.is_empty() => {
            Err(io::Error::other(error.clone()))
        }
        Name { addresses, .. } => Ok(addresses.clone()),
    }
}

fn name_of(address: &str) -> Arc<watch::Sender<Name>> {
    type Names = HashMap<String, Arc<watch::Sender<Name>>>;
    static NAMES: PerProcess<Mutex<Names>> = PerProcess::new(Mutex::default);
    let mut names = NAMES.get().lock();
    if names.len() >= MAX_NAMES && !names.contains_key(address) {
        names.clear();
    }
    names.entry(address.to_owned()).or_default().clone()
}

fn learn(name: &watch::Sender<Name>, found: io::Result<Vec<SocketAddr>>) {
    name.send_modify(|name| {
        (name.is_being_sought, name.sought_at) = (false, Some(Instant::now()));
        name.error = found.map(|addresses| name.addresses = addresses).err().map(|error| error.to_string());
    });
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    const NAME: &str = "slow.example:1";

    #[tokio::test]
    async fn a_look_up_outlasts_its_dial_and_its_answer_outlasts_the_name_server() {
        let found = vec![SocketAddr::from(([10, 0, 0, 1], 1))];
        let (answer, answered) = mpsc::channel();
        assert!(resolve_by(NAME, move |_| answered.recv().unwrap()).now_or_never().is_none());
        answer.send(Ok(found.clone())).unwrap();
        let fails = |_: &str| Err(io::ErrorKind::TimedOut.into());
        assert_eq!(resolve_by(NAME, fails).await.unwrap(), found);

        tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        let (_never, hangs) = mpsc::channel::<()>();
        let hangs = move |_: &str| hangs.recv().map(|()| Vec::new()).map_err(io::Error::other);
        assert_eq!(resolve_by(NAME, hangs).await.unwrap(), found);
        assert!(resolve_by("unknown.example:1", fails).await.is_err());
    }
}
