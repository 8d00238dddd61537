//! CephFS through its own client library, which is loaded at run time so that the build needs no Ceph.
#![allow(unsafe_code)]

use std::{
    ffi::{CStr, CString, c_char, c_int, c_uint, c_void},
    io,
    os::unix::ffi::OsStrExt,
    path::Path,
    ptr,
    sync::{LazyLock, OnceLock},
};

use anyhow::{Context, Result, anyhow};

use super::{Call, Node, Reply};

type Mount = *mut c_void;
type Text = *const c_char;

/// `struct ceph_statx`, up to the last field that is read.
#[repr(C)]
#[derive(Default)]
struct Statx {
    mask: u32,
    block_size: u32,
    links: u32,
    uid: u32,
    gid: u32,
    mode: u16,
    ino: u64,
    size: u64,
    rest: [u64; 12],
}

/// What `stat` asks for, and what the other clients fetch.
const BASIC_STATS: c_uint = 0x7ff;

macro_rules! api {
    ($($name:ident($($argument:ty),*) -> $result:ty;)*) => {
        struct Api {
            $($name: unsafe extern "C" fn($($argument),*) -> $result,)*
        }

        impl Api {
            fn load() -> Result<Api, libloading::Error> {
                // SAFETY: the signatures are those of libcephfs.h, and the library is never unloaded.
                unsafe {
                    let library = Box::leak(Box::new(libloading::Library::new("libcephfs.so.2")?));
                    Ok(Api { $($name: *library.get(stringify!($name).as_bytes())?,)* })
                }
            }
        }
    };
}

api! {
    ceph_create(*mut Mount, Text) -> c_int;
    ceph_create_with_context(*mut Mount, *mut c_void) -> c_int;
    ceph_get_mount_context(Mount) -> *mut c_void;
    ceph_conf_read_file(Mount, Text) -> c_int;
    ceph_mount(Mount, Text) -> c_int;
    ceph_unmount(Mount) -> c_int;
    ceph_statx(Mount, Text, *mut Statx, c_uint, c_uint) -> c_int;
    ceph_open(Mount, Text, c_int, libc::mode_t) -> c_int;
    ceph_fsync(Mount, c_int, c_int) -> c_int;
    ceph_close(Mount, c_int) -> c_int;
    ceph_mkdir(Mount, Text, libc::mode_t) -> c_int;
    ceph_link(Mount, Text, Text) -> c_int;
    ceph_rename(Mount, Text, Text) -> c_int;
    ceph_unlink(Mount, Text) -> c_int;
    ceph_rmdir(Mount, Text) -> c_int;
    ceph_opendir(Mount, Text, *mut *mut c_void) -> c_int;
    ceph_readdir_r(Mount, *mut c_void, *mut libc::dirent) -> c_int;
    ceph_closedir(Mount, *mut c_void) -> c_int;
    ceph_setxattr(Mount, Text, Text, *const c_void, usize, c_int) -> c_int;
}

static API: LazyLock<Result<Api, libloading::Error>> = LazyLock::new(Api::load);

/// The process's first mount. The others share its configuration and its network threads, but each
/// has its own session, connections and cache.
static FIRST: OnceLock<CephMount> = OnceLock::new();

/// It is never freed, so its pointer stays valid even after an unmount.
#[derive(Clone)]
pub struct CephMount {
    api: &'static Api,
    mount: Mount,
}

// SAFETY: libcephfs locks a mount inside each call.
unsafe impl Send for CephMount {}
// SAFETY: as above.
unsafe impl Sync for CephMount {}

impl CephMount {
    pub fn new(conf: &Path) -> Result<CephMount> {
        let api = API.as_ref().map_err(|error| anyhow!("{error}: install libcephfs2"))?;
        let conf = CString::new(conf.as_os_str().as_bytes())?;
        let mut mount = ptr::null_mut();
        // SAFETY: each call gets a mount that an earlier one made, and strings that outlive it.
        unsafe {
            if let Some(first) = FIRST.get() {
                check((api.ceph_create_with_context)(&mut mount, (api.ceph_get_mount_context)(first.mount)))?;
            } else {
                check((api.ceph_create)(&mut mount, ptr::null()))?;
                check((api.ceph_conf_read_file)(mount, conf.as_ptr())).context("cannot read ceph.conf")?;
            }
            check((api.ceph_mount)(mount, c"/".as_ptr())).context("cannot mount CephFS")?;
        }
        let mounted = CephMount { api, mount };
        FIRST.get_or_init(|| {
            skip_destructors_at_exit();
            mounted.clone()
        });
        Ok(mounted)
    }

    pub fn unmount(&self) {
        // SAFETY: the mount is valid, and later calls fail with ENOTCONN.
        unsafe { (self.api.ceph_unmount)(self.mount) };
    }

    pub fn set_xattr(&self, path: &str, name: &CStr, value: &str) -> io::Result<()> {
        let (path, bytes) = (CString::new(path)?, value.as_ptr().cast());
        // SAFETY: the strings outlive the call, and the length is the value's.
        check(unsafe {
            (self.api.ceph_setxattr)(self.mount, path.as_ptr(), name.as_ptr(), bytes, value.len(), 0)
        })?;
        Ok(())
    }

    pub fn call(&self, call: Call) -> io::Result<Reply> {
        let CephMount { api, mount } = *self;
        let text = CString::new;
        // SAFETY: the mount is valid, and each temporary string lives to the end of its call.
        let status = unsafe {
            match call {
                Call::Stat(path) => return self.stat(&text(path)?),
                Call::List(path) => return self.list(&text(path)?),
                Call::Create { path, mode } => {
                    let flags = libc::O_WRONLY | libc::O_CREAT | libc::O_EXCL;
                    let file = check((api.ceph_open)(mount, text(path)?.as_ptr(), flags, mode))?;
                    (api.ceph_close)(mount, file)
                }
                Call::Mkdir(path) => (api.ceph_mkdir)(mount, text(path)?.as_ptr(), 0o755),
                Call::Link { from, to } => (api.ceph_link)(mount, text(from)?.as_ptr(), text(to)?.as_ptr()),
                Call::Rename { from, to } => {
                    (api.ceph_rename)(mount, text(from)?.as_ptr(), text(to)?.as_ptr())
                }
                Call::Unlink(path) => (api.ceph_unlink)(mount, text(path)?.as_ptr()),
                Call::Rmdir(path) => (api.ceph_rmdir)(mount, text(path)?.as_ptr()),
                Call::Seal(_) | Call::RemoveSealed(_) => return Err(super::only_the_library_seals()),
                Call::Write { .. } | Call::Read(_) => {
                    return Err(io::Error::other("CephFS's file contents are measured through ceph-fuse"));
                }
                Call::Sync(path) => {
                    let dir = check((api.ceph_open)(mount, text(path)?.as_ptr(), libc::O_RDONLY, 0))?;
                    let synced = (api.ceph_fsync)(mount, dir, 0);
                    synced.min((api.ceph_close)(mount, dir))
                }
            }
        };
        check(status).map(|_| Reply::Done)
    }

    fn stat(&self, path: &CStr) -> io::Result<Reply> {
        let mut statx = Statx::default();
        // SAFETY: `Statx` has the size and layout of the C structure.
        check(unsafe { (self.api.ceph_statx)(self.mount, path.as_ptr(), &mut statx, BASIC_STATS, 0) })?;
        Ok(Reply::Node(Node { mode: u32::from(statx.mode) & 0o7777, links: statx.links, size: statx.size }))
    }

    fn list(&self, path: &CStr) -> io::Result<Reply> {
        let CephMount { api, mount } = *self;
        let (mut dir, mut names) = (ptr::null_mut(), Vec::new());
        // SAFETY: `dir` is used only between its opening and its closing; all zeros is a valid entry,
        // and the library ends each name with a zero.
        let status = unsafe {
            check((api.ceph_opendir)(mount, path.as_ptr(), &mut dir))?;
            let mut entry: libc::dirent = std::mem::zeroed();
            let status = loop {
                match (api.ceph_readdir_r)(mount, dir, &mut entry) {
                    1 => names.push(CStr::from_ptr(entry.d_name.as_ptr()).to_string_lossy().into_owned()),
                    end => break end,
                }
            };
            status.min((api.ceph_closedir)(mount, dir))
        };
        names.retain(|name| name != "." && name != "..");
        check(status).map(|_| Reply::Names(names))
    }
}

/// The library's threads are still running then, and abort if its static objects go from under them.
fn skip_destructors_at_exit() {
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn leave(status: c_int, _: *mut c_void) {
        // SAFETY: Rust has flushed its own output by now.
        unsafe { libc::_exit(status) }
    }
    // SAFETY: the handler is a plain function. Being the latest, it runs first.
    unsafe { on_exit(leave, ptr::null_mut()) };
}

fn check(status: c_int) -> io::Result<c_int> {
    if status < 0 { Err(io::Error::from_raw_os_error(-status)) } else { Ok(status) }
}
