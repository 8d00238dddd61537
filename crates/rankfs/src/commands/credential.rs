//! `rankfs credential`: issues, lists and revokes credentials.

use std::{
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use rankfs_admin::{
    Admin,
    ceph_key::CephKey,
    kit,
    output::{say, table},
    revocations,
};
use rankfs_net::{Authority, ClusterConfig, DAY, Issued};
use rankfs_proto::{Identity, Role, control::Action};
use rankfs_store::StoreConfig;

use super::{Format, typed_path};

/// Only a client's credential ends. Any other comes with a key to both pools, which no end would take away.
const DEFAULT_DAYS: u32 = 3650;
const DATA_POOL_PATIENCE: std::time::Duration = std::time::Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Args {
    /// Make a credential, and a folder with all that a machine needs to use it
    Issue(Issue),
    /// Show the credentials that were issued from this folder
    List(Format),
    /// Cut a credential off for good, even where it is connected
    Revoke { name: String },
}

#[derive(clap::Args)]
pub struct Issue {
    /// Unique for ever; letters, digits, '-', '_' and '.'
    name: String,
    #[arg(long, default_value = "client", value_parser = role_parser())]
    role: Role,
    /// The folder to make, and then to copy to the machine [default: NAME]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Confine a client to this directory of the file system
    #[arg(long)]
    path: Option<PathBuf>,
    // Off by default, because most nodes run jobs that write. With it, a stolen credential can change nothing. That
    // is no gain in speed, and none was measured. Turn it on for nodes that only read. See journal 27.
    /// Let a client change nothing
    #[arg(long)]
    read_only: bool,
    // Off by default, because root then cannot manage files from that node, or run root's programs that it may not
    // read. With it, the node's root gets no right to root's files. That is no gain in speed, and none was
    // measured. Turn it on for nodes whose root you do not trust. See journals 27 and bug-H10.
    /// Treat a client's root as the user nobody
    #[arg(long)]
    root_squash: bool,
    /// End a client's credential after this many days [default: 3650]
    #[arg(long, value_name = "N", value_parser = days)]
    days: Option<u32>,
    /// A Ceph user that was made for this client, if Ceph's admin key is not here to make one with
    #[arg(long, value_name = "NAME", requires = "data_keyring")]
    data_user: Option<String>,
    /// Has that user's key
    #[arg(long, value_name = "FILE", requires = "data_user")]
    data_keyring: Option<PathBuf>,
}

fn days(text: &str) -> Result<u32> {
    let length = text.parse().map(|days| DAY * days).or_else(|_| super::values::age(text))?;
    let days = length.as_secs() / DAY.as_secs();
    ensure!((1..=36_500).contains(&days) && DAY * days as u32 == length, "give 1 to 36500 whole days");
    Ok(days as u32)
}

fn role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(Role::ALL.map(Role::name))
        .try_map(|name| Role::ALL.into_iter().find(|role| role.name() == name).ok_or("no such role"))
}

async fn plain_path(dir: &Path, typed: &Path) -> Result<String> {
    let path = String::from_utf8(typed_path::resolve_alone(dir, "admin", typed).await?)?;
    let plain = !path.split('/').any(|part| matches!(part, "." | ".."));
    ensure!(plain, "write it from the root of the file system, without `.` or `..`");
    Ok(path)
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    match args {
        Args::Issue(args) => issue(dir, args).await,
        Args::List(format) => list(dir, format).await,
        Args::Revoke { name } => revoke(dir, name).await,
    }
}

async fn issue(dir: &Path, args: Issue) -> Result<()> {
    let Issue { name, role, out, path, read_only, root_squash, days, data_user, data_keyring } = args;
    let limited = path.is_some() || read_only || root_squash || days.is_some() || data_user.is_some();
    ensure!(role == Role::Client || !limited, "only a client's credential can be limited");
    let path = match path {
        Some(typed) => Some(
            plain_path(dir, &typed)
                .await
                .with_context(|| format!("cannot confine it to {}", typed.display()))?,
        ),
        None => None,
    };
    let out = out.unwrap_or_else(|| name.clone().into());
    let identity = Identity { path, read_only, root_squash, ..Identity::unrestricted(role, &name) };
    let end = (role == Role::Client).then(|| SystemTime::now() + DAY * days.unwrap_or(DEFAULT_DAYS));
    rankfs_admin::local_paths::refuse_users_links(&out)?;
    kit::issue(dir, &identity, end, &out, data_user.zip(data_keyring))?;
    say(format_args!("copy {} to the machine, and name it there with --cluster", out.display()))
}

async fn list(dir: &Path, Format { json }: Format) -> Result<()> {
    let issued = Authority::open(dir)?.issued()?;
    let status = Admin::open(dir)?.status().await;
    let status = status.inspect_err(|error| eprintln!("rankfs: revocations are unknown: {error}"));
    let revoked = status.ok().map(|status| status.revoked);
    if json {
        let ends = issued.iter().filter_map(|it| Some((it.identity.name.clone(), day_of(it.end?).into())));
        let ends: serde_json::Map<_, _> = ends.collect();
        let issued: Vec<_> = issued.iter().map(|it| &it.identity).collect();
        return say(format_args!(
            "{:#}",
            serde_json::json!({ "issued": issued, "ends": ends, "revoked": revoked })
        ));
    }
    let rows = issued.into_iter().map(|Issued { identity, end }| {
        let is_revoked = revoked.iter().flatten().any(|name| *name == identity.name);
        let flags = [
            (identity.read_only, "read-only"),
            (identity.root_squash, "root squash"),
            (is_revoked, "REVOKED"),
        ];
        let flags: Vec<_> = flags.into_iter().filter_map(|(set, word)| set.then_some(word)).collect();
        [
            identity.name,
            identity.role.name().into(),
            end.map_or("never".into(), day_of),
            identity.path.unwrap_or_default(),
            flags.join(", "),
        ]
    });
    say(table(["NAME", "ROLE", "ENDS", "PATH", "LIMITS"], rows))
}

fn day_of(seconds: u64) -> String {
    jiff::Timestamp::from_second(seconds as i64).unwrap_or(jiff::Timestamp::MAX).strftime("%F").to_string()
}

/// Removes a client's Ceph user, and says what is left to do. `role` is known only in the issuer's folder.
fn take_ceph_key(name: &str, role: Option<Role>, store: &StoreConfig) -> String {
    let (StoreConfig::Rados { user, .. }, Some(key)) =
        (store, CephKey::of(&Identity::unrestricted(Role::Client, name), store))
    else {
        return String::new();
    };
    let shared = format!(
        "the key of client.{}, which opens both pools and which every daemon has: change it in Ceph, and in each of their folders",
        user.as_deref().unwrap_or("admin")
    );
    if role.is_some_and(|role| role != Role::Client) {
        return format!(", but its folder has {shared}");
    }
    match key.remove() {
        Ok(()) => {
            ", and its Ceph user is removed; Ceph honours the tickets that it already has until they expire"
                .into()
        }
        Err(error) if role.is_some() => {
            format!(", but its Ceph key works until you remove or change that in Ceph ({error:#})")
        }
        Err(error) => format!(
            ", but if it is a client's, its Ceph key works until you remove that in Ceph ({error:#}); any other has {shared}"
        ),
    }
}

async fn revoke(dir: &Path, name: String) -> Result<()> {
    // Only the issuer's folder can catch a misspelt name, which would leave the real one working.
    rankfs_net::check_credential_name(&name)?;
    let role = match Authority::open(dir) {
        Ok(authority) => {
            let issued = authority.issued()?.into_iter().find(|it| it.identity.name == name);
            let unknown = || format!("no credential is called {name}: see `rankfs credential list`");
            Some(issued.with_context(unknown)?.identity.role)
        }
        Err(error) => {
            eprintln!(
                "rankfs: cannot tell whether a credential is called {name}, so check the spelling: {error}"
            );
            None
        }
    };
    Admin::open(dir)?.act(Action::Revoke { credential: name.clone() }).await?;
    let config = ClusterConfig::load(dir)?;
    say(format_args!("{name} is revoked{}", take_ceph_key(&name, role, &config.store)))?;
    let remembered = async {
        revocations::remember(&config.pools().with_reserve().open_data()?, [name].into_iter()).await
    };
    let remembered = tokio::time::timeout(DATA_POOL_PATIENCE, remembered).await;
    remembered.unwrap_or_else(|_| Err(anyhow::anyhow!("the data pool has not answered"))).map(drop).map_err(
        |error| {
            error.context(
                "but a restore after the loss of the metadata pool would undo that, so revoke it again later",
            )
        },
    )
}
