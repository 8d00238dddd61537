//! Whether this process can see and trace others, without which a mount of the live tree gives wrong answers.
//!
//! Every process may look at itself, whatever Yama or another security module forbids. So the proof is made on a child.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    sync::LazyLock,
    time::{Duration, Instant},
};

use rustix::{
    process::{Pid, Signal, WaitOptions, kill_process, waitpid},
    thread::{CapabilitySet, capabilities},
};

use super::{SystemCall, path};

/// For the child to get a core.
const PATIENCE: Duration = Duration::from_secs(60);
/// The inode number of the machine's own PID namespace.
const PROC_PID_INIT_INO: u64 = 0xEFFF_FFFC;

/// What this process lacks.
#[derive(Debug, thiserror::Error)]
pub enum Blindness {
    #[error("it lacks {}. Mount as root", .0.join(" and "))]
    Capabilities(Vec<&'static str>),
    #[error("it may not read /proc/PID/{0} of its own child: {1}. {hint}", hint = hint())]
    Refused(&'static str, io::Error),
    #[error("/proc/PID/stack names no function, as on a kernel without CONFIG_KALLSYMS")]
    NoNames,
    #[error("it could not look at a child process: {0}")]
    NoChild(#[from] io::Error),
}

fn hint() -> &'static str {
    match fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope") {
        Ok(scope) if scope.trim() == "3" => "kernel.yama.ptrace_scope is 3, and must be 2 or less",
        _ => "It must be in the machine's own user namespace, and no security module may forbid ptrace",
    }
}

static PROOF: LazyLock<Result<(), Blindness>> =
    LazyLock::new(|| check_capabilities().and_then(|()| look_at_a_child()));

/// The first call forks, so make it before the mount's device is open.
pub fn prove_sight() -> Result<(), &'static Blindness> {
    PROOF.as_ref().copied()
}

/// False only on a mount of a snapshot or a sealed tree.
pub fn can_trace() -> bool {
    PROOF.is_ok()
}

/// Then the kernel gives all callers from outside it the number [`UNSEEN`](super::UNSEEN).
pub fn has_a_private_pid_namespace() -> bool {
    fs::metadata("/proc/self/ns/pid").is_ok_and(|namespace| namespace.ino() != PROC_PID_INIT_INO)
}

/// A child cannot show these, since it is the same user's.
fn check_capabilities() -> Result<(), Blindness> {
    let held = capabilities(None).map_err(io::Error::from)?.effective;
    let needed = [
        ("CAP_SYS_ADMIN", CapabilitySet::SYS_ADMIN),
        ("CAP_SYS_PTRACE", CapabilitySet::SYS_PTRACE),
        ("CAP_DAC_OVERRIDE", CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH),
    ];
    let lacking: Vec<_> = needed.iter().filter(|(_, any)| !held.intersects(*any)).map(|it| it.0).collect();
    if lacking.is_empty() { Ok(()) } else { Err(Blindness::Capabilities(lacking)) }
}

fn look_at_a_child() -> Result<(), Blindness> {
    let (child, began) = (Reader::start()?, Instant::now());
    let path = |file| path(child.pid.as_raw_pid().cast_unsigned(), file);
    let read = |file| fs::read_to_string(path(file)).map_err(|error| Blindness::Refused(file, error));
    // Whenever it sleeps in that call, its stack has a function whose name says so.
    let buffer = loop {
        match SystemCall::parse(&read("syscall")?) {
            Ok(SystemCall { number: libc::SYS_read, arguments: [_, buffer, ..] })
                if read("stack")?.contains("read") =>
            {
                break buffer;
            }
            _ if began.elapsed() > PATIENCE => return Err(Blindness::NoNames),
            _ => std::thread::sleep(Duration::from_micros(200)),
        }
    };
    let memory = File::open(path("mem")).and_then(|memory| memory.read_exact_at(&mut [0], buffer));
    memory.map_err(|error| Blindness::Refused("mem", error))
}

/// A child that waits in `read`, until this is dropped or its parent dies.
struct Reader {
    pid: Pid,
    _pipe: io::PipeWriter,
}

impl Reader {
    #[allow(unsafe_code, reason = "a child that runs no program")]
    fn start() -> io::Result<Reader> {
        let (reader, writer) = io::pipe()?;
        // SAFETY: the child makes only calls that are safe after a fork, on its own descriptors and stack.
        let pid = unsafe {
            let pid = libc::fork();
            if pid == 0 {
                libc::close(writer.as_raw_fd());
                while libc::read(reader.as_raw_fd(), [0_u8].as_mut_ptr().cast(), 1) != 0 {}
                libc::_exit(0);
            }
            pid
        };
        Ok(Reader { pid: Pid::from_raw(pid.max(0)).ok_or_else(io::Error::last_os_error)?, _pipe: writer })
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        _ = kill_process(self.pid, Signal::KILL);
        _ = rustix::io::retry_on_intr(|| waitpid(Some(self.pid), WaitOptions::empty()));
    }
}
