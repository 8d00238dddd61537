//! The old process's side.

use std::{
    convert::Infallible,
    io,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::net::UnixStream,
    },
    path::Path,
    process::{Child, Command},
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustix::fs::{major, minor};
use tokio::time::{sleep, timeout};

use super::{
    ClientsTerms, Estate, Greeting, Intake, OpenRequests, Parts, Replaced, Report, Succession, Wish,
    channel::Channel,
    requests::{Outcome, file_at},
    waiter,
};
use crate::{
    State,
    fuse::{attach::Tripwire, readers::spawn_blocking},
};

/// For a successor to connect, while this process still serves.
pub(super) const TIME_TO_START: Duration = Duration::from_secs(60);
/// For what has been buffered to be stored, before any call is held up.
const TIME_TO_COMMIT: Duration = Duration::from_secs(5);
const TIME_TO_ASK: Duration = Duration::from_secs(5);

impl Estate {
    /// It ends only with the process, once that has been replaced.
    pub async fn await_successor(&self, succession: Option<&Succession>) -> Infallible {
        let (Some(listener), Some(succession)) = (&self.listener, succession) else {
            return std::future::pending().await;
        };
        loop {
            match listener.accept().await {
                Ok(Some(asker)) => _ = self.hear(asker, succession).await,
                Ok(None) => {}
                // It may be short of descriptors.
                Err(_) => sleep(Duration::from_secs(1)).await,
            }
        }
    }

    async fn hear(&self, mut asker: Channel, succession: &Succession) -> io::Result<()> {
        asker.deadline = Some(Instant::now() + TIME_TO_ASK);
        let (wish, mut asker) =
            spawn_blocking(move || asker.receive::<Wish>().map(|it| (it, asker))).await??;
        let outcome: Outcome = self.hand_over(&wish, succession).await.map_err(|error| error.to_string());
        asker.deadline = Some(Instant::now() + TIME_TO_ASK);
        match &outcome {
            Ok(Some(Replaced { process, build, pause })) => {
                tracing::info!(
                    "rankfs {build} has taken over as process {process}, after a pause of {pause:.1?}"
                );
                _ = asker.send(&outcome);
                waiter::leave(&self.baton, succession)
            }
            Ok(None) => {}
            Err(why) => tracing::warn!("this process serves on, and has not been replaced: {why}"),
        }
        asker.send(&outcome)
    }

    /// Once it has succeeded, the caller must not yield.
    async fn hand_over(&self, wish: &Wish, succession: &Succession) -> io::Result<Option<Replaced>> {
        if wish.unless_running && file_at("/proc/self/exe".as_ref())? == wish.file {
            return Ok(None);
        }
        if let state @ State::Stopped(_) = self.shared.state() {
            return Err(io::Error::other(format!(
                "it has {state}. A new process would not mend that: end its jobs, unmount it and mount it again"
            )));
        }
        let (successor, mut channel) = self.start_successor(wish, succession).await?;
        let process = successor.id();
        let outcome = async {
            channel.deadline = Some(Instant::now() + TIME_TO_START);
            self.greet(&mut channel);
            let (report, channel) = spawn_blocking(move || (channel.receive(), channel)).await?;
            let Report::Ready { build } = heed(report, "has not started")? else { return Err(out_of_turn()) };
            let files = self.shared.files.clone();
            _ = timeout(TIME_TO_COMMIT, tokio::spawn(async move { files.settle().await })).await;
            let pause = self.pause_for(process, channel, wish.within).await?;
            Ok(Some(Replaced { process, build, pause }))
        };
        outcome.await.inspect_err(|_| drop(spawn_blocking(move || dismiss(successor))))
    }

    async fn start_successor(&self, wish: &Wish, succession: &Succession) -> io::Result<(Child, Channel)> {
        let (program, file) = (Path::new(&wish.program).to_owned(), wish.file);
        if self.entry.is_on(major(file.0), minor(file.0)) {
            return Err(io::Error::other(
                "the new program is on this very mount, which could then never read it",
            ));
        }
        let (ours, theirs) = UnixStream::pair()?;
        let mut command = Command::new(&program);
        command.args(&succession.arguments).stdout(OwnedFd::from(theirs));
        // Its path may lead through the mount.
        let start = move || match file_at(&program) {
            Ok(found) if found == file => command.spawn(),
            _ => Err(io::Error::other(format!(
                "{} is not the same file where the mount runs",
                program.display()
            ))),
        };
        let started = spawn_blocking(start).await?;
        let child =
            started.map_err(|error| io::Error::other(format!("cannot start the new process: {error}")))?;
        Ok((child, Channel::new(ours)))
    }

    fn greet(&self, channel: &mut Channel) {
        let Estate { shared, traits, entry, baton, tripwire, sign_of_life, listener } = self;
        let (connection, spill) = (shared.gate().connection(), shared.kernel.spill_file().0.as_ref());
        let mut files: Vec<(&str, BorrowedFd)> =
            vec![("connection", connection.as_fd()), ("baton", baton.as_fd())];
        files.extend(listener.as_ref().map(|it| ("listener", it.as_fd())));
        files.extend(spill.map(|(_, file)| ("spill", file.as_fd())));
        files.extend(sign_of_life.as_ref().map(|it| ("sign of life", it.locked.as_fd())));
        files.extend(tripwire.iter().flat_map(Tripwire::all_files));
        let greeting = Greeting {
            client: ClientsTerms::of(&shared.client),
            traits: *traits,
            entry: entry.clone(),
            agreed: connection.agreed(),
            tripwire: tripwire.as_ref().map(|it| it.intake().gate.connection().agreed()),
            helpers_secret: shared.kernel.helper.secret,
            spills_in: spill.map(|(dir, _)| dir.into()),
            sign_of_life: sign_of_life.as_ref().map(|it| it.path.clone().into()),
            files: files.iter().map(|(name, _)| (*name).to_owned()).collect(),
        };
        // One that has ended already is found out by its report.
        _ = channel
            .send(&greeting)
            .and_then(|()| channel.send_files(&Vec::from_iter(files.iter().map(|it| it.1))));
    }

    /// Returns how long calls were held up, if the successor has taken over.
    async fn pause_for(
        &self,
        successor: u32,
        mut channel: Channel,
        within: Duration,
    ) -> io::Result<Duration> {
        let began = Instant::now();
        channel.deadline = Some(began + within);
        let not_at_rest =
            |busy| io::Error::other(format!("it has not come to rest within {within:?}, as {busy}"));
        let offered = self.drain(began + within).await.map_err(not_at_rest).and_then(|()| {
            let (drained, mut parts) = (began.elapsed(), Parts::to_save(began + within));
            self.pass(&mut parts);
            parts.pass("open requests", || self.open_requests(), |()| ());
            self.baton.offer(successor);
            let (saved, sent) = (began.elapsed(), channel.send_parts(parts));
            tracing::debug!("at rest after {drained:.1?}, saved after {saved:.1?}, and has sent {sent:?} bytes after {:.1?}", began.elapsed());
            heed(sent.and_then(|_| channel.receive()), &format!("has not taken over within {within:?}"))
        });
        self.baton.withdraw_from(successor);
        if self.baton.holder() != std::process::id() {
            return Ok(began.elapsed());
        }
        self.serve_on();
        Err(offered.err().unwrap_or_else(out_of_turn))
    }

    fn open_requests(&self) -> OpenRequests {
        let aside = |it: &Intake| it.gate.requests_aside().into_iter().map(Bytes::from).collect();
        OpenRequests {
            own: self.shared.intake.get().map_or_else(Vec::new, aside),
            tripwires: self.tripwire.as_ref().map(Tripwire::intake).map_or_else(Vec::new, aside),
            canary: self.shared.canary.request(),
        }
    }
}

/// `is_late` says what the successor has failed to do, if its time is up.
fn heed(report: io::Result<Report>, is_late: &str) -> io::Result<Report> {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof, WouldBlock};
    let what = match report {
        Ok(Report::Failed(why)) => format!("has failed: {why}"),
        Err(error) if error.kind() == WouldBlock => is_late.to_owned(),
        Err(error) if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) => {
            "has ended. The mount's log may say why".to_owned()
        }
        report => return report,
    };
    Err(io::Error::other(format!("the new process {what}")))
}

fn out_of_turn() -> io::Error {
    io::Error::other("the new process has spoken out of turn")
}

fn dismiss(mut successor: Child) {
    _ = successor.kill().and_then(|()| successor.wait());
}
