//! Finding out whether this kernel caches access lists on a mount that has not asked it to know of them.
//!
//! It is meant not to. But from Linux 6.2 until a late mend, which some stable kernels have, a check made it believe that an inode
//! has no list, and it then told `getxattr` so. No version number shows that, so a file system of one file is mounted nowhere,
//! and asked twice. See journal 457.

use std::{
    ffi::OsStr,
    io,
    os::{fd::AsRawFd, unix::ffi::OsStrExt},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

use rankfs_fuse::{Errno, Filesystem, INodeNo, ReplyXattr, Request};
use rankfs_proto::acl::ACCESS;
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::one_file_nowhere;

/// It counts the requests for its list.
struct WithoutList(Arc<AtomicU32>);

impl Filesystem for WithoutList {
    fn getxattr(&self, _: &Request, _: INodeNo, name: &OsStr, _: u32, reply: ReplyXattr) {
        self.0.fetch_add(u32::from(name.as_bytes() == ACCESS), Relaxed);
        reply.error(Errno::ENODATA);
    }
}

#[allow(unsafe_code, reason = "rustix has no safe form of unshare")]
pub fn kernel_always_asks_for_lists() -> io::Result<bool> {
    let (asked, (offer, offered), (finish, finished)) =
        (Arc::default(), mpsc::channel(), mpsc::channel::<()>());
    let filesystem = WithoutList(Arc::clone(&asked));
    let server = thread::Builder::new().name("list probe".to_owned()).spawn(move || {
        // If the process is killed, the connection must end with the threads that serve it, or the asker would wait for good.
        // SAFETY: this thread and those that it starts use only descriptors that it opens from here on, and give none away.
        unsafe { unshare_unsafe(UnshareFlags::FILES) }?;
        let (top, session) = one_file_nowhere(filesystem)?;
        let serving = thread::Builder::new().spawn(|| session.run())?;
        _ = offer.send(std::fs::canonicalize("/proc/thread-self")?.join(format!("fd/{}", top.as_raw_fd())));
        _ = finished.recv();
        drop(top);
        serving.join().expect("it only counts")
    })?;
    if let Ok(file) = offered.recv() {
        // All of these fail. The first has the kernel forget any list, which is where it went wrong.
        _ = std::fs::metadata(&file);
        (0..2).for_each(|_| _ = rustix::fs::getxattr(&file, ACCESS, &mut [0u8; 0]));
    }
    drop(finish);
    server.join().expect("it only waits")?;
    Ok(asked.load(Relaxed) == 2)
}
