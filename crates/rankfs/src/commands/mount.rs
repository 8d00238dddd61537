//! `rankfs mount`: a mount's process, and how it goes to the background.

use std::{
    env,
    ffi::OsString,
    fs,
    io::{self, BufRead, BufReader, Write},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, bail, ensure};
use rankfs_admin::{output::say, runtime::StopRequests, snapshots};
use rankfs_client::Client;
use rankfs_mount::{Mount, Mounted, Options, Predecessor, State, Succession};
use rankfs_net::Credential;
use tokio::runtime::Builder;

use super::daemon::DaemonArgs;
use super::replace;

/// What the background process tells the one that started it. Anything else is a warning before that, or an error.
const MOUNTED: &str = "mounted";
/// A caller may need a thread that waits in the kernel for its own file. They must not run out for the others.
const MAX_WAITING_THREADS: usize = 1 << 16;
/// Apart from 1, which is any failure, and 2, which is a mistake in the command line.
const STOPPED_STATUS: i32 = 3;
/// A mount's death ends every job on its node, so it comes last. It can still be chosen, should it take all memory itself.
const MOUNTS_OOM_SCORE: i32 = -999;
/// Never, not even with its whole control group.
const KEEPERS_OOM_SCORE: i32 = -1000;
const CREDENTIAL: &str = "credential=";

#[derive(clap::Args)]
pub struct Args {
    /// An existing directory
    path: PathBuf,
    /// Mount nothing, and ask the mount that is there whether it has stopped after a loss. If so, the exit status is 3.
    /// No rank is asked, so one that is only slow answers at once
    #[arg(long, conflicts_with_all = ["sealed", "snapshot", "foreground", "options"])]
    state: bool,
    /// Hand the mount that is there to this program, while its jobs go on. It keeps its options. If that fails, the old process serves on
    #[arg(long, conflicts_with_all = ["state", "sealed", "snapshot", "foreground", "options"])]
    replace: bool,
    /// With --replace: give up once calls have been held up for this long
    #[arg(long, value_name = "SECONDS", requires = "replace", default_value_t = replace::USUAL_PAUSE_SECONDS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=replace::LONGEST_PAUSE_SECONDS))]
    within: u64,
    /// Mount only this sealed tree, read-only
    #[arg(long, value_name = "TREE")]
    sealed: Option<String>,
    /// Mount the file system as it was in this snapshot, read-only
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    // Off by default, because mount(8) must return. It lets a supervisor watch the mount and keep its log, so turn
    // it on under one. It has no gain to measure, and no journal entry.
    /// Serve in this process, and log to standard error instead of logs/mount.log in the cluster's folder
    #[arg(long)]
    foreground: bool,
    /// As for mount(8): ro, noatime, nodiratime, noexec, nosymfollow, suid and sync. Also:
    ///   [no]allow_other          Let every user in. Root's mounts do by default
    ///   dev                      Allow devices
    ///   noacl                    Faster on some kernels, if nobody uses access control lists
    ///   hide_groups              Faster paths through root's directories, but statx with
    ///                            AT_STATX_DONT_SYNC can show a false group and mode for those
    ///   async                    Stay fast even where syncfs and umount would then save nothing,
    ///                            as in a container without loop devices
    ///   mmap                     Allow writable shared mappings on such a mount, though only
    ///                            msync and fsync save their stores there, and syncfs does not
    ///   root=DIRECTORY           Show only this directory
    ///   sealed                   That directory is a sealed tree
    ///   snapshot=NAME            Show this snapshot, read-only
    ///   nosnap                   Show no snapshots under .snap
    ///   nolend                   Let the kernel keep no directories
    ///   nofollow_callers         Never serve a program on its own core
    ///   root_cgroup              Leave the starter's cgroup, which serves programs faster
    ///   credential=NAME          Use this credential from the cluster's folder
    #[arg(short, value_name = "OPTION,...", value_delimiter = ',', verbatim_doc_comment)]
    options: Vec<String>,
    /// This is the background process
    #[arg(long, hide = true)]
    detached: bool,
    /// A mount has started this process to take its place. The next release must accept all that it is given with this
    #[arg(long, hide = true)]
    successor: bool,
    #[command(flatten)]
    helper: HelperFlags,
    #[command(flatten)]
    daemon: DaemonArgs,
}

/// What mount(8) may pass to a helper.
#[derive(clap::Args)]
struct HelperFlags {
    /// Check the options and the credential, and mount nothing
    #[arg(short, hide = true)]
    fake: bool,
    /// Ignore unknown options
    #[arg(short, hide = true)]
    sloppy: bool,
    /// Changes nothing: only the kernel keeps a table of mounts
    #[arg(short, hide = true)]
    no_mtab: bool,
    /// Say what was mounted
    #[arg(short, hide = true)]
    verbose: bool,
}

/// Turns `mount.rankfs CLUSTER PATH [-sfnv] [-o OPTIONS]`, as mount(8) runs it for a line of fstab,
/// into our own command line. Any other is left alone.
pub fn translate_helper_call(mut words: Vec<OsString>) -> Vec<OsString> {
    if let [program, cluster, ..] = &words[..]
        && Path::new(program).ends_with("mount.rankfs")
    {
        let ours = ["rankfs".into(), "--cluster".into(), cluster.clone(), "mount".into()];
        words.splice(..2, ours);
    }
    words
}

pub fn run(dir: &Path, mut args: Args) -> Result<()> {
    if args.state {
        return show_state(&args.path);
    } else if args.replace {
        return replace::run(&args.path, args.within);
    } else if args.successor {
        return serve(dir, &args.path, &args)
            .inspect_err(|error| Predecessor::tell_of_failure(format!("{error:#}")));
    }
    if args.options.iter().any(|option| option == "remount") {
        return if args.helper.fake { Ok(()) } else { super::remount::run(&args.path, &args.options) };
    }
    let dir = dir.canonicalize().with_context(|| format!("there is no cluster in {}", dir.display()))?;
    let path = std::path::absolute(&args.path)?;
    if args.detached {
        // Once mounted, nobody is listening.
        return serve(&dir, &path, &args).inspect_err(|error| _ = writeln!(io::stdout(), "{error:#}"));
    }
    let (client, _) = settings(&dir, &args)?;
    if let Some(tree) = &mut args.sealed {
        rankfs_admin::runtime::block_on(async {
            let path = super::typed_path::resolve_alone(&dir, &client.credential, tree.as_ref()).await;
            *tree = String::from_utf8(path.with_context(|| format!("cannot mount {tree}"))?)?;
            Ok(())
        })?;
    }
    if args.helper.fake {
        return Ok(());
    }
    // The kernel would stack the new mount on the old one, even on one whose process has died.
    ensure!(
        !rankfs_mount::is_mounted(&path),
        "rankfs is already mounted on {}: unmount it first",
        path.display()
    );
    if args.foreground {
        return serve(&dir, &path, &args);
    }
    start_in_background(&dir, &path, &args)?;
    if args.helper.verbose {
        say(format_args!("{} is mounted on {}", dir.display(), path.display()))?;
    }
    Ok(())
}

fn show_state(path: &Path) -> Result<()> {
    ensure!(rankfs_mount::is_mounted(path), "rankfs is not mounted on {}", path.display());
    let state =
        rankfs_mount::state(path).with_context(|| format!("cannot ask the mount on {}", path.display()))?;
    say(format_args!("{state}"))?;
    if let State::Stopped(_) = state {
        rankfs_admin::runtime::exit(STOPPED_STATUS);
    }
    Ok(())
}

/// For another process that is to serve the same mount, in this role.
fn arguments(dir: &Path, path: &Path, args: &Args, role: &str) -> Vec<OsString> {
    let mut words = vec![role.to_owned(), "-o".to_owned(), args.options.join(",")];
    words.extend(args.sealed.iter().map(|tree| format!("--sealed={tree}")));
    words.extend(args.snapshot.iter().map(|name| format!("--snapshot={name}")));
    words.extend(args.helper.sloppy.then(|| "-s".to_owned()));
    let first = ["--cluster".into(), dir.into(), "mount".into(), path.into()];
    first.into_iter().chain(words.into_iter().map(OsString::from)).collect()
}

fn start_in_background(dir: &Path, path: &Path, args: &Args) -> Result<()> {
    // A user may mount from a folder that only the administrator can write to.
    let log = fs::create_dir_all(dir.join("logs"))
        .and_then(|()| fs::File::options().create(true).append(true).open(dir.join("logs/mount.log")));
    let mut child = Command::new(env::current_exe()?)
        .args(arguments(dir, path, args, "--detached"))
        .current_dir("/")
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(log.map_or(Stdio::null(), Stdio::from))
        .spawn()?;
    let lines = BufReader::new(child.stdout.take().expect("it is piped")).lines().map_while(Result::ok);
    let mut complaint = Vec::new();
    for line in lines {
        if line == MOUNTED {
            complaint.iter().for_each(|line| eprintln!("rankfs: {line}"));
            return Ok(());
        }
        complaint.push(line);
    }
    let status = child.wait()?;
    bail!(if complaint.is_empty() { format!("the mount ended with {status}") } else { complaint.join("\n") })
}

fn settings(dir: &Path, args: &Args) -> Result<(rankfs_client::Options, Options)> {
    let mut client =
        rankfs_client::Options { dies_with_its_callers: true, reads_revocations: true, ..<_>::default() };
    let mut options = Options::new(dir.display().to_string());
    options.allow_other = rustix::process::geteuid().is_root();
    let (credentials, others): (Vec<_>, Vec<_>) =
        args.options.iter().partition(|option| option.starts_with(CREDENTIAL));
    if let Some(option) = credentials.last() {
        client.credential = option[CREDENTIAL.len()..].to_owned();
    }
    // A confined credential could not even list the file system's root.
    if let Some(path) = &Credential::load(dir, &client.credential)?.identity().path {
        options.root = path.clone();
    }
    for option in others {
        match options.set(option) {
            Err(complaint) if !args.helper.sloppy => bail!(complaint),
            _ => {}
        }
    }
    if let Some(tree) = &args.sealed {
        (options.root, options.sealed) = (tree.clone(), true);
    }
    options.snapshot = args.snapshot.clone().or(options.snapshot);
    Ok((client, options))
}

async fn connect(dir: &Path, mut settings: rankfs_client::Options, options: &Options) -> Result<Client> {
    if let Some(name) = &options.snapshot {
        let present = Client::connect(dir, settings.clone()).await?;
        let found = snapshots::find(&present, name).await;
        _ = present.close_within(super::session::CLOSE_PATIENCE).await;
        settings.snapshot = Some(found?.id);
    }
    Ok(Client::connect(dir, settings).await?)
}

async fn mount(
    dir: &Path,
    path: &Path,
    settings: rankfs_client::Options,
    options: &Options,
) -> Result<(Client, Mount)> {
    let client = connect(dir, settings, options).await?;
    let mount = Mount::new(client.clone(), path, options).await;
    if mount.is_err() {
        // A session that is left behind holds up every seal and every purge, until it is evicted.
        _ = client.close_within(super::session::CLOSE_PATIENCE).await;
    }
    Ok((client, mount?))
}

async fn take_over(
    dir: &Path,
    settings: rankfs_client::Options,
    predecessor: Predecessor,
    options: &Options,
) -> Result<(Client, Mount)> {
    let client =
        Client::connect(dir, rankfs_client::Options { snapshot: predecessor.snapshot(), ..settings }).await?;
    Ok((client.clone(), Mount::take_over(client, predecessor, options).await?))
}

fn serve(dir: &Path, path: &Path, args: &Args) -> Result<()> {
    let predecessor = args.successor.then(Predecessor::meet).transpose()?;
    let (client, mut options) = settings(dir, args)?;
    let mut arguments = arguments(dir, path, args, "--successor");
    arguments.extend(args.daemon.exit_with_stdin.then(|| "--exit-with-stdin".into()));
    let (is_supervised, flush_log) = (args.foreground, rankfs_admin::log::flush);
    options.succession = Some(Succession { arguments, is_supervised, build: &crate::BUILD, flush_log });
    ignore_needless_signals();
    avoid_the_oom_killer(MOUNTS_OOM_SCORE);
    args.daemon.prepare_process();
    crate::allocator::keep_buffers();
    let runtime =
        Builder::new_current_thread().max_blocking_threads(MAX_WAITING_THREADS).enable_all().build()?;
    let served = runtime.block_on(async {
        rankfs_net::spin_before_sleeping();
        let stop = StopRequests::new()?;
        let (client, mount) = match predecessor {
            Some(predecessor) => take_over(dir, client, predecessor, &options).await?,
            None => mount(dir, path, client, &options).await?,
        };
        tracing::info!("rankfs {} serves {}", *crate::BUILD, path.display());
        client.report_build(crate::BUILD.clone());
        tokio::spawn(unmount_when_asked(stop, mount.entry()));
        let is_detached = args.detached;
        let on_ready = move |fallback| {
            if !is_detached {
                return;
            }
            // Its own group keeps the terminal's signals from it. A session of its own would, on many systems, also be a
            // scheduling group of its own, and Linux would then not let a caller take the core from its poller at once.
            // Until it has mounted it must stay in its caller's, since an automounter holds up every other at the mount point.
            _ = rustix::process::setpgid(None, None);
            if let Some(effect) = fallback {
                _ = writeln!(
                    io::stdout(),
                    "mounted, but {effect}. See `async` and `mmap` in `rankfs mount --help`"
                );
            }
            _ = writeln!(io::stdout(), "{MOUNTED}");
        };
        Ok(mount.serve(on_ready).await?)
    });
    runtime.shutdown_background();
    served
}

pub fn keep() -> Result<()> {
    avoid_the_oom_killer(KEEPERS_OOM_SCORE);
    Ok(rankfs_mount::run_keeper()?)
}

/// A terminal sends SIGHUP when it closes, and log rotation often does. SIGXFSZ would end the mount for a limit on
/// the size of its log or its keeper's ledger, where an error is enough. The mount's children ignore both too.
#[expect(unsafe_code, reason = "a call of the C library")]
fn ignore_needless_signals() {
    for signal in [libc::SIGHUP, libc::SIGXFSZ] {
        // SAFETY: no handler is installed.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

/// It takes CAP_SYS_RESOURCE. A lower score that an administrator has given stays.
fn avoid_the_oom_killer(score: i32) {
    const OWN: &str = "/proc/self/oom_score_adj";
    let given = fs::read_to_string(OWN).ok().and_then(|given| given.trim().parse::<i32>().ok());
    if given.is_none_or(|given| given > score)
        && let Err(error) = fs::write(OWN, score.to_string())
    {
        tracing::info!("this process has no protection from the OOM killer: {error}");
    }
}

async fn unmount_when_asked(mut stop: StopRequests, mount: Mounted) {
    stop.next().await;
    tokio::task::spawn_blocking(move || {
        mount.unmount().inspect_err(|error| tracing::warn!("cannot unmount: {error}"))
    });
    tracing::warn!(
        "unmounting: this ends when the last file is closed and all changes are safe, or on a second signal"
    );
    stop.next().await;
    rankfs_admin::runtime::exit(1);
}
