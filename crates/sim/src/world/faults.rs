//! Crashes, pauses, jumps of a wall clock, cuts in the network and stalls in the store.

use std::time::Duration;

use super::{Barrier, Due, MAX_NODES, NodeId, Objects, STORE, Watcher, World};

impl<W: Watcher> World<W> {
    /// Ends the process. `silently`, as in a power cut, it closes no connection.
    pub fn crash(&mut self, id: NodeId, silently: bool) {
        self.drop_sockets(id, silently);
        let node = &mut self.nodes[id];
        (node.process, node.pauses, node.life) = (None, 0, node.life + 1);
        node.inbox.clear();
    }

    /// Pauses nest. The process's clocks run on, and so does its network stack.
    pub fn pause(&mut self, node: NodeId) {
        self.nodes[node].pauses += 1;
    }

    /// A process that has just woken may fire its timers before it reads its sockets.
    pub fn resume(&mut self, node: NodeId) {
        if self.nodes[node].pauses == 1 && self.dice.chance(0.5) {
            self.poll(node);
        }
        self.unpause(node);
    }

    pub(super) fn unpause(&mut self, node: NodeId) {
        self.nodes[node].pauses = self.nodes[node].pauses.saturating_sub(1);
        self.run(node);
    }

    pub fn jump_wall_clock(&mut self, node: NodeId, seconds: i64) {
        self.note(node, format_args!("FAULT: its wall clock jumps by {seconds} s"));
        self.nodes[node].clock.jump_wall(seconds);
    }

    /// Holds up all that `from` sends to `to`, until as many calls of `mend`.
    pub fn cut(&mut self, from: NodeId, to: NodeId) {
        self.cuts[from * MAX_NODES + to] += 1;
    }

    /// All that `from` sends to `to` from now on arrives this much later, as behind the queue of a slow link. Nothing is lost.
    pub fn set_queue(&mut self, from: NodeId, to: NodeId, length: Duration) {
        self.queues.insert((from, to), length);
    }

    pub fn mend(&mut self, from: NodeId, to: NodeId) {
        self.cuts[from * MAX_NODES + to] -= 1;
        if !self.is_cut(from, to) {
            self.free(from, to);
        }
    }

    /// Stops the connections that `dialer` makes to `listener`, until `open_port`.
    pub fn shut_port(&mut self, dialer: NodeId, listener: NodeId, barrier: Barrier) {
        self.barriers.push((dialer, listener, barrier));
        if barrier == Barrier::Refuses {
            self.break_connections(listener, |peer| peer == dialer);
        }
    }

    pub fn open_port(&mut self, dialer: NodeId, listener: NodeId, barrier: Barrier) {
        let at = self.barriers.iter().position(|it| *it == (dialer, listener, barrier));
        self.barriers.remove(at.expect("it was shut"));
        self.free(dialer, listener);
        self.free(listener, dialer);
    }

    /// Holds up every operation on these objects, until `unstick`.
    pub fn stick(&mut self, objects: Objects) {
        self.stuck.push(objects);
    }

    pub fn unstick(&mut self, objects: Objects) {
        self.stuck.remove(self.stuck.iter().position(|&stuck| stuck == objects).expect("they were stuck"));
        self.free(STORE, STORE);
    }

    /// Makes every operation take this much longer, until `speed_up_store`.
    pub fn slow_down_store(&mut self, by: Duration) {
        self.slow.push(by);
    }

    pub fn speed_up_store(&mut self, by: Duration) {
        self.slow.remove(self.slow.iter().position(|&slow| slow == by).expect("it was slowed"));
    }

    fn free(&mut self, from: NodeId, to: NodeId) {
        for (_, _, due) in self.stalled.extract_if(.., |stalled| (stalled.0, stalled.1) == (from, to)) {
            self.agenda.add(self.now + self.weather.network_delay(&mut self.dice), due);
        }
    }

    pub(super) fn is_cut(&self, from: NodeId, to: NodeId) -> bool {
        self.cuts[from * MAX_NODES + to] > 0
    }

    pub(super) fn stall(&mut self, from: NodeId, to: NodeId, due: Due) {
        self.stalled.push((from, to, due));
    }
}
