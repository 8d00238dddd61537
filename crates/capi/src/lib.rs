//! The C interface. `include/rankfs.h` documents it, and what each pointer must be.

#![allow(unsafe_code)]

mod attributes;
mod client;
mod directories;
mod exit;
mod files;
mod interruptions;
mod names;
mod pointers;
mod threads;

/// A positive error number.
struct Failure(i32);

type Result<T> = std::result::Result<T, Failure>;

impl From<rankfs_proto::Errno> for Failure {
    fn from(errno: rankfs_proto::Errno) -> Failure {
        Failure(errno as i32)
    }
}

impl From<rankfs_client::Error> for Failure {
    fn from(error: rankfs_client::Error) -> Failure {
        error.errno().into()
    }
}

/// Runs a call, and returns its count or its negated error.
fn count(call: impl Future<Output = Result<u64>>) -> i64 {
    match interruptions::without_cancellation(|| threads::run(call)) {
        Ok(count) => count as i64,
        Err(Failure(errno)) => {
            exit::hold_if_exiting();
            -i64::from(errno)
        }
    }
}

/// Runs a call, and returns zero or its negated error.
fn status<T>(call: impl Future<Output = Result<T>>) -> i32 {
    count(async { call.await.map(|_| 0) }) as i32
}
