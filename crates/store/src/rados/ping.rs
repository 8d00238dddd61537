//! Whether an OSD's process runs, by the banner with which it greets each new connection.
//!
//! No request would do. A sound OSD holds reads back while a peer of its own is silent. And once 256 requests wait for
//! that peer (`osd_client_message_cap`), it takes no message at all from any client.

use std::{
    io::{self, Read},
    net::TcpStream,
    thread,
    time::{Duration, Instant},
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// TCP tries less and less often, so an old connection would be late to hear that a cut has ended.
const CONNECT_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// `address` is `host:port/nonce`. It blocks until the OSD has answered, or gives false once it is no longer up.
pub fn until_greeted(address: &str, is_up: impl Fn() -> bool) -> bool {
    let address = address.split('/').next().unwrap_or(address);
    while is_up() {
        if greeting(address, &is_up).is_ok() {
            return true;
        }
        thread::sleep(LOOK_EVERY);
    }
    false
}

fn greeting(address: &str, is_up: impl Fn() -> bool) -> io::Result<()> {
    let address = address.parse().map_err(io::Error::other)?;
    let (mut stream, began) = (TcpStream::connect_timeout(&address, CONNECT_AGAIN_AFTER)?, Instant::now());
    stream.set_read_timeout(Some(LOOK_EVERY))?;
    loop {
        // The rest stays unread, so closing resets the connection, and neither side keeps its port in TIME_WAIT.
        match stream.read_exact(&mut [0]) {
            Err(error)
                if error.kind() == io::ErrorKind::WouldBlock
                    && began.elapsed() < CONNECT_AGAIN_AFTER
                    && is_up() => {}
            result => return result,
        }
    }
}
