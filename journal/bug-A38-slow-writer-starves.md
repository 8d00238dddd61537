# A38. A slow client can never truncate a busy file

State: mended

**How it showed.** In the simulator, a client that needed a second for each try was refused every time, while another kept changing the file.

**Cause.** The mend of [A32](bug-A32-overtaken-writer-drops-its-condition.md) gave a refused writer a turn of 200 ms, however often it had missed that.

**Mend.** Each further refusal doubles the turn, up to 6.4 s (`rank/src/rank/overtaken.rs`).

**Test.** `a_writer_that_takes_a_second_for_each_try_gets_through`, in `sim/tests/sim/overtaken.rs`.

**Cost.** The file's other writers wait that much longer, even if the slow client has died meanwhile; not measured. A client that is slower still can be starved.

**Review.** Each refusal began a new turn, so a client that kept naming an old version on purpose could keep one file's other writers waiting: that is [A64](bug-A64-refusals-on-purpose-stall-a-file.md).
On a real cluster, 16 appenders in the truncating client itself, whom no turn holds back, delayed none of eight truncations by more than 60 ms.
