//! `rankfs find`: lists a tree's files by their attributes, or removes them.

use std::{
    fmt,
    io::{self, Write},
    path::{Path, PathBuf},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use rankfs_admin::{
    output::{OutputClosed, print_bytes},
    runtime::StopRequests,
    scan::{
        find::{Filter, Search, find},
        removal::{Removal, remove},
    },
};
use rankfs_client::Client;
use rankfs_proto::{Kind, expiry::Fate};

use super::{Format, session, typed_path, values};

#[derive(clap::Args)]
#[command(
    after_help = format!("It finds all but directories, in no order. A file must pass every test that is given.\n\
    In a path, a backslash is doubled, and a control character or invalid UTF-8 is shown as \\xNN, except with --print0.\n\n\
    --delete prints what it has removed. It spares a file that is open, or that has been used, changed, replaced or\n\
    moved since the scan, and says so on standard error. It leaves directories.\n\n{}", typed_path::HELP)
)]
pub struct Args {
    /// A directory
    path: PathBuf,
    /// Neither read, written nor brought here for this long, such as 30d. A file's time of access may lag by a day
    #[arg(long, value_name = "AGE", value_parser = values::age)]
    unused_for: Option<Duration>,
    /// With a time of modification this old. `cp -p` and `mv` bring that along, so a purge should go by --unused-for
    #[arg(long, value_name = "AGE", value_parser = values::age)]
    older_than: Option<Duration>,
    /// Not made, written, linked, moved or given new attributes for this long, which nobody can backdate [default: the age of --unused-for]
    #[arg(long, value_name = "AGE", value_parser = values::age)]
    unchanged_for: Option<Duration>,
    /// Longer than this, such as 100M
    #[arg(long, value_name = "SIZE", value_parser = |it: &str| values::size(it.strip_prefix('+').unwrap_or(it)))]
    larger_than: Option<u64>,
    /// Shorter than this
    #[arg(long, value_name = "SIZE", value_parser = values::size)]
    smaller_than: Option<u64>,
    /// Owned by this user, by name or number
    #[arg(long, value_parser = values::user)]
    user: Option<u32>,
    /// Owned by this group
    #[arg(long, value_parser = values::group)]
    group: Option<u32>,
    /// Only regular files, or only symbolic links
    #[arg(long = "type", value_name = "TYPE")]
    kind: Option<Type>,
    /// Remove what is found. It needs at least one test
    #[arg(long)]
    delete: bool,
    /// Only print what --delete would try to remove
    #[arg(long)]
    dry_run: bool,
    /// How many names each rank removes in a second
    #[arg(long, value_name = "N", default_value_t = 25_000, requires = "delete", value_parser = values::rate)]
    rate: u32,
    /// Print each path as it is, and end it with a zero byte, for `xargs -0`
    #[arg(short = '0', long, conflicts_with = "json")]
    print0: bool,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Type {
    #[value(alias = "f")]
    File,
    #[value(alias = "l")]
    Symlink,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let filter = Filter {
        unused_for: args.unused_for,
        unmodified_for: args.older_than,
        // A copy brings its other times along, and they say nothing of its use here.
        unchanged_for: args.unchanged_for.or(args.unused_for),
        larger_than: args.larger_than,
        smaller_than: args.smaller_than,
        uid: args.user,
        gid: args.group,
        kind: args.kind.map(|kind| if let Type::File = kind { Kind::File } else { Kind::Symlink }),
    };
    ensure!(
        !args.delete || filter != Filter::default(),
        "--delete needs a test, such as --unused-for 30d, or it would remove every file"
    );
    let printer = Arc::new(Printer { json: args.format.json, print0: args.print0, tally: Mutex::default() });
    let removes = args.delete && !args.dry_run;
    let work = async |paths: &rankfs_client::Paths| {
        let top = typed_path::top_of_scan(paths, &args.path).await?;
        let search = Search::begin(paths.client(), top, filter).await?;
        printer.begin()?;
        let outcome = if removes {
            remove_until_stopped(paths.client(), search, args.rate, printer.clone()).await
        } else {
            let printer = printer.clone();
            find(paths.client(), search, move |paths| printer.print(&paths)).await
        };
        outcome.and(printer.end(removes))
    };
    if removes { session::as_admin_to_the_end(dir, work).await } else { session::as_admin(dir, work).await }
}

/// At a signal, the batches that are under way are withdrawn, so that all that was removed has been printed.
async fn remove_until_stopped(
    client: &Client,
    search: Search,
    per_second: u32,
    printer: Arc<Printer>,
) -> Result<()> {
    let (mut stops, is_stopped) = (StopRequests::new()?.or_hang_up()?, Arc::new(AtomicBool::new(false)));
    let removal = Removal { search, per_second, is_stopped: is_stopped.clone() };
    let mut removing = pin!(remove(client, removal, move |fates| printer.print_fates(fates)));
    tokio::select! {
        outcome = &mut removing => return outcome,
        () = stops.next() => is_stopped.store(true, Relaxed),
    }
    tokio::select! {
        outcome = removing => outcome.and(Err(anyhow!("interrupted"))),
        () = stops.next() => Err(anyhow!("interrupted; some names may yet be removed that have not been printed")),
    }
}

/// After a hang-up the terminal takes nothing, and the list, which may go to a file, must still be completed.
fn remark(text: fmt::Arguments) {
    _ = writeln!(io::stderr().lock(), "rankfs: {text}");
}

/// There may be more paths than memory holds, so even the JSON object is printed in parts.
struct Printer {
    json: bool,
    print0: bool,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    printed: usize,
    spared: usize,
    failed: usize,
}

impl Printer {
    fn begin(&self) -> Result<()> {
        print_bytes(if self.json { br#"{"paths":["# } else { b"" })
    }

    fn print(&self, paths: &[Vec<u8>]) -> Result<()> {
        let mut text = Vec::new();
        for path in paths {
            if self.json {
                text.push(b',');
                serde_json::to_writer(&mut text, &values::printable(path))?;
            } else if self.print0 {
                text.extend_from_slice(path);
                text.push(0);
            } else {
                text.extend_from_slice(values::printable(path).as_bytes());
                text.push(b'\n');
            }
        }
        let mut tally = self.tally.lock();
        let is_first_of_list = self.json && tally.printed == 0 && !paths.is_empty();
        tally.printed += paths.len();
        print_bytes(&text[usize::from(is_first_of_list)..])
    }

    fn print_fates(&self, fates: Vec<(Vec<u8>, Fate)>) -> Result<()> {
        let mut removed = Vec::new();
        for (path, fate) in fates {
            let why = match fate {
                Fate::Removed => {
                    removed.push(path);
                    continue;
                }
                Fate::Untried => continue,
                Fate::Gone => "somebody else has removed it since the scan",
                Fate::Unproven => "it may have been used in a way that its times do not show",
                Fate::InUse | Fate::Idle => "it is in use",
                Fate::Changed => "it has been used, changed or replaced since the scan",
                Fate::Special => "a FIFO, socket or device may be in use unseen",
                Fate::Moved => "it has moved since the scan",
                Fate::Refused(rankfs_proto::Errno::NotPermitted) => "it is sealed",
                Fate::Refused(errno) => {
                    self.tally.lock().failed += 1;
                    remark(format_args!("cannot remove {}: {errno}", values::printable(&path)));
                    continue;
                }
            };
            self.tally.lock().spared += 1;
            remark(format_args!("spared {}: {why}", values::printable(&path)));
        }
        // Other commands end quietly when their reader does. This one would then seem to have finished.
        self.print(&removed).map_err(|error| match error.is::<OutputClosed>() {
            true => anyhow!("stopped, because {error}"),
            false => error,
        })
    }

    fn end(&self, removes: bool) -> Result<()> {
        let Tally { printed, spared, failed } = *self.tally.lock();
        let (found, removed) = (printed + spared + failed, if removes { printed } else { 0 });
        if self.json {
            let end =
                format!(r#"],"found":{found},"removed":{removed},"spared":{spared},"failed":{failed}}}"#);
            print_bytes((end + "\n").as_bytes())?;
        } else if removes {
            remark(format_args!("{removed} removed, {spared} spared"));
        }
        ensure!(failed == 0, "{failed} could not be removed");
        Ok(())
    }
}
