//! Trees of small files, at two sizes. An ordinary user runs each stage on the local disk, and then through the mounts.

use std::{fs, os::unix::fs::chown, path::Path, process::Command, thread, time::Instant};

use anyhow::{Result, ensure};
use rustix::{
    process::{Gid, Uid, geteuid},
    thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid},
};

use crate::{
    conductor::Conductor,
    jobs::{self, CondaPackage, Nodes, Software, TaskTree, workflow::Workflow},
    layout::Place,
};

const NOBODY: u32 = 65534;
/// Until a new tree counts as one that nobody is changing.
const SETTLING_S: f64 = 3.0;

struct Size {
    name: &'static str,
    /// Of the software.
    copies: u64,
    task_directories: u64,
    samples: u64,
}

const SIZES: [Size; 2] = [
    Size { name: "small", copies: 1, task_directories: 500, samples: 10 },
    Size { name: "large", copies: 5, task_directories: 10_000, samples: 100 },
];

type Group = fn(&mut Comparison, &Software, &Size) -> Result<()>;

const GROUPS: [(&str, Group); 4] =
    [("software", software), ("scan", scan), ("conda", conda), ("workflow", workflow)];

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (options, scratch) = (conductor.options, tempfile::tempdir()?);
    let is_known = |stage: &String| stage == "run" || GROUPS.iter().any(|(name, _)| name == stage);
    ensure!(
        options.stages.iter().all(is_known),
        "the stages are {}",
        GROUPS.map(|(name, _)| name).join(", ")
    );
    let sites = sites(conductor, scratch.path())?;
    let software = Software::pack()?;
    for size in &SIZES {
        let mut run = Comparison { conductor, sites: &sites, size: size.name };
        let wanted =
            GROUPS.iter().filter(|(name, _)| options.stages.iter().any(|it| it == "run" || it == name));
        wanted.into_iter().try_for_each(|(_, group)| group(&mut run, &software, size))?;
    }
    Ok(())
}

/// The local disk under `scratch`, and the file system under test.
pub(super) fn sites(conductor: &Conductor, scratch: &Path) -> Result<[Nodes; 2]> {
    let (layout, sites) = (conductor.layout, [Nodes::local(scratch), Nodes::of(conductor.testbed.access())?]);
    for nodes in &sites {
        for top in (0..layout.ranks).map(|rank| nodes.path(0, &layout.subtree(rank))) {
            fs::create_dir_all(&top)?;
            chown(top, geteuid().is_root().then_some(NOBODY), None)?;
        }
    }
    Ok(sites)
}

/// Stages of one size, each on both [`sites`].
pub(super) struct Comparison<'a, 'b> {
    pub conductor: &'a mut Conductor<'b>,
    pub sites: &'a [Nodes; 2],
    pub size: &'static str,
}

impl Comparison<'_, '_> {
    /// Five levels down, as at a real site.
    pub fn place(&self, name: &str) -> Place {
        self.conductor.layout.subtree(0).join(format_args!("projects/{}/{name}", self.size))
    }

    pub fn prepare(&self, work: impl Fn(&Nodes) -> Result<()> + Sync) -> Result<()> {
        self.sites.iter().try_for_each(|nodes| as_ordinary_user(|| work(nodes)))
    }

    pub fn time(&mut self, stage: &str, work: impl Fn(&Nodes) -> Result<()> + Sync) -> Result<()> {
        let ([disk, mounts], name, began) = (self.sites, format!("{}_{stage}", self.size), Instant::now());
        as_ordinary_user(|| work(disk))?;
        let on_disk = began.elapsed().as_secs_f64();
        self.conductor.time(&name, || as_ordinary_user(|| work(mounts)))?;
        let took = self.conductor.record.facts[&format!("{name}_s")];
        self.conductor.note(&format!("{name}_s_on_disk"), on_disk);
        self.conductor.note(&format!("{name}_times_the_disk"), took / on_disk);
        Ok(())
    }
}

/// Each stage runs on another node than the one before, which has the tree cached.
fn software(run: &mut Comparison, software: &Software, size: &Size) -> Result<()> {
    let [tree, links, copy] = ["tree", "links", "copy"].map(|name| run.place(name));
    let copies: Vec<_> = (0..run.conductor.options.scaled(size.copies)).map(|it| tree.join(it)).collect();
    run.time("unpack", |nodes| copies.iter().try_for_each(|it| software.unpack(&nodes.path(0, it))))?;
    run.conductor.wait(SETTLING_S)?;
    run.time("read", |nodes| copies.iter().try_for_each(|it| software.verify(&nodes.path(1, it)).map(drop)))?;
    for (stage, node, program, how, to) in
        [("link", 2, "cp", "-al", &links), ("rsync", 3, "rsync", "-a", &copy)]
    {
        let command = |nodes: &Nodes| {
            jobs::run(
                Command::new(program).arg(how).args([&tree.join("."), to].map(|it| nodes.path(node, it))),
            )
        };
        run.time(stage, |nodes| command(nodes).map(drop))?;
        run.prepare(|nodes| software.verify(&nodes.path(1, &to.join(0))).map(drop))?;
    }
    run.time("remove", |nodes| {
        jobs::run(Command::new("rm").arg("-r").args([&tree, &links].map(|it| nodes.path(0, it))))?;
        ensure!(!nodes.path(1, &links).exists(), "{links} is still there");
        Ok(())
    })?;
    run.prepare(|nodes| Ok(fs::remove_dir_all(nodes.path(3, &copy))?))
}

fn scan(run: &mut Comparison, _: &Software, size: &Size) -> Result<()> {
    let (work, count) = (run.place("work"), run.conductor.options.scaled(size.task_directories));
    let tasks = TaskTree { seed: run.conductor.layout.seed, count };
    run.prepare(|nodes| tasks.make(&nodes.path(0, &work)))?;
    run.conductor.wait(SETTLING_S)?;
    run.time("scan", |nodes| tasks.scan(&nodes.path(1, &work)))?;
    run.time("resume", |nodes| tasks.resume(&nodes.path(2, &work)))?;
    run.time("clean", |nodes| jobs::run(Command::new("rm").arg("-r").arg(nodes.path(3, &work))).map(drop))
}

fn conda(run: &mut Comparison, software: &Software, size: &Size) -> Result<()> {
    if !CondaPackage::can_be_installed() {
        eprintln!("micromamba is not installed, so its stages are left out");
        return Ok(());
    }
    let root = run.place("conda");
    let package = CondaPackage::build(software, run.conductor.options.scaled(size.copies))?;
    run.time("conda_create", |nodes| package.install(&nodes.path(0, &root), "first"))?;
    run.time("conda_create_again", |nodes| package.install(&nodes.path(1, &root), "second"))?;
    run.conductor.wait(SETTLING_S)?;
    let python = root.join("envs/second/0");
    run.prepare(|nodes| software.verify(&nodes.path(2, &python)).map(drop))?;
    run.prepare(|nodes| (0..3).try_for_each(|_| software.start(&nodes.path(3, &python))))?;
    run.time("conda_warm_start", |nodes| software.start(&nodes.path(3, &python)))
}

fn workflow(run: &mut Comparison, software: &Software, size: &Size) -> Result<()> {
    let (tree, layout) = (run.place("python"), run.conductor.layout);
    let (first, slots) = (size.samples as usize, thread::available_parallelism()?.get());
    let count = run.conductor.options.scaled(size.samples) as usize;
    let on = |nodes: &Nodes| Workflow {
        layout,
        // Each size has samples of its own.
        samples: first * count..(first + 1) * count,
        slots,
        pythons: (0..nodes.count().max(2)).map(|node| software.python(&nodes.path(node, &tree))).collect(),
        nodes: nodes.clone(),
    };
    run.prepare(|nodes| {
        software.unpack(&nodes.path(0, &tree))?;
        on(nodes).make_references().and_then(|()| on(nodes).make_inputs())
    })?;
    run.time("workflow", |nodes| on(nodes).run().map(drop))?;
    run.prepare(|nodes| on(nodes).verify())
}

/// In a thread of its own, whose user its threads and programs inherit.
fn as_ordinary_user(work: impl FnOnce() -> Result<()> + Send) -> Result<()> {
    let working = || {
        if geteuid().is_root() {
            let (uid, gid) = (Uid::from_raw(NOBODY), Gid::from_raw(NOBODY));
            set_thread_groups(&[])?;
            set_thread_res_gid(gid, gid, gid)?;
            set_thread_res_uid(uid, uid, uid)?;
        }
        work()
    };
    thread::scope(|scope| scope.spawn(working).join().expect("a stage does not panic"))
}
