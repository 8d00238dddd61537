//! `rankfs limit`: caps the rate of a user's or a job's requests, and lists the caps.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rankfs_admin::output::{or_dash, say, table};
use rankfs_client::Client;
use rankfs_proto::{
    Errno,
    load::{MAX_LIMITS, RateLimits, Subject, Tag},
    manage::Report,
    ops::{Answer, Query},
};
use serde_json::json;

use super::{Format, session, values};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("subject").multiple(true).requires("rate"))]
#[command(after_help = "A call over the limit waits, and none fails. What a node's cache answers is free.\n\
    A limit stays until it is lifted. `rankfs top --by job` shows whom to limit.")]
pub struct Args {
    /// By name or number
    #[arg(long, group = "subject", value_parser = values::user)]
    user: Option<u32>,
    /// The scheduler's job, as `rankfs top --by job` shows it; with --user, only that user's part of it
    #[arg(long, group = "subject", value_parser = job)]
    job: Option<Tag>,
    /// Requests a second at each rank, from all nodes together; or `off`
    #[arg(requires = "subject", value_parser = rate)]
    rate: Option<u32>,
    #[command(flatten)]
    format: Format,
}

fn job(text: &str) -> Result<Tag> {
    let tag = Tag::new(text.as_bytes());
    ensure!(!text.is_empty(), "it is empty");
    ensure!(!text.contains([',', ' ']), "give one job at a time");
    ensure!(tag.to_string() == text, "such a job is known as {tag}");
    Ok(tag)
}

fn rate(text: &str) -> Result<u32> {
    if values::is_none(text) {
        return Ok(0);
    }
    let number = values::count(text.strip_suffix("/s").unwrap_or(text))?.try_into().ok();
    number.filter(|&it| it > 0).context("give a number from 1 up, or `off`")
}

/// Slurm's names for a task, a step or a component, such as 4711_3, 4711.0 and 4711+1. No process is known by one.
fn is_part_of_a_slurm_job(name: &str) -> bool {
    let is_number = |it: &str| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_digit());
    name.split_once(['_', '.', '+']).is_some_and(|(job, part)| {
        let first = part.split('.').next().unwrap_or_default();
        is_number(job) && (is_number(first) || first.starts_with('[') || ["batch", "extern"].contains(&part))
    })
}

pub async fn run(dir: &Path, Args { user, job, rate, format }: Args) -> Result<()> {
    if let Some(name) = job.as_ref().map(Tag::to_string).filter(|_| rate != Some(0)) {
        ensure!(
            !is_part_of_a_slurm_job(&name),
            "{name} is a part of a job, and only whole ones can be limited: give the number that `rankfs top --by job` shows"
        );
    }
    let subject = Subject { uid: user, job };
    session::as_admin(dir, async |paths| {
        if rate == Some(0) {
            let exists = ask(paths.client(), None).await?.contains_key(&subject);
            ensure!(exists, "there is no such limit: `rankfs limit` lists them");
        }
        show(&ask(paths.client(), rate.map(|rate| (subject, rate))).await?, &format)
    })
    .await
}

async fn ask(client: &Client, change: Option<(Subject, u32)>) -> Result<RateLimits> {
    match client.query(0, Query::Limit(change)).await? {
        Answer::Report(Report::RateLimits(limits)) => Ok(limits),
        Answer::Error(Errno::TooBig) => {
            bail!("there are {MAX_LIMITS} limits already: lift those of jobs that have ended")
        }
        Answer::Error(errno) => bail!("rank 0 refuses: {errno}"),
        other => bail!("rank 0 answered {other:?}"),
    }
}

fn show(limits: &RateLimits, format: &Format) -> Result<()> {
    if format.json {
        let limits =
            limits.iter().map(|(it, rate)| json!({ "uid": it.uid, "job": it.job, "requests_per_s": rate }));
        return say(json!({ "limits": Vec::from_iter(limits) }));
    }
    let rows = limits.iter().map(|(it, rate)| {
        [or_dash(it.uid.map(values::user_name)), or_dash(it.job.as_ref()), rate.to_string()]
    });
    say(if limits.is_empty() {
        "There are no limits.".into()
    } else {
        table(["USER", "JOB", "REQUESTS/S"], rows)
    })
}
