//! What a worker reads on its standard input and answers on its standard output, as lines of JSON.

use serde::{Deserialize, Serialize};

use crate::{
    clock::{self, Micros},
    layout::Layout,
    session::Access,
    tally::Tally,
    workload::{Stage, Workload},
};

/// The first line. The worker answers once all its clients have connected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub access: Access,
    pub layout: Layout,
    pub workload: Workload,
    /// Which of the workload's teams run in this process.
    pub teams: Vec<usize>,
}

/// Each is answered with a [`Report`]. At the end of its input the worker closes its sessions and exits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    /// `rate` is each client's requests a second. None is a closed loop.
    Begin {
        stage: Stage,
        rate: Option<f64>,
    },
    /// Ends a stage that would go on, once each client is between two steps.
    Stop,
    /// A fault has just been injected.
    Fault,
    Report,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    /// Since the last report.
    pub tally: Tally,
    pub levels: Levels,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Levels {
    /// Clients that have not finished their stage.
    pub running: usize,
    /// When the oldest unanswered call began.
    pub oldest_call: Option<Micros>,
    pub capabilities: u64,
    pub arrears: Arrears,
}

/// How far clients at a fixed rate are behind. Each makes one call at a time, so it falls ever further behind
/// if its mean wait is longer than its turn, however short the longest is.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Arrears {
    /// By over a second.
    pub clients_behind: usize,
    pub total: Micros,
    pub longest: Micros,
}

impl Arrears {
    pub fn of_one(late: Micros) -> Arrears {
        Arrears { clients_behind: usize::from(late > clock::micros(1.0)), total: late, longest: late }
    }

    pub fn and(self, other: Arrears) -> Arrears {
        Arrears {
            clients_behind: self.clients_behind + other.clients_behind,
            total: self.total + other.total,
            longest: self.longest.max(other.longest),
        }
    }
}

impl Levels {
    pub fn and(self, other: Levels) -> Levels {
        Levels {
            running: self.running + other.running,
            oldest_call: self.oldest_call.into_iter().chain(other.oldest_call).min(),
            capabilities: self.capabilities + other.capabilities,
            arrears: self.arrears.and(other.arrears),
        }
    }
}
