# A1105. A seal passes over uncommitted bytes

State: mended

**Found by.** The promises admitted it as a gap in S3, and [H5](bug-H5-one-session-stops-purges.md) as a rest. There was no script.

**How it showed.** A tree was sealed while a client had bytes for it that were accepted and not committed. Their commit was then refused, and they were lost with an error.

**Cause.** There were two. A client named only the files that it had open for writing, and a killed job's are closed. And a seal stopped waiting after ten minutes for a confined client of which only hellos arrived.

**Mend.** A client names every file that has uncommitted bytes. A seal passes over a confined client only once that has had its turn to say, unasked, what it holds (`rank/src/background/census.rs`).

**Cost.** A confined credential that never renews can now hold up a seal until it is revoked, as it could a purge. `status` names its client.

**Test.** `uncommitted_bytes_of_a_closed_file_count_as_a_writer_for_a_seal`, and `a_seal_never_passes_over_a_confined_client_that_has_had_no_chance_to_say_what_it_writes`.
The first cause could not be staged on a mount, where a file's release waits for its bytes.
