//! The `rankfs` command.

fn main() {}
