# E3. An older manifest, put back with `rados put`, passes for the latest

State: mended

**How it showed.** A manifest from before an import was put over the latest. The import's 50,000 files vanished, and their table
was deleted as garbage.

**Cause.** A manifest's version was the object's position, which is an attribute, and `rados put` keeps attributes.

**Mend.** The version is in the checksummed body. It may be neither below the object's position nor below the version that the
journal's last frame names. `journal verify` checks both too.

**Test.** `an_older_manifest_under_the_latest_guard_is_noticed` in `crates/database/tests/database/damage.rs`, and the case on
real Ceph.

**Cost.** The stored format is now 10.
