# H3. Twenty messages take a standby past 3 GiB

State: mended

**How it showed.** A read-only, confined credential said hello for a later epoch, and then sent answers of four million empty names, which only a rank should send.

**Cause.** A connection that waits for a rank keeps its messages. Those that are not requests were weighed by their size on the wire, and take some thirty times that in memory.

**Mend.** A client's frame of over 8 KiB is refused before it is decoded, unless it is a request or plain bytes. A waiting connection may keep only what a rank would take, and that is weighed by what it holds.

**Test.** `a_long_message_of_a_kind_that_no_client_sends_never_reaches_the_machine`, and `a_connection_that_waits_may_keep_no_message_that_the_rank_would_refuse`.

**Cost.** None that was measured.

**Review.** Each test failed with its half of the mend taken out. The hostile client now sends such messages, but was not seen to find this cause by itself: with both halves taken out, a server grew by 1,187 MiB in 90 s, against 636 MiB with them, and 2,048 are allowed. One credential could still fill the room of all: see [H19](bug-H19-one-credential-shuts-out-new-connections.md).

It now also keeps connections waiting at a standby, whatever its mood, and piles such messages up there (`hostile/src/squatter.rs`). With both halves taken out, two runs of `rankfs chaos hostile --starved` both failed, and a server grew by 4,214 and 4,299 MiB.
That was on an overloaded machine, where runs of 20 s found it once in two.
