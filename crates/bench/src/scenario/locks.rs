//! Locks and logs, at two sizes, beside the local disk. The jobs are in `jobs/locks.py`.

use std::{collections::BTreeMap, fs, process::Command};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use super::trees::{Comparison, sites};
use crate::{conductor::Conductor, jobs};

const PROGRAM: &str = include_str!("../jobs/locks.py");

type SizeAndCount = (u64, u64);

/// Each stage's size and count, when small and when large. The first three go together, as `sqlite`.
const STAGES: [(&str, &str, [SizeAndCount; 2]); 6] = [
    // Rows, and queries.
    ("sqlite", "fill", [(1000, 0), (1_000_000, 0)]),
    ("sqlite", "queries", [(1000, 3000), (1_000_000, 10_000)]),
    ("sqlite", "read_only_queries", [(1000, 3000), (1_000_000, 10_000)]),
    // Jobs, and turns at their lock.
    ("turns", "turns", [(2, 300), (32, 1000)]),
    // Arrays, and updates.
    ("arrays", "arrays", [(4, 300), (400, 2000)]),
    // Lines of each task, and tasks.
    ("log", "log", [(2, 500), (200, 50)]),
];

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let options = conductor.options;
    let is_known = |wanted: &String| wanted == "run" || STAGES.iter().any(|(group, ..)| group == wanted);
    ensure!(options.stages.iter().all(is_known), "the stages are sqlite, turns, arrays, log");
    let is_wanted = |group| options.stages.iter().any(|it| it == "run" || it == group);
    let scratch = tempfile::tempdir()?;
    let sites = sites(conductor, scratch.path())?;
    for (nth, name) in ["small", "large"].into_iter().enumerate() {
        let mut run = Comparison { conductor, sites: &sites, size: name };
        let place = run.place("");
        run.prepare(|nodes| Ok(fs::create_dir_all(nodes.path(0, &place))?))?;
        for (_, stage, sizes) in STAGES.into_iter().filter(|&(group, ..)| is_wanted(group)) {
            let (size, count) = (sizes[nth].0.to_string(), options.scaled(sizes[nth].1).to_string());
            // The run through the mounts is the later one.
            let printed = Mutex::new(String::new());
            run.time(stage, |nodes| {
                let mut python = Command::new("python3");
                python.args(["-I", "-c", PROGRAM, stage, &size, &count]);
                *printed.lock() =
                    jobs::run(python.args((0..nodes.count()).map(|node| nodes.path(node, &place))))?;
                Ok(())
            })?;
            for (figure, value) in serde_json::from_str::<BTreeMap<String, f64>>(&printed.into_inner())? {
                run.conductor.note(&format!("{name}_{stage}_{figure}"), value);
            }
        }
    }
    Ok(())
}
