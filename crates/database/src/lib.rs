//! A rank's durable state: journal, tables and manifest.
