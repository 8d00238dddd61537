# A20. `rankfs_disconnect` gives -EIO after 30 s, though nothing is lost

State: mended

**How it showed.** The journal stalled for 40 s. `rankfs_disconnect` gave up, and said that the file was lost.

**Cause.** It only closed the client, which waits for 30 s at most.

**Mend.** It first syncs everything, which waits for as long as that takes, as the header says.

**Test.** The case `disconnect_gives_up_on_a_stalled_store`.

**Cost.** A program that has unsafe changes cannot disconnect while their rank is down.
