# H19. One credential can keep everybody from connecting to a server

State: mended

**How it showed.** In the rank's tests. A read-only credential with no path said hello for a later epoch, on many connections, and sent 1 GiB. The holder then closed every new connection.

**Cause.** Each connection begins among those that wait for a rank. Only a confined credential had a share of that room.

**Mend.** Any limited credential has at most three bytes there for each that is still free, and each of its connections counts as some.

**Test.** `crowding::a_credential_that_waits_for_a_later_epoch_leaves_room_for_others_to_connect` among the rank's tests.

**Cost.** After a takeover, nodes that share a squashed or read-only credential have 768 MiB to wait in, and not 1 GiB. Those beyond it dial again.

**Review.** Somebody else read the mend. 12,000 waiting connections count as 188 MiB of a credential's 768 MiB, or as 94 MiB of a confined one's 128 MiB, which is half of what they did. No storm of that size was run.
