//! A lazy static for what a forked child cannot inherit, such as threads.

use std::{process, sync::OnceLock};

/// Each process makes its own value on first use. An ancestor's stays where it is, and is never touched again.
pub struct PerProcess<T> {
    make: fn() -> T,
    first: OnceLock<Box<Generation<T>>>,
}

struct Generation<T> {
    process: u32,
    value: OnceLock<T>,
    next: OnceLock<Box<Generation<T>>>,
}

impl<T> PerProcess<T> {
    pub const fn new(make: fn() -> T) -> PerProcess<T> {
        PerProcess { make, first: OnceLock::new() }
    }

    pub fn get(&self) -> &T {
        let (process, mut link) = (process::id(), &self.first);
        loop {
            let generation = link.get_or_init(|| {
                Box::new(Generation { process, value: OnceLock::new(), next: OnceLock::new() })
            });
            if generation.process == process {
                return generation.value.get_or_init(self.make);
            }
            link = &generation.next;
        }
    }
}
