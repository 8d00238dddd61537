//! The shapes of the races: who is on which node, and what each may do.

use Place::*;
use Step::*;

use crate::history::{PAGE, Way};

/// Which bytes a step takes. A round cuts its file into a few dozen cells by its seed, so that workers meet often.
#[derive(Clone, Copy)]
pub enum Place {
    /// A few cells in a row.
    Anywhere,
    /// A cell of the first size that no other worker changes.
    Own,
    /// All the cells.
    Whole,
    /// The first byte.
    Flag,
    /// The last byte, by the worker's last `stat`.
    LastByte,
    /// Around the end, by the worker's last `stat`.
    Tail,
}

#[derive(Clone, Copy)]
pub enum Step {
    Write(Place),
    Store(Place),
    Look(Way, Place),
    Append,
    /// One append of more buffers than the kernel puts into a request, through io_uring.
    LongAppend,
    /// Truncates to any size from the first to the largest.
    Resize,
    /// Truncates to the first size.
    Cut,
    /// Truncates to the largest size.
    Lengthen,
    /// Opens the file with `O_TRUNC`.
    Empty,
    Stat,
    /// Calls `stat` until the file is empty, but only so often.
    AwaitEmpty,
    Fsync,
    Msync,
    /// The next access maps the file again.
    Munmap,
    /// Closes the file and opens it. A mapping stays.
    Reopen,
    /// Sleeps for up to this many microseconds.
    Pause(u64),
}

/// What a worker may do. Again and again it draws one of these lists, and takes its steps in order.
pub type Moves = &'static [&'static [Step]];

pub struct Shape {
    pub name: &'static str,
    /// Each worker's node and moves.
    pub workers: &'static [(usize, Moves)],
    pub first_size: u64,
    /// The size that only appends go beyond.
    pub largest_size: u64,
    /// Each move is made under an exclusive lock.
    pub takes_turns: bool,
    /// Each worker always writes the same value, as programs do with a flag.
    pub repeats_values: bool,
}

const READ: Way = Way::Read;
const SEND: Way = Way::Sendfile;
const LOAD: Way = Way::Mapping;

const LOOKS: Moves = &[
    &[Look(READ, Anywhere)],
    &[Look(SEND, Anywhere)],
    &[Look(LOAD, Anywhere)],
    &[Stat],
    &[Reopen, Look(READ, Whole)],
];
const WRITES_OWN: Moves = &[
    &[Write(Own)],
    &[Write(Own), Fsync],
    &[Write(Own), Reopen],
    &[Look(READ, Anywhere)],
    &[Look(SEND, Anywhere)],
];
const STORES_OWN: Moves = &[&[Store(Own)], &[Store(Own), Look(LOAD, Whole)], &[Store(Own), Msync]];
const STORES_WITHOUT_SYNC: Moves = &[&[Look(LOAD, Own), Store(Own)]];
const CHANGES_OWN: Moves = &[
    &[Store(Own)],
    &[Store(Own), Msync],
    &[Write(Own)],
    &[Write(Own), Fsync],
    &[Look(LOAD, Anywhere)],
    &[Look(READ, Anywhere)],
    &[Look(SEND, Anywhere)],
    &[Munmap],
    &[Reopen],
];
const ANYTHING: Moves = &[
    &[Store(Anywhere)],
    &[Store(Anywhere), Msync],
    &[Write(Anywhere)],
    &[Write(Anywhere), Fsync],
    &[Look(LOAD, Anywhere)],
    &[Look(READ, Anywhere)],
    &[Look(SEND, Anywhere)],
    &[Resize],
    &[Stat],
    &[Munmap],
    &[Reopen],
];
const TURNS: Moves = &[
    &[Look(LOAD, Whole), Store(Anywhere)],
    &[Look(READ, Whole), Write(Anywhere)],
    &[Look(SEND, Whole), Append],
    &[Stat, Resize, Store(Anywhere)],
    &[Empty, Write(Anywhere), Store(Anywhere)],
    &[Munmap, Store(Anywhere), Look(READ, Whole)],
];
const APPENDS: Moves = &[&[Append]];
const APPENDS_AND_READS: Moves = &[&[Append, Stat, Look(READ, Tail)]];
const FOLLOWS_BY_READ: Moves = &[&[Stat, Look(READ, Tail)], &[Look(READ, Tail)], &[Reopen]];
const FOLLOWS_BY_PAGES: Moves = &[&[Stat, Look(SEND, Tail)], &[Stat, Look(LOAD, Tail)]];
const STORES_TO_A_LOG: Moves =
    &[&[Stat, Store(LastByte)], &[Stat, Store(LastByte), Fsync], &[Store(Own)], &[Store(Own), Msync]];
const STATS: Moves = &[&[Stat]];
const RESIZES: Moves = &[&[Resize]];
const FILLS_AND_CUTS: Moves = &[&[Write(Whole), Fsync, Cut]];
const READS_ALL: Moves = &[&[Look(READ, Whole)]];
const SENDS_ALL: Moves = &[&[Look(SEND, Whole)]];

const PLAIN: Shape = Shape {
    name: "",
    workers: &[],
    first_size: 3 * PAGE - 100,
    largest_size: 3 * PAGE - 100,
    takes_turns: false,
    repeats_values: false,
};
const ELASTIC: Shape = Shape { first_size: PAGE + 100, largest_size: 4 * PAGE, ..PLAIN };
const LOG: Shape = Shape { first_size: 100, largest_size: 100, ..PLAIN };

pub const SHAPES: &[Shape] = &[
    // One node must behave as a local disk does, and the other only looks.
    Shape { name: "one-node", workers: &[(0, ANYTHING), (0, ANYTHING), (0, ANYTHING)], ..ELASTIC },
    Shape {
        name: "one-node-watched",
        workers: &[(0, ANYTHING), (0, ANYTHING), (1, LOOKS), (1, LOOKS)],
        ..ELASTIC
    },
    // Under a lock nothing overlaps, so the judge allows exactly one answer.
    Shape {
        name: "turns",
        workers: &[(0, TURNS), (1, TURNS), (0, TURNS), (1, TURNS)],
        takes_turns: true,
        ..ELASTIC
    },
    // Nodes change different bytes of the same pages (B2, B71).
    Shape { name: "writes", workers: &[(0, WRITES_OWN), (1, WRITES_OWN), (0, LOOKS), (1, LOOKS)], ..PLAIN },
    Shape {
        name: "stores",
        workers: &[(0, STORES_OWN), (1, STORES_OWN), (0, STORES_WITHOUT_SYNC), (1, STORES_WITHOUT_SYNC)],
        ..PLAIN
    },
    Shape {
        name: "writes-and-stores",
        workers: &[(0, CHANGES_OWN), (1, CHANGES_OWN), (0, CHANGES_OWN), (1, CHANGES_OWN)],
        ..PLAIN
    },
    // One node sets a flag, and the other stores the value that its page may still have (B24).
    Shape {
        name: "flag",
        workers: &[
            (0, &[&[Store(Flag), Msync, Reopen, Look(READ, Flag), Look(LOAD, Flag), Pause(20_000)]]),
            (1, &[&[Write(Flag), Fsync, Pause(20_000)]]),
            (0, &[&[Look(LOAD, Flag)]]),
        ],
        repeats_values: true,
        ..PLAIN
    },
    // A log is followed as it grows (B6, B66, B67, B87).
    Shape {
        name: "log-read",
        workers: &[(0, APPENDS_AND_READS), (1, APPENDS), (0, FOLLOWS_BY_READ), (1, FOLLOWS_BY_READ)],
        ..LOG
    },
    Shape {
        name: "log-pages",
        workers: &[
            (0, APPENDS),
            (1, APPENDS),
            (0, FOLLOWS_BY_PAGES),
            (0, FOLLOWS_BY_PAGES),
            (1, FOLLOWS_BY_PAGES),
        ],
        ..LOG
    },
    // The page in which another node's appends land is dirty (B25, B89).
    Shape {
        name: "log-stores",
        workers: &[(0, STORES_TO_A_LOG), (0, STORES_TO_A_LOG), (0, STATS), (0, APPENDS), (1, APPENDS)],
        ..LOG
    },
    // The kernel cuts an append into parts (B12).
    Shape { name: "long-appends", workers: &[(0, &[&[LongAppend]]), (1, APPENDS)], ..LOG },
    // A log is rotated by truncation.
    Shape {
        name: "log-cut",
        workers: &[
            (0, APPENDS),
            (1, APPENDS),
            (1, &[&[Pause(20_000), Cut]]),
            (0, FOLLOWS_BY_READ),
            (0, STORES_OWN),
        ],
        ..LOG
    },
    // A file with no holes shrinks under its readers (B8).
    Shape {
        name: "shrinking",
        workers: &[(0, FILLS_AND_CUTS), (0, READS_ALL), (0, SENDS_ALL), (1, READS_ALL), (1, SENDS_ALL)],
        ..ELASTIC
    },
    // A neighbour sees that an `open` has emptied the file, and uses it before that `open` returns (B76, B82).
    Shape {
        name: "emptying",
        workers: &[
            (0, &[&[Pause(30_000), Empty]]),
            (0, &[&[AwaitEmpty, Lengthen, Store(Whole), Look(LOAD, Anywhere)]]),
        ],
        first_size: 64 * PAGE,
        largest_size: 64 * PAGE,
        ..PLAIN
    },
    // Both nodes keep changing the size, above pages that both keep dirty.
    Shape {
        name: "truncations",
        workers: &[(0, RESIZES), (1, RESIZES), (0, STORES_WITHOUT_SYNC), (1, STORES_WITHOUT_SYNC)],
        first_size: 2 * PAGE,
        largest_size: 30_000,
        ..PLAIN
    },
    Shape {
        name: "anything",
        workers: &[(0, ANYTHING), (1, ANYTHING), (0, ANYTHING), (1, ANYTHING)],
        ..ELASTIC
    },
];
