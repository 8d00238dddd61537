//! Mutual TLS, credentials, and the driver that runs a state machine on real sockets.
