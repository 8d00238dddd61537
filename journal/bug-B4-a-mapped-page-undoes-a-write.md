# B4. A mapped page's write-back undoes a write to its other bytes

State: mended

**How it showed.** On one mount, one process stored into a page while another wrote its other bytes. Of 4,000 writes, 100 to 200 were undone.

**Cause.** The write went round the page, which was then written back whole.

**Mend.** That of [B2](bug-B2-write-back-commits-whole-pages.md). Writes and write-backs of one file take turns, so on one mount a joined gap is exact.

**Test.** The case of B4.

**Cost.** That of B2.
