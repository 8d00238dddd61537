//! The C interface, librankfs.so.
