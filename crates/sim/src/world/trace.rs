//! The story of a run, a line for each thing that happened.

use std::{cell::RefCell, fmt, fmt::Write, rc::Rc};

use rankfs_proto::Instant;

/// Clones share their text, so it outlives a run that panics.
#[derive(Clone, Default)]
pub struct Trace(Option<Rc<RefCell<String>>>);

impl Trace {
    pub const OFF: Trace = Trace(None);

    pub fn on() -> Trace {
        Trace(Some(Rc::default()))
    }

    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    pub fn line(&self, time: Instant, who: &str, what: fmt::Arguments) {
        if let Some(text) = &self.0 {
            writeln!(text.borrow_mut(), "{} {who:<6} {what}", Seconds(time)).expect("a string has room");
        }
    }

    pub fn take(&self) -> String {
        self.0.as_ref().map(|text| text.take()).unwrap_or_default()
    }
}

/// A time as the trace shows it.
pub struct Seconds(pub Instant);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>3}.{:06}", self.0.0 / 1_000_000_000, self.0.0 / 1000 % 1_000_000)
    }
}
