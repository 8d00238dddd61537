//! Scripted failures, and a sample of the random ones. Beyond what each asserts, every test ends with
//! the full audit, and has had its history checked. docs/traps.md says which trap each one is for.

mod absent_clients;
mod balancer;
mod bounds;
mod breaches;
mod broken_paths;
mod cache_leases;
mod censuses;
mod checker;
mod confined;
mod counts;
mod cross_rank;
mod damaged_rows;
mod exactly_once;
mod fencing;
mod file_locks;
mod garbage;
mod handles;
mod health;
mod lost_history;
mod monitors;
mod outages;
mod packs;
mod regressions;
mod scene;
mod sealing;
mod seeds;
mod shared_directories;
mod slow_store;
mod snapshots;
mod store;
mod store_limits;
mod takeover;
mod undone;
mod whole_directories;
mod witnesses;
