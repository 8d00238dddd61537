//! Administrators' actions, from their arrival to their answer. Every action can be repeated, so
//! whatever goes wrong on the way, it is simply tried again.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Instant, Role,
    control::{Action, AdminRequest, AdminResponse, Control},
    machine::Conn,
};

use crate::{Out, send};

const MAX_OPEN: usize = 256;
/// This, and a few trips to the store.
const PATIENCE: Duration = Duration::from_secs(3);

enum Stage {
    Waiting,
    Forwarded(Conn),
    /// The answer holds if the swap in flight succeeds.
    Writing(AdminResponse),
    Answered(AdminResponse),
}

struct Request {
    conn: Conn,
    id: u64,
    action: Action,
    /// Not if another monitor has done so already, lest it go round in circles.
    may_forward: bool,
    arrived: Instant,
    stage: Stage,
}

#[derive(Default)]
pub struct Requests {
    /// By this monitor's own number, under which it forwards them.
    open: BTreeMap<u64, Request>,
    next: u64,
}

impl Requests {
    pub fn add(&mut self, now: Instant, conn: Conn, id: u64, role: Role, action: Action, out: &mut Out) {
        if self.open.len() >= MAX_OPEN {
            let response = AdminResponse::Unavailable("too many requests are open".to_owned());
            return send(out, conn, Control::AdminResponse { id, response });
        }
        let (may_forward, arrived) = (role != Role::Monitor, now);
        self.open
            .insert(self.next, Request { conn, id, action, may_forward, arrived, stage: Stage::Waiting });
        self.next += 1;
    }

    pub fn any_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// Takes the leader's answer to a forwarded request.
    pub fn relay(&mut self, number: u64, response: AdminResponse) {
        if let Some(request) = self.open.get_mut(&number) {
            request.stage = Stage::Answered(response);
        }
    }

    /// Applies those that wait to a record that is about to be written. Says whether there were any.
    pub fn decide(&mut self, mut act: impl FnMut(&Action) -> Result<(), String>) -> bool {
        let mut any = false;
        for request in self.open.values_mut().filter(|request| matches!(request.stage, Stage::Waiting)) {
            let response = act(&request.action).map_or_else(AdminResponse::Refused, |()| AdminResponse::Done);
            request.stage = Stage::Writing(response);
            any = true;
        }
        any
    }

    pub fn settle(&mut self, written: bool) {
        for request in self.open.values_mut() {
            if let Stage::Writing(response) = &request.stage {
                request.stage = if written { Stage::Answered(response.clone()) } else { Stage::Waiting };
            }
        }
    }

    pub fn poll(&mut self, now: Instant, leader: Option<Conn>, store_latency: Duration, out: &mut Out) {
        self.open.retain(|number, request| {
            let Some(response) = request.response(now, PATIENCE + 4 * store_latency) else {
                request.forward(*number, leader, out);
                return true;
            };
            send(out, request.conn, Control::AdminResponse { id: request.id, response });
            false
        });
    }
}

impl Request {
    fn response(&self, now: Instant, patience: Duration) -> Option<AdminResponse> {
        let reason = match &self.stage {
            Stage::Answered(response) => return Some(response.clone()),
            _ if now < self.arrived + patience => return None,
            Stage::Writing(_) => "the object store has not answered",
            Stage::Forwarded(_) => "the leading monitor has not answered",
            Stage::Waiting => "no monitor both leads a majority and reaches the object store",
        };
        Some(AdminResponse::Unavailable(reason.to_owned()))
    }

    fn forward(&mut self, number: u64, leader: Option<Conn>, out: &mut Out) {
        if matches!(self.stage, Stage::Forwarded(conn) if Some(conn) != leader) {
            self.stage = Stage::Waiting;
        }
        if let (Stage::Waiting, Some(conn), true) = (&self.stage, leader, self.may_forward) {
            let request = AdminRequest::Act(self.action.clone());
            send(out, conn, Control::AdminRequest { id: number, request });
            self.stage = Stage::Forwarded(conn);
        }
    }
}
