# A213. A commit that is refused for damage, at a program's exit, does not stop its script

State: open

**By reading.** A rank refuses a commit that needs a damaged row, and Ceph an upload by a key that may not write. If the only `close` is the program's exit, nobody gets the error, and `program > out; rm in` loses both.
The file's next `fsync`, `rename` or `link` fails, and the mount logs it. It has not been staged: a local store that takes no write only makes the script wait.

**Cause.** The first release refused that job's next changes for a while. That went with the other guesses in [journal 160](160-a-client-that-has-lost-something-stops.md). To stop the client instead would let one damaged file stop every node that writes to it.

**A lead.** The exit could wait and the bytes be held, as on a full store.
