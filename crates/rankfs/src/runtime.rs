//! Running a command's future to its end.

use anyhow::Result;

/// Runs a command that needs only one thread. It does not wait for blocking work, which may be stuck
/// on a store that never answers.
pub fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(command);
    runtime.shutdown_background();
    result
}
