//! A connection to a Ceph cluster, and its blocking calls.

use std::{
    ffi::{CStr, CString, c_char},
    io,
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    ptr::{null, null_mut},
    thread,
    time::Duration,
};

use serde_json::Value;

use super::{
    dumps, exit,
    ffi::{self, Api, Handle, check},
};
use crate::SetupError;

const LOOK_UP_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// These override the configuration file.
const SETTINGS: &[(&CStr, &CStr)] = &[
    // Seconds that connecting, or a command to the monitors, may take.
    (c"client_mount_timeout", c"10"),
    (c"rados_mon_op_timeout", c"30"),
    // Reads and writes wait through a paused store.
    (c"rados_osd_op_timeout", c"0"),
    // A client whose OSD is silent hears of the new one only by asking for the map, by default after 10 s.
    (c"objecter_timeout", c"0.5"),
    (c"objecter_tick_interval", c"0.25"),
    // It asks one monitor, which may have died with that OSD. By default it turns to another after 30 s.
    (c"mon_client_ping_interval", c"1.2"),
    // librados first looks 3 s after a login (`mon_client_hunt_interval`). With less than that it would log in for ever.
    (c"mon_client_ping_timeout", c"3.5"),
    // It wakes for the shorter of the two intervals, and would otherwise ping only at every second waking.
    (c"mon_client_log_interval", c"10"),
    // Come back soon after a monitor does.
    (c"ms_max_backoff", c"1"),
    (c"mon_client_hunt_interval_max_multiple", c"1"),
    // At its own limits librados blocks the calling thread. `Pool` has a limit that does not.
    (c"objecter_inflight_ops", c"0"),
    (c"objecter_inflight_op_bytes", c"0"),
];

/// How librados talks to OSDs, and to monitors. Ceph's default for the first prefers `crc`, which is in the clear.
const CONNECTION_MODES: [&CStr; 2] = [c"ms_client_mode", c"ms_mon_client_mode"];

/// How to reach a cluster, and as whom.
#[derive(Debug, Clone, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Login {
    pub ceph_conf: PathBuf,
    /// The cephx user, without `client.`. By default, `admin`.
    pub user: Option<String>,
    /// By default, the one that `ceph_conf` names.
    pub keyring: Option<PathBuf>,
}

pub struct Cluster {
    pub(super) api: &'static Api,
    pub(super) handle: Handle,
}

// SAFETY: a connected handle may be used from many threads at once.
unsafe impl Send for Cluster {}
unsafe impl Sync for Cluster {}

impl Cluster {
    pub fn connect(login: &Login) -> Result<Self, SetupError> {
        let (conf, user) = (login.ceph_conf.display(), login.user.as_deref().unwrap_or("admin"));
        let api = ffi::api()?;
        exit::guard_attempt();
        let cluster = Self::configure(api, login).map_err(|error| {
            SetupError::Wrong(format!("cannot use {conf} as Ceph's configuration: {error}"))
        })?;
        exit::guard_attempt();
        // SAFETY: the handle is live.
        check(unsafe { (cluster.api.connect)(cluster.handle) }).map_err(|error| {
            let failure = format!("cannot connect to the Ceph cluster of {conf} as client.{user}: {error}");
            match error.kind() {
                io::ErrorKind::TimedOut => SetupError::Silent(format!(
                    "{failure}; check that its monitors are running and can be reached"
                )),
                kind if cluster.may_lack_an_address(kind) => {
                    // It fails at once, and those who wait for the store try again at once.
                    thread::sleep(LOOK_UP_AGAIN_AFTER);
                    SetupError::Silent(format!(
                        "{failure}; check mon_host, and that its monitors' names can be looked up"
                    ))
                }
                _ => SetupError::Wrong(format!(
                    "{failure}; check mon_host, that the keyring is readable and has this user's key, and that this \
                     machine's librados knows that kind of key: one older than Ceph's `aes256k` cannot use those"
                )),
            }
        })?;
        Ok(cluster)
    }

    /// Whether this error from connecting may only mean that no name server answers. librados reports a host that it
    /// cannot look up as an invalid argument. With no `mon_host` it asks for a service record, and finds nothing.
    fn may_lack_an_address(&self, kind: io::ErrorKind) -> bool {
        self.setting(c"mon_host").is_some_and(|hosts| match kind {
            io::ErrorKind::InvalidInput => !hosts.is_empty(),
            io::ErrorKind::NotFound => hosts.is_empty(),
            _ => false,
        })
    }

    fn setting(&self, name: &CStr) -> Option<String> {
        let mut value = [0u8; 4096];
        // SAFETY: the handle is live, and librados writes no more than the buffer's length.
        let code = unsafe {
            (self.api.conf_get)(self.handle, name.as_ptr(), value.as_mut_ptr().cast(), value.len())
        };
        let value = CStr::from_bytes_until_nul(&value).ok().filter(|_| code == 0)?;
        Some(value.to_string_lossy().into_owned())
    }

    /// Journals have names, small files and the keys of blocks. So wherever the configuration allows encryption, it is
    /// required. A site does without by allowing only `crc`. Without cephx there is no key to encrypt with.
    fn encryption(&self) -> impl Iterator<Item = (&CStr, &CStr)> {
        let allows = |name, word| self.setting(name).is_some_and(|words| words.contains(word));
        let has_keys = allows(c"auth_client_required", "cephx");
        let modes = CONNECTION_MODES.into_iter().filter(move |mode| has_keys && allows(mode, "secure"));
        modes.map(|mode| (mode, c"secure"))
    }

    fn configure(api: &'static Api, login: &Login) -> io::Result<Self> {
        let path = |path: &PathBuf| CString::new(path.as_os_str().as_bytes());
        let user = CString::new(login.user.as_deref().unwrap_or("admin"))?;
        let (conf, keyring) = (path(&login.ceph_conf)?, login.keyring.as_ref().map(path).transpose()?);
        let keyring = keyring.as_deref().map(|keyring| (c"keyring", keyring));
        let mut handle = null_mut();
        // SAFETY: the strings outlive the calls, and the handle is used only once it has been made.
        unsafe {
            check((api.create)(&mut handle, user.as_ptr()))?;
            let cluster = Self { api, handle };
            check((api.conf_read_file)(handle, conf.as_ptr()))?;
            for (name, value) in SETTINGS.iter().copied().chain(cluster.encryption()).chain(keyring) {
                check((api.conf_set)(handle, name.as_ptr(), value.as_ptr()))?;
            }
            Ok(cluster)
        }
    }

    /// Runs what the `ceph` program would send, such as `{"prefix": "df"}`, and returns its output.
    ///
    /// Ceph's monitors pass on those that are for its manager. `rados_mgr_command` must not be used: when it times out
    /// it leaves pointers into the caller's stack behind, and a late reply is written through them.
    pub fn command(&self, command: &Value) -> io::Result<String> {
        let (_staying, text) = (exit::stay()?, CString::new(command.to_string())?);
        let (mut output, mut output_length, mut status, mut status_length) = (null_mut(), 0, null_mut(), 0);
        // SAFETY: librados fills in two buffers and their lengths, and we free each once.
        let (code, output, status) = unsafe {
            let code = (self.api.mon_command)(
                self.handle,
                &text.as_ptr(),
                1,
                null(),
                0,
                &mut output,
                &mut output_length,
                &mut status,
                &mut status_length,
            );
            (code, self.take_text(output, output_length), self.take_text(status, status_length))
        };
        check(code)
            .map_err(|error| io::Error::new(error.kind(), format!("{command}: {status} ({error})")))?;
        Ok(output)
    }

    /// The same, for a command that can answer in JSON.
    pub fn query(&self, mut command: Value) -> io::Result<Value> {
        command["format"] = "json".into();
        Ok(dumps::parse(&self.command(&command)?)?)
    }

    /// `buffer` must be null, or `length` bytes from librados that nobody else frees.
    unsafe fn take_text(&self, buffer: *mut c_char, length: usize) -> String {
        if buffer.is_null() {
            return String::new();
        }
        // SAFETY: as required of the caller.
        unsafe {
            let text =
                String::from_utf8_lossy(std::slice::from_raw_parts(buffer.cast(), length)).into_owned();
            (self.api.buffer_free)(buffer);
            text
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Ok(_staying) = exit::stay() {
            exit::forget(self);
            // SAFETY: the handle is live, and no call is using it. What librados still has in flight writes only
            // to memory that `Pool` keeps until this has returned.
            unsafe { (self.api.shutdown)(self.handle) }
        }
    }
}
