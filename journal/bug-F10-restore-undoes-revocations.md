# F10. A restore makes revoked credentials valid again

State: mended

**How it showed.** A credential that was revoked after a backup could read and write once that backup was restored.

**Cause.** Revocations were only in the rank map, which the restore replaced.

**Mend.** `credential revoke` also adds the name to an object in the data pool. A restore joins that list with the backup's and
the present map's, and stores the result there before it erases the map.

**Test.** `a_credential_stays_revoked_through_the_loss_of_the_pool_and_a_restore` in
`crates/rankfs/tests/cluster/mount/backups.rs`, and the case `revoked_credential_returns_with_a_restore`.

**Cost.** While the data pool is down, `credential revoke` still revokes, but fails after 30 s and asks to be run again.

**Review.** The Rust test fails without the mend.
