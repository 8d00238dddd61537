# E1901. An infinite number in Ceph's map stops `prepare-ceph`

State: mended

**Found by.** A maintainer, from a tester's lead.

**How it showed.** With `inf` anywhere in Ceph's map, `prepare-ceph` failed with "expected value at line 1". `init` and the monitors' watch over OSDs read the same answers.
Users of Ceph 18.2 report that it prints `inf` for a pool's `read_balance` by itself (Ceph's tracker, 64724 and 66215). On Ceph 16 it was staged by a pool's `target_size_ratio`.

**Cause.** Ceph prints such numbers as C does, which is not JSON.

**Mend.** All of Ceph's answers go through one parser, which takes them for null and leaves strings alone (`store/src/rados/dumps.rs`).

**Cost.** One more pass over each answer. Not timed.

**Test.** `an_infinite_number_in_cephs_map_stops_nothing`, which failed before, and a unit test of the parser.
