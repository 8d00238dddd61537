# C5. The library's `open(O_CREAT)` gives ENOENT

State: mended

**How it showed.** One client opened a name with `O_CREAT` while another kept making it a symbolic link and removing it.

**Cause.** Once it had met a link, `rankfs_open` only opened, and never went back to creating. So it did not make the target of a dangling link either.

**Mend.** It follows the link itself and creates at the target, and starts again if the name has changed. Nearby, `rankfs_mkdir` now drops set-id bits from its mode, as Linux does.

**Test.** The case `library_open_with_o_creat_finds_nothing`, and `every_call.c`.

**Cost.** None.
