# B17. A mapped store undoes a later `utime`

State: mended

**How it showed.** A program stored through a mapping, set the mtime and closed the file. The mtime was that of the close.

**Cause.** The write-back came last, and set the time.

**Mend.** The mount has the file's pages written back before it sets an mtime.

**Test.** The case of B17.

**Cost.** Those pages are read again. Not measured.
