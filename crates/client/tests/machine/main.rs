//! The client machine against scripted ranks and monitors, with the clock moved by hand.

mod cache;
mod changes;
mod congestion;
mod connections;
mod contents;
mod endings;
mod locks;
mod order;
mod reads;
mod spares;
mod stage;
mod stops;
mod succession;
mod syncs;
