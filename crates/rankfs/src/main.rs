use std::process::ExitCode;

use rankfs::{commands::Cli, output::OutputClosed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    match Cli::from_arguments().run() {
        Ok(()) => ExitCode::SUCCESS,
        // The reader has seen enough, as with `rankfs fs ls | head`.
        Err(error) if error.is::<OutputClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("rankfs: {error:#}");
            ExitCode::FAILURE
        }
    }
}
