//! A pipeline of short tasks, with its software on the file system. Each part of a run is a pipeline of its own.

use std::{thread, time::Instant};

use anyhow::Result;

use crate::{
    conductor::Conductor,
    jobs::{
        Nodes, Software, quantile,
        workflow::{STEPS, Workflow},
    },
};

const SAMPLES: u64 = 300;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (nodes, software) = (Nodes::of(conductor.testbed.access())?, Software::pack()?);
    let (options, layout, tree) = (conductor.options, conductor.layout, conductor.layout.software());
    let (each, part) = (options.scaled(SAMPLES) as usize, options.part.map_or(0, |part| part.index));
    let workflow = Workflow {
        layout,
        samples: part * each..(part + 1) * each,
        slots: options.clients.map_or(thread::available_parallelism()?.get(), |clients| clients as usize),
        pythons: (0..nodes.count()).map(|node| software.python(&nodes.path(node, &tree))).collect(),
        nodes: nodes.clone(),
    };
    conductor.record.clients = workflow.slots;
    conductor.announce("installing the software and the inputs");
    conductor.lead(|_| software.unpack(&nodes.path(0, &tree)).and_then(|()| workflow.make_references()))?;
    if options.seals() {
        super::sealing::seal_software(conductor, &nodes)?;
    }
    workflow.make_inputs()?;

    let (late, took) = conductor.time("run", || {
        let began = Instant::now();
        Ok((workflow.run()?, began.elapsed()))
    })?;
    conductor.note("tasks_per_hour", ((each * STEPS.len()) as f64 * 3600.0 / took.as_secs_f64()).round());
    for (name, share) in [("seen_late_p50_ms", 0.5), ("seen_late_p99_ms", 0.99), ("seen_late_max_ms", 1.0)] {
        conductor.note(name, 1e3 * quantile(late.clone(), share));
    }
    conductor.time("delete", || workflow.delete_work())?;
    conductor.announce("checking the results");
    workflow.verify()
}
