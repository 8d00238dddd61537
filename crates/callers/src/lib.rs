//! What a request does not say about the thread that made it, read from `/proc`.
//!
//! No other crate of the mount looks at another process. This one knows nothing of FUSE's requests or of the cluster.
//!
//! | Question | Modules |
//! |---|---|
//! | May the mount look at all? | [`sight`] |
//! | Who is the caller? | [`identity`] |
//! | Which call is it in? | [`calls`], [`stacks`], and from those [`intents`], [`checks`], [`paths`], [`purposes`] and [`transfers`] |
//! | Does it run, or is it dying? | [`states`], [`kills`] |
//! | What does it hold? | [`family`], [`directories`], [`links`] |
//! | What is mounted? | [`mount_points`] |
//!
//! A look that fails gives [`Unknown`], which never means no.
//!
//! A caller controls much of its own state there, so only its groups and capabilities, which the kernel guards, bear on its access.
//! `status` never blocks. The other files do while the process is in `execve`, which may be waiting for this mount,
//! so they are never read by a thread that the mount cannot do without.

mod calls;
mod checks;
mod directories;
mod family;
mod files;
mod identity;
mod intents;
pub mod kills;
pub mod links;
pub mod machine;
pub mod mount_points;
mod paths;
mod purposes;
mod sight;
mod stacks;
mod states;
mod transfers;

use self::files::{field, numbers_in, path, read, read_aside};
pub use self::{
    calls::{SystemCall, waiting_call},
    checks::{Check, overrides_every_mode},
    directories::{held_by_path, link_to, number_on, unopened_directories},
    family::{
        Descriptor, Look, all_shared_mappings, children, files_in_use, flock_in, has_a_file_on, has_no_code,
        living_thread, mappings_of_program, only_awaits_its_child, open_files, threads, uses_of,
    },
    files::{
        Known, LOOK_AGAIN_AFTER, UNSEEN, Unknown, all_locks, aside, exists, find_own_proc, never_spawn_if,
        spawn_blocking, unless_stuck,
    },
    identity::{
        IdMap, Membership, OWN_UIDS, group_of, id_map, is_a_thread_of, is_named, may_override_modes,
        membership, own_ids, scheduler_job, with_parent,
    },
    intents::{
        CallMark, fcntl_arguments, flags_of_open, flags_of_rename, has_closed, is_in_a_fault, is_in_call,
        is_in_close, may_ask_about_rights, open_flags, renames_without_replacing, rights_asked_about, seeks,
        syncs_the_machine, truncates_to,
    },
    paths::{Climb, Named, climb_of, may_be_renaming, names_a_directory, paths_of_rename, unmounts},
    purposes::{Glance, Paths, Purpose, has_left, mode_asked_for},
    sight::{Blindness, can_trace, has_a_private_pid_namespace, prove_sight},
    stacks::{CHECK, Stack, checker_surely_waits_in, checker_waits_in, stack, waiting_in, waits_in},
    states::{
        Activity, dumps_core, exits_in_failure, has_lost_its_first_thread, is_a_ring_worker, is_dying,
        is_exiting, is_runnable, is_surely_childless, last_core, read_stat, runs_a_program, ticks_used,
        waits_for_a_page, writes_for_the_kernel,
    },
    transfers::{MAX_TRANSFER_BYTES, Mapping, Transfer, parse_mapping, read_shared_mappings},
};

/// How many times to look, a millisecond apart, for a thread to go to sleep.
const LOOKS_FOR_SLEEP: u32 = 1000;
