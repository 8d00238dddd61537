# I2206. The race tester fails rankfs for a page that Linux clears

State: mended

**Found by.** A run of CI's script, in the case `race_shrinking`, after four runs had passed.

**How it showed.** A node cut a file to 4,196 bytes. A `read` on that node, which overlapped the cut, got the old bytes but for zeros from 5,136 to 8,192.

**Cause.** Those zeros end with the page in which the file was cut, and begin in its middle. That is the shape of [I1909](bug-I1909-the-race-testers-control-fails-by-chance.md), on a local disk: Linux clears the rest of that page while a reader copies it. It is inferred from that shape, and was not traced.

**Mend.** The judge only counts such zeros: in that one page, during the truncation, and on its own node. Zeros in any other page, or on the other node, still fail a run.

**Cost.** The judge would miss wrong zeros of rankfs's own in just that place and moment.

**Review.** A model that did not write it refused the first version, which judged only one sample of a read's zeros, and so let a run into the next page pass. Each is now judged, and each page's start too, as it asked.

**Test.** `only_the_last_page_of_a_truncation_on_the_readers_node_may_be_cleared`, among the judge's.
