//! The one way to read a backup's files.
//!
//! A medium may answer that a file is not there, or is damaged. Any other failure says nothing about the file, so it stops
//! the command: from then on the medium does nothing, and neither do the pools under that command's [`Turn`].

use std::{
    io::{self, ErrorKind},
    ops::Range,
    path::Path,
    sync::{Arc, OnceLock},
};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use rankfs_store::{SharedStore, StoreError, Turn};

use super::{Medium, as_store};

/// The medium has answered that it does not have a file whole.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Lack {
    #[error("{0} is missing")]
    Missing(String),
    #[error("{0} is damaged")]
    Damaged(String),
}

pub type Answer<T> = Result<T, Lack>;

#[derive(Clone)]
pub struct Answers {
    medium: Arc<dyn Medium>,
    /// Of a command that may give up files which the medium lacks. Any other only names such a file, or copies it anew, so
    /// there a disk's EIO counts as damage, though it may pass.
    turn: Option<Turn>,
    unanswered: Arc<OnceLock<String>>,
}

impl Answers {
    pub fn new(medium: Arc<dyn Medium>) -> Answers {
        Answers { medium, turn: None, unanswered: Arc::default() }
    }

    pub fn for_giving_up(self, turn: Turn) -> Answers {
        Answers { turn: Some(turn), ..self }
    }

    pub fn path(&self) -> &Path {
        self.medium.path()
    }

    pub fn shown(&self, name: &str) -> String {
        self.path().join(name).display().to_string()
    }

    /// For all but reading. It fails if any read has had no answer.
    pub fn medium(&self) -> Result<&dyn Medium> {
        self.unanswered.get().map_or(Ok(&*self.medium), |why| Err(anyhow!("{why}")))
    }

    pub fn read(&self, name: &str, range: Range<u64>) -> Result<Answer<Bytes>> {
        let read = self.medium()?.read(name, range);
        let is_a_disks = |error: &io::Error| error.raw_os_error() == Some(libc::EIO);
        match read {
            Ok(bytes) => Ok(Ok(bytes)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Err(Lack::Missing(self.shown(name)))),
            Err(error) if error.kind() == ErrorKind::InvalidData => Ok(Err(Lack::Damaged(self.shown(name)))),
            Err(error) if is_a_disks(&error) => match self.turn {
                None => Ok(Err(Lack::Damaged(self.shown(name)))),
                Some(_) => {
                    Err(self.stop(name, format!("{error}. If that lasts, move the file out of the folder")))
                }
            },
            Err(error) => Err(self.stop(name, error)),
        }
    }

    /// None if there is no such file.
    pub fn length(&self, name: &str) -> Result<Option<u64>> {
        self.medium()?.length(name).map_err(|error| self.stop(name, error))
    }

    pub fn names(&self) -> Result<Vec<String>> {
        self.medium()?.names().map_err(|error| self.stop("", error))
    }

    /// So that the code which reads tables, packs and blocks from a pool can read their copies.
    pub fn as_store(&self, file_of: impl Fn(&str) -> Option<String> + Send + Sync + 'static) -> SharedStore {
        let this = self.clone();
        as_store(move |object, range| match this.read(&file_of(object).ok_or(StoreError::Missing)?, range) {
            Ok(Ok(bytes)) => Ok(bytes),
            Ok(Err(Lack::Missing(_))) => Err(StoreError::Missing),
            Ok(Err(damage @ Lack::Damaged(_))) => Err(StoreError::Damaged(damage.to_string())),
            Err(error) => Err(StoreError::Foreign(error.to_string())),
        })
    }

    fn stop(&self, name: &str, error: impl std::fmt::Display) -> anyhow::Error {
        let why = self.unanswered.get_or_init(|| format!("cannot read {}: {error}", self.shown(name)));
        if let Some(turn) = &self.turn {
            turn.stop(why.clone());
        }
        anyhow!("{why}")
    }
}
