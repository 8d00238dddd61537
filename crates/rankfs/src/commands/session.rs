//! A client that lasts for one command.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, anyhow};
use rankfs_client::{Client, Options, Paths};
use rankfs_net::{Credential, CredentialError};
use rankfs_proto::Caller;
use tokio::{select, signal::ctrl_c, time::sleep};

const HINT_AFTER: Duration = Duration::from_secs(5);
pub const CLOSE_PATIENCE: Duration = Duration::from_secs(2);

/// For a command that any client may give. The administrator's folder of a deployed cluster has no client's credential.
pub fn default_credential(dir: &Path) -> &'static str {
    // One that is damaged must be reported, and not passed over for one with more rights.
    let has = |name| !matches!(Credential::load(dir, name), Err(CredentialError::Missing(_)));
    if has("client") || !has("admin") { "client" } else { "admin" }
}

/// Closes the sessions whatever happens, or the ranks would keep their grants until an eviction.
pub async fn run(
    dir: &Path,
    credential: &str,
    caller: Caller,
    work: impl AsyncFnOnce(&Paths) -> Result<()>,
) -> Result<()> {
    run_until(ctrl_c(), dir, credential, caller, work).await
}

/// For work that sees to signals itself.
pub async fn as_admin_to_the_end(dir: &Path, work: impl AsyncFnOnce(&Paths) -> Result<()>) -> Result<()> {
    run_until(std::future::pending::<()>(), dir, "admin", Caller::root(), work).await
}

async fn run_until(
    interruption: impl Future,
    dir: &Path,
    credential: &str,
    caller: Caller,
    work: impl AsyncFnOnce(&Paths) -> Result<()>,
) -> Result<()> {
    let options = Options {
        credential: credential.to_owned(),
        connect_timeout: HINT_AFTER,
        is_command: true,
        reads_revocations: true,
        ..Options::default()
    };
    let client = Client::connect(dir, options).await?;
    let paths = client.paths(caller).distrusting_links();
    let result = select! {
        result = async { work(&paths).await.and(client.sync().await.map_err(Into::into)) } => result,
        _ = interruption => Err(anyhow!("interrupted; a change that was under way may still take effect")),
        () = hint_when_stuck(&client) => unreachable!(),
    };
    let result = match paths.refused_link() {
        Some(link) => result.context(link),
        None => result,
    };
    result.and(client.close_within(CLOSE_PATIENCE).await.map_err(Into::into))
}

/// Like [`run`], with the credential `admin` and as root.
pub async fn as_admin(dir: &Path, work: impl AsyncFnOnce(&Paths) -> Result<()>) -> Result<()> {
    run(dir, "admin", Caller::root(), work).await
}

/// A command that sends nothing may just be busy by itself.
async fn hint_when_stuck(client: &Client) {
    let mut sent = None;
    while sent.replace(client.stats().requests_sent) != sent || client.open_calls() == 0 {
        sleep(HINT_AFTER).await;
    }
    eprintln!("rankfs: still waiting for a rank; `rankfs status` says why");
    std::future::pending().await
}
