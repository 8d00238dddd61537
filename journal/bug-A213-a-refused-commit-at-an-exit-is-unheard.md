# A213. A commit that is refused for damage, at a program's exit, does not stop its script

State: open

**How it shows.** A rank refuses a commit that needs a damaged row or pack, and Ceph may refuse an upload by a key that may not write. If the only `close` is the program's exit, nobody gets the error, and `program > out; rm in` loses both.
The file's next `fsync`, `rename` or `link` fails, and the mount logs it. `script_removes_its_input_after_damage_has_cost_it_the_output` stages the first, and is expected to fail.

**Cause.** The first release refused that job's next changes for a while, and passes the case. That went with the other guesses in [journal 160](160-a-client-that-has-lost-something-stops.md). To stop the client instead would let one damaged file stop every node that writes to it.

**Leads.** The bytes could be held and the exit wait, as on a full store, but damage may never be mended, and a process that is exiting cannot be killed.
Or the writer's job could be refused its removals until a sync has told it. That is a guess by process group again, though one with no timer.
