//! A result in one line, and two results against each other.

use super::Summary;

impl Summary<'_> {
    pub fn brief(&self) -> String {
        let mut parts = if self.counts_operations() {
            vec![format!("{:.0} operations/s", self.figures.operations_per_s)]
        } else {
            self.stages.iter().map(|(name, stage)| format!("{name} {:.2} s", stage.seconds)).collect()
        };
        if let Some(worst) = &self.worst {
            let phases: Vec<_> = worst.phases_s.iter().map(|(_, seconds)| format!("{seconds:.2}")).collect();
            parts.push(format!("stall {:.2} s", worst.stall_s));
            parts.extend(worst.other_ranks_stall_s.map(|stall| format!("others {stall:.2}")));
            parts.extend(worst.inside_dead_grants_s.map(|stall| format!("dead grants {stall:.1}")));
            parts.extend(self.active_after_s().map(|after| format!("active {after:.2}")));
            parts.push(format!("phases {}", phases.join(" ")));
            let memory = self.takeovers.iter().filter_map(|takeover| takeover.successor_added_memory_mib);
            parts.extend(memory.reduce(f64::max).map(|mib| format!("{mib:.0} MiB more")));
        }
        parts.extend(self.facts.get("capabilities_back_s").map(|after| format!("all back {after:.1}")));
        let Summary { scenario, wrong_answers, live_clients_evicted, healthy_servers_deposed, .. } = self;
        format!(
            "{scenario}: {}; {wrong_answers} wrong, {live_clients_evicted} evicted, {healthy_servers_deposed} deposed",
            parts.join(", ")
        )
    }

    /// Each ratio is above one if this is the better of the two.
    pub fn against(&self, other: &Summary) -> String {
        if !self.counts_operations() {
            let stages = self.stages.iter().zip(&other.stages);
            let ratios = stages
                .map(|((name, ours), (_, theirs))| format!("{name} {:.1}", theirs.seconds / ours.seconds));
            let ratios = ratios.collect::<Vec<_>>().join(", ");
            return format!("{} against {}, times as fast: {ratios}", self.target, other.target);
        }
        let speed = self.figures.operations_per_s / other.figures.operations_per_s;
        let mut line = format!("{} against {}: {speed:.1} times the operations", self.target, other.target);
        if let Some((ours, theirs)) = self.worst.as_ref().zip(other.worst.as_ref()) {
            line += &format!(", 1/{:.1} of the stall", theirs.stall_s / ours.stall_s);
        }
        if let Some((ours, theirs)) = self.active_after_s().zip(other.active_after_s()) {
            line += &format!(", 1/{:.1} of the time until the rank is active", theirs / ours);
        }
        line
    }

    /// A scenario of real programs can only time them.
    fn counts_operations(&self) -> bool {
        self.figures.operations_per_s > 0.0
    }

    fn active_after_s(&self) -> Option<f64> {
        self.takeovers.iter().map(|takeover| takeover.active_after_s).reduce(f64::max)
    }
}
