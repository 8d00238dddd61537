//! The metadata server as a state machine: namespace, sessions, transactions and takeover.
