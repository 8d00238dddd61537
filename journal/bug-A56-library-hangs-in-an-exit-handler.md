# A56. On RADOS, the library hangs when an exit handler writes

State: partly mended

**How it showed.** A program registered an exit handler, connected, and saved a file. The handler saved another of 1 MiB. The header said that this may give -EIO, but the program had not ended after 150 s.

**Cause.** `exit` destroys librados's own variables before it runs such a handler, so the connection to Ceph is ended first. Every later call to the store then counted as an outage, and was tried again for ever.

**Mend.** Once that connection has been ended, a transfer fails (`client/src/contents/transfer.rs`). The program gets -EIO, and ends.

**Still open.** The bytes are not stored. Handlers run in the reverse of their order, and librados registers some of its own as it connects. Close files before `exit`, or register the handler after the first large write.

**Test.** The case `library_hangs_in_an_exit_handler`. `library_cannot_write_from_an_exit_handler` is expected to fail.

**Cost.** None.

**Tried and failed.** Rejected on paper only: to keep librados's handlers from running, the library would have to replace `__cxa_atexit` for the whole program, or load librados with a second C library.

**Review.** On RADOS, an exit handler read a large file, saved two files in turn, and wrote and then disconnected. Each of those gave -EIO, and each program ended within about a second. A handler that was the first to use the data pool stored its file. Nothing new was found.
