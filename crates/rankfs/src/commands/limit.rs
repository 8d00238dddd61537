//! `rankfs limit`: caps the rate of a user's or a job's requests, and lists the caps.

use std::{num::NonZeroU32, path::Path};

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
    ensure!(tag.to_string() == text, "such a job is known as {tag}");
    Ok(tag)
}

fn rate(text: &str) -> Result<u32> {
    let number = || text.parse().ok().map(NonZeroU32::get).context("give a whole number from 1 up, or `off`");
    if text == "off" { Ok(0) } else { number() }
}

pub async fn run(dir: &Path, Args { user, job, rate, format }: Args) -> Result<()> {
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
