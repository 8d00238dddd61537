//! A wall clock for each process, through libfaketime. Monotonic clocks, and the machine's, are left alone.

use std::{
    env::consts::ARCH,
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;

pub struct Clocks {
    library: String,
    folder: PathBuf,
}

impl Clocks {
    /// None if libfaketime is not installed.
    pub fn new(folder: PathBuf, hosts: &[String]) -> Result<Option<Clocks>> {
        let library = format!("/usr/lib/{ARCH}-linux-gnu/faketime/libfaketimeMT.so.1");
        if !Path::new(&library).exists() {
            return Ok(None);
        }
        fs::create_dir_all(&folder)?;
        let clocks = Clocks { library, folder };
        hosts.iter().try_for_each(|name| clocks.set(name, 0))?;
        Ok(Some(clocks))
    }

    pub fn prefix(&self, name: &str) -> Vec<String> {
        vec![
            "env".into(),
            format!("LD_PRELOAD={}", self.library),
            format!("FAKETIME_TIMESTAMP_FILE={}", self.folder.join(name).display()),
            "FAKETIME_CACHE_DURATION=1".into(),
            "FAKETIME_DONT_FAKE_MONOTONIC=1".into(),
            "FAKETIME_FORCE_MONOTONIC_FIX=0".into(),
            "NO_FAKE_STAT=1".into(),
        ]
    }

    /// The process notices within two seconds.
    pub fn set(&self, name: &str, seconds_ahead: i64) -> Result<()> {
        let draft = self.folder.join(name).with_extension("new");
        fs::write(&draft, format!("{seconds_ahead:+}\n"))?;
        Ok(fs::rename(draft, self.folder.join(name))?)
    }
}
