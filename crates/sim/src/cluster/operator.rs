//! An administrator's terminal: asks the monitors for one action after another, until each is answered.

use std::{collections::VecDeque, time::Duration};

use rankfs_proto::{
    Instant, Message, Now, Role,
    control::{Action, AdminRequest, AdminResponse, Control},
    machine::{Conn, Effect, Event, Machine},
};

use crate::dice::millis;

#[derive(Default)]
pub struct Operator {
    pub monitors: Vec<String>,
    pub actions: VecDeque<Action>,
    /// How long it waits for one monitor before it asks the next.
    pub patience: Duration,
    attempts: u64,
    retry_at: Instant,
}

impl Operator {
    pub fn new(monitors: Vec<String>) -> Operator {
        Operator { monitors, patience: millis(700), ..Operator::default() }
    }
}

impl Machine for Operator {
    type Done = ();

    fn handle(&mut self, now: Now, event: Event<()>, _: &mut Vec<Effect<()>>) {
        let Event::Message { conn, message: Message::Control(control) } = event else { return };
        let Control::AdminResponse { response, .. } = *control else { return };
        if conn == Conn::Dialed(self.attempts) && !matches!(response, AdminResponse::Unavailable(_)) {
            self.actions.pop_front();
            self.retry_at = now.instant;
        }
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Effect<()>>) -> Instant {
        if now.instant < self.retry_at {
            return self.retry_at;
        }
        out.push(Effect::Close { conn: Conn::Dialed(self.attempts) });
        let Some(action) = self.actions.front() else { return Instant::NEVER };
        self.attempts += 1;
        let conn = Conn::Dialed(self.attempts);
        let address = self.monitors[self.attempts as usize % self.monitors.len()].clone();
        let request = Control::AdminRequest { id: self.attempts, request: AdminRequest::Act(action.clone()) };
        out.push(Effect::Dial { conn, address, role: Role::Monitor });
        out.push(Effect::Send { conn, message: request.into() });
        self.retry_at = now.instant + self.patience;
        self.retry_at
    }
}
