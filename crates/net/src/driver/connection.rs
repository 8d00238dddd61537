//! The task behind each connection. It reads, and it writes what the socket had no room for.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::Poll,
    time::Duration,
};

use rankfs_proto::{
    Message, Role,
    machine::{Conn, Machine},
};
use tokio::{
    runtime::Handle,
    select,
    sync::OwnedSemaphorePermit,
    task::yield_now,
    time::{sleep, timeout, timeout_at},
};

use super::{
    link::{Lent, Link},
    shared::{Arrival, Messages, Shared},
    threads,
};
use crate::{
    Refusal,
    transport::{frame, handshake, socket, wire::Wire},
};

/// After this many messages a connection goes to the back of the line.
const MESSAGES_PER_TURN: usize = 128;
/// This many answers at once show that many callers share the connection.
const CROWD: usize = 3;
/// A peer that takes nothing for this long is dropped. By then its session has been evicted anyway.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const SLOW_PEER_PAUSE: Duration = Duration::from_millis(5);
const MAX_UNDELIVERED: usize = 4 * MESSAGES_PER_TURN;
const BACKLOG_PAUSE: Duration = Duration::from_millis(1);
/// Whatever else a limited credential sends at once goes to the machine, where it has only its share.
const LIMITED_MESSAGES_FOR_A_READER: usize = 4;
/// A connection that waits its turn for bulk work holds no more decoded messages than this.
const MAX_BULK_WAITING: usize = 8;

pub async fn dial<M: Machine + Send + 'static>(
    shared: Arc<Shared<M>>,
    conn: Conn,
    link: Arc<Link>,
    address: String,
    role: Role,
) {
    let talk = async {
        let secured = select! {
            biased;
            error = link.abandoned() => Err(error),
            secured = Box::pin(handshake::dial(&address, &shared.credential, role)) => secured,
        }?;
        if !shared.turn(|core, _| core.admit(conn, secured.peer.clone())) {
            return Err(Refusal::Revoked(secured.peer.name).into());
        }
        link.open(Wire::new(secured));
        serve(&shared, conn, &link).await
    };
    let Err(error) = talk.await else { return };
    if let Some(refusal) = Refusal::behind(&error) {
        if *refusal == Refusal::Outdated {
            shared.credential.note_refused_as_ended();
        }
        let latest = Some((address.clone(), refusal.clone()));
        if std::mem::replace(&mut *shared.last_refusal.lock(), latest.clone()) != latest {
            tracing::warn!("cannot talk to {address}: {refusal}");
        }
    }
    tracing::debug!("lost the connection to {address}: {error}");
    shared.submit(Arrival::Lost(conn), link.urgent);
}

/// Why a thread has stopped serving a connection that did not break.
pub enum Exit {
    /// By the machine.
    Closed,
    /// Only an accepted connection moves.
    MoveTo(Handle),
}

pub async fn serve<M: Machine + Send + 'static>(
    shared: &Arc<Shared<M>>,
    conn: Conn,
    link: &Arc<Link>,
) -> io::Result<Exit> {
    let wire = link.settle();
    if matches!(conn, Conn::Accepted(_)) {
        wire.move_here()?;
    }
    let prefetch = poll_fn(|_| {
        link.prefetch();
        Poll::<Infallible>::Pending
    });
    select! {
        biased;
        never = prefetch => match never {},
        home = read(shared, conn, link, wire) => return Ok(Exit::MoveTo(home?)),
        closed = write(link, wire) => closed?,
    };
    if let Some(socket) = wire.take_socket() {
        Box::pin(socket::linger(&socket)).await;
    }
    Ok(Exit::Closed)
}

/// Returns only between two messages, with a thread that had better go on.
async fn read<M: Machine + Send + 'static>(
    shared: &Arc<Shared<M>>,
    conn: Conn,
    link: &Arc<Link>,
    wire: &Wire,
) -> io::Result<Handle> {
    let mut plain = Vec::new();
    wire.decrypt(&[], &mut plain)?;
    let (mut may_move, mut reservation) = (false, None);
    loop {
        let mut rest = &plain[..];
        loop {
            let unread = rest;
            let mut room = admit(link, unread).await;
            let messages = decode_some(link, &mut rest)?;
            if (1..=MAX_BULK_WAITING).contains(&messages.len()) && messages.iter().all(Message::is_bulk) {
                drop(room);
                Box::pin(threads::await_turn_for_bulk()).await;
                room = admit(link, unread).await;
            }
            if deliver(shared, conn, link, messages, room) < MESSAGES_PER_TURN {
                break;
            }
            yield_now().await;
            hold_back(conn, link, wire).await;
        }
        let decoded = plain.len() - rest.len();
        plain.drain(..decoded);
        if decoded > 0 && reservation.take().is_some() {
            plain.shrink_to_fit();
        }
        match (&link.intake, &reservation) {
            (Some(intake), None) => reservation = intake.reserve(&plain).await?,
            // Others share this thread, and must not wait while megabytes are decrypted.
            (_, Some(_)) => yield_now().await,
            (None, None) => {}
        }
        if plain.is_empty() {
            // The next that the allocator gives will be in the cache, as this one will not.
            plain = Vec::new();
            if may_move && let Some(home) = shared.threads.better_home(conn) {
                return Ok(home.clone());
            }
        }
        hold_back(conn, link, wire).await;
        match &reservation {
            Some(reservation) => Box::pin(timeout_at(reservation.deadline, wire.readable())).await??,
            None if matches!(conn, Conn::Dialed(_)) => {
                *link.lent.lock() = Some(Lent { conn, plain });
                let readable = wire.readable().await;
                let lent = link.lent.lock().take();
                // A borrower that has met an error has left it for the writing half to return.
                let Some(lent) = lent else { return std::future::pending().await };
                plain = lent.plain;
                readable?
            }
            None => wire.readable().await?,
        }
        shared.prefetch();
        threads::note_work();
        wire.receive(&mut plain)?;
        may_move = matches!(conn, Conn::Accepted(_)) && !link.urgent;
    }
}

/// Says whether anything had arrived. The lock that it holds keeps the connection's task from delivering later messages first.
pub fn receive_as_borrower<M: Machine + Send + 'static>(shared: &Arc<Shared<M>>, link: &Arc<Link>) -> bool {
    let (Some(mut lent), Some(wire)) = (link.lent.try_lock(), link.wire()) else { return false };
    let Some(Lent { conn, plain }) = lent.as_mut() else { return false };
    let mut receive = || -> io::Result<bool> {
        if !wire.receive_unprompted(plain)? {
            return Ok(false);
        }
        let mut rest = &plain[..];
        while deliver(shared, *conn, link, decode_some(link, &mut rest)?, None) == MESSAGES_PER_TURN {}
        let decoded = plain.len() - rest.len();
        plain.drain(..decoded);
        Ok(true)
    };
    receive().unwrap_or_else(|error| {
        // Nothing may be delivered twice, or after a gap.
        *lent = None;
        link.fail(error);
        false
    })
}

async fn admit(link: &Link, unread: &[u8]) -> Option<OwnedSemaphorePermit> {
    Box::pin(link.intake.as_ref()?.admit(unread, MESSAGES_PER_TURN)).await
}

/// A peer that does not read its answers gets no more work done. Only the accepting end holds back,
/// for that, or two ends could wait for each other. Nor may one peer fill the engine's inbox.
async fn hold_back(conn: Conn, link: &Link, wire: &Wire) {
    while matches!(conn, Conn::Accepted(_)) && wire.is_slow() {
        Box::pin(sleep(SLOW_PEER_PAUSE)).await;
    }
    while link.undelivered.load(Relaxed) >= MAX_UNDELIVERED {
        Box::pin(sleep(BACKLOG_PAUSE)).await;
    }
}

fn decode_some(link: &Link, bytes: &mut &[u8]) -> Result<Messages, Refusal> {
    let mut messages = Vec::with_capacity(frame::whole_lengths(bytes).take(MESSAGES_PER_TURN).count());
    while messages.len() < MESSAGES_PER_TURN {
        if link.is_from_client {
            frame::check_from_client(bytes)?;
        }
        let Some(message) = frame::decode(bytes)? else { break };
        messages.push(message);
    }
    Ok(messages)
}

fn deliver<M: Machine + Send + 'static>(
    shared: &Arc<Shared<M>>,
    conn: Conn,
    link: &Arc<Link>,
    mut messages: Messages,
    room: Option<OwnedSemaphorePermit>,
) -> usize {
    let count = messages.len();
    let offered = match link.intake {
        // Only the machine answers that, and it can put all the answers in one packet.
        _ if messages.last().is_some_and(Message::is_renewal) => 0,
        Some(_) => LIMITED_MESSAGES_FOR_A_READER,
        None => count,
    };
    let read = messages.iter().take(offered).take_while(|message| link.offer_to_reader(message)).count();
    if read > 0 {
        messages.drain(..read);
        link.flush();
    }
    if !messages.is_empty() {
        link.set_crowded(matches!(conn, Conn::Dialed(_)) && count >= CROWD);
        link.undelivered.fetch_add(messages.len(), Relaxed);
        shared.submit(Arrival::Messages(conn, link.clone(), messages, room), link.urgent);
    }
    count
}

async fn write(link: &Link, wire: &Wire) -> io::Result<()> {
    loop {
        let closed = link.is_closed()?;
        if closed {
            link.flush();
        }
        if wire.has_unsent() {
            Box::pin(wait_for_room(link, wire)).await?;
            wire.send_unsent()?;
        } else if closed {
            return Ok(());
        } else {
            link.changed.notified().await;
        }
    }
}

async fn wait_for_room(link: &Link, wire: &Wire) -> io::Result<()> {
    let room = async {
        loop {
            select! {
                room = wire.writable() => return room,
                () = link.changed.notified() => link.is_closed()?,
            };
        }
    };
    timeout(STALL_TIMEOUT, room).await?
}
