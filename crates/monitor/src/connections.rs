//! Who is connected, what each role may send, and the part of the monitor that each message goes to.

use std::sync::Arc;

use rankfs_proto::{
    Identity, Instant, Level, Message, Role,
    cluster_clock::ToldTime,
    control::{Action, AdminRequest, AdminResponse, Control, Lull, MountsBuild, PublicStatus, RankMap},
    level::Newest,
    machine::{Conn, Effect},
    mark,
};

use crate::{
    Monitor, Out,
    record::{Record, Unreadable},
    send,
};

impl Monitor {
    pub(crate) fn accept(&mut self, conn: Conn, peer: Identity, out: &mut Out) {
        if self.map().is_some_and(|map| map.revoked.contains(&peer.name)) {
            tell_revoked(conn, peer.role, out);
            out.push(Effect::Close { conn });
        } else {
            self.accepted.insert(conn, peer);
        }
    }

    pub(crate) fn receive(&mut self, now: Instant, conn: Conn, message: Message, out: &mut Out) {
        let role = match (conn, self.accepted.get(&conn)) {
            (Conn::Dialed(_), _) => Role::Monitor,
            (_, Some(peer)) => peer.role,
            (_, None) => return,
        };
        let understood = match message {
            Message::Control(control) => self.dispatch(now, conn, role, *control, out),
            _ => false,
        };
        if !understood {
            tracing::warn!(?conn, ?role, "closing a connection that sent a message that it may not");
            self.disconnect(now, conn, out);
        }
    }

    /// False if the message is malformed, or is not one that `role` may send.
    fn dispatch(&mut self, now: Instant, conn: Conn, role: Role, control: Control, out: &mut Out) -> bool {
        match (role, control) {
            (_, Control::Subscribe) => {
                if self.subscribers.add(now, conn) || self.quorum.in_majority() {
                    self.subscribers.push(conn, out);
                }
            }
            (_, Control::AdminRequest { id, request }) => self.ask(now, conn, id, request, out),
            (Role::Server, Control::Beacon(mut beacon)) => {
                if !beacon.fit() {
                    return false;
                }
                let Some(news) = self.watch.hear(now, conn, Arc::from(beacon)) else { return false };
                if news {
                    self.next_round = now;
                }
                if let Some(record) = self.map_store.record() {
                    self.watch.answer(now, conn, record, self.appeals.counts(), out);
                }
            }
            (Role::Server, Control::Orders(newer)) => self.map_store.hear_of(now, Record::from_orders(newer)),
            (Role::Server, Control::AskTime(question)) => {
                // This monitor may have yet to hear that the level has risen.
                let level = self.map_store.level().unwrap_or(Level::NONE);
                let told = question.open(level).map(|&asked_at| ToldTime { asked_at, wall: self.wall });
                if let Some(answer) = told.and_then(|told| Newest::at(level, told)) {
                    send(out, conn, Control::Time(answer));
                }
            }
            (_, Control::Waiting(wait)) => self.waits.hear(now, conn, role == Role::Server, wait),
            (Role::Client | Role::Admin, Control::FallenBack(it)) => self.waits.hear_of_fallback(conn, it),
            (Role::Client | Role::Admin, Control::Mounted(it)) => self.enrol(conn, it, true),
            (Role::Client | Role::Admin, Control::Running(it)) => self.enrol(conn, it, false),
            (Role::Client | Role::Admin, Control::Appeal { seats, secret, settled }) => {
                if self.accepted.get(&conn).is_some_and(|peer| self.appeals.admit(now, conn, peer)) {
                    self.appeals.hear(now, conn, &seats, secret, &settled);
                }
            }
            (Role::Server, Control::ReplaysWanted(question)) => {
                if let Some(client) = self.appeals.pass_to_client(&question) {
                    send(out, client, Control::ReplaysWanted(question));
                }
            }
            (Role::Client | Role::Admin, Control::Replays(replays)) => {
                if let Some(record) = self.map_store.record()
                    && let Some((holder, answer)) = self.appeals.pass_to_holder(conn, replays, &record.map)
                {
                    self.watch.tell(now, holder, &answer, out);
                }
            }
            (Role::Client | Role::Admin, Control::Goodbye { rank, session }) => {
                self.accepted
                    .get(&conn)
                    .into_iter()
                    .for_each(|peer| self.goodbyes.hear(&peer.name, rank, session));
            }
            (Role::Client | Role::Admin, Control::AskForLull { rank, asked_at }) => {
                let (length, monitor, majority) =
                    (self.watch.lull(now, rank), self.config.index, self.quorum.majority());
                send(out, conn, Control::Lull(Lull { rank, asked_at, length, monitor, majority }));
            }
            (Role::Client | Role::Admin, Control::AskForStoredMap { asked_at }) => {
                if let Some((version, at)) = self.map_store.last_seen() {
                    send(out, conn, Control::StoredMap { asked_at, version, age: now - at });
                }
            }
            (Role::Monitor, Control::Gossip(bytes)) => {
                match self.quorum.hear(conn, &bytes) {
                    Ok(record) => record.into_iter().for_each(|record| self.map_store.adopt(record)),
                    Err(Unreadable::Later(level)) => self.map_store.hear_of_later(level),
                    Err(Unreadable::Other(_)) => return false,
                }
                self.next_round = now;
            }
            (Role::Monitor, Control::AdminResponse { id, response }) => {
                self.requests.relay(id, response);
                self.next_round = now;
            }
            _ => return false,
        }
        true
    }

    fn enrol(&mut self, conn: Conn, program: MountsBuild, is_mount: bool) {
        if let Some(peer) = self.accepted.get(&conn) {
            self.roster.hear(conn, peer.level, program, is_mount);
        }
    }

    fn ask(&mut self, now: Instant, conn: Conn, id: u64, request: AdminRequest, out: &mut Out) {
        let Some(asker) = self.accepted.get(&conn) else { return };
        let response = match request {
            AdminRequest::Status if asker.needs_tokens() => {
                AdminResponse::Status(Box::new(PublicStatus::from(self.status(now)).into_inner()))
            }
            AdminRequest::Status => AdminResponse::Status(Box::new(self.status(now))),
            AdminRequest::Clients if asker.needs_tokens() => {
                AdminResponse::Refused(format!("`{}` may not list the clients", asker.name))
            }
            AdminRequest::Clients => AdminResponse::Clients(self.roster.clients()),
            AdminRequest::Act(action) => match self.permit(asker, &action) {
                Err(reason) => AdminResponse::Refused(reason),
                Ok(()) => {
                    self.next_round = now;
                    return self.requests.add(now, conn, id, asker.role, action, out);
                }
            },
        };
        send(out, conn, Control::AdminResponse { id, response });
    }

    fn permit(&self, asker: &Identity, action: &Action) -> Result<(), String> {
        // A monitor asks only on behalf of an administrator whom it has checked.
        if !matches!(asker.role, Role::Admin | Role::Monitor) {
            return Err(format!("`{}` is not an administrator's credential", asker.name));
        }
        let Action::Revoke { credential } = action else { return Ok(()) };
        let users = |role| self.accepted.values().filter(move |peer| peer.role == role);
        let uses_it = |peer: &Identity| peer.name == *credential;
        let vital = uses_it(asker)
            || self.config.credential == *credential
            || users(Role::Monitor).any(uses_it)
            || (users(Role::Server).any(uses_it) && users(Role::Server).all(uses_it));
        if vital {
            return Err(format!(
                "revoking `{credential}` would lock out you, a monitor or every server: give them another first"
            ));
        }
        Ok(())
    }

    pub(crate) fn disconnect(&mut self, now: Instant, conn: Conn, out: &mut Out) {
        out.push(Effect::Close { conn });
        self.forget(now, conn);
    }

    pub(crate) fn forget(&mut self, now: Instant, conn: Conn) {
        self.accepted.remove(&conn);
        self.subscribers.remove(conn);
        self.waits.forget(conn);
        self.roster.forget(conn);
        self.appeals.forget(conn);
        if self.watch.closed(now, conn) | self.quorum.closed(now, conn) {
            self.next_round = now;
        }
    }

    pub(crate) fn drop_revoked(&mut self, now: Instant, map: &RankMap, out: &mut Out) {
        let revoked = self.accepted.iter().filter(|(_, peer)| map.revoked.contains(&peer.name));
        for (conn, role) in revoked.map(|(conn, peer)| (*conn, peer.role)).collect::<Vec<_>>() {
            mark!("monitor: dropped a revoked credential");
            tell_revoked(conn, role, out);
            self.disconnect(now, conn, out);
        }
    }
}

/// With no map, a client could not find a new holder to be refused by, and would wait for ever.
fn tell_revoked(conn: Conn, role: Role, out: &mut Out) {
    if role == Role::Client {
        send(out, conn, Control::Revoked);
    }
}
