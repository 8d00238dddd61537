# A570. `find --delete` removes an open FIFO and a listening socket

State: mended

**How it showed.** `rankfs find --unused-for 30d --delete` removed an old FIFO that a job had open and had just written to, and a socket that had just taken a connection.

**Cause.** A kernel serves FIFOs, sockets and devices by itself. No mount hears of an open, so none claimed them, and their times did not move.

**Mend.** A rank expires only regular files and symbolic links. The command says that it has spared the others.

**Test.** `find_spares_a_fifo_that_only_a_kernel_knows_to_be_open`.

**Cost.** Stale ones stay. Each is one inode, with no bytes.
