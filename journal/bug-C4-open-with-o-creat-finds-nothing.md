# C4. `open(O_CREAT)` gives ENOENT

State: mended

**How it showed.** One node opened a name with `O_CREAT` while another kept making it a symbolic link and removing it.

**Cause.** A CREATE can be answered only with a file, so when it met a link the mount said ESTALE to have the kernel follow that. The mount turned a thread's second ESTALE within a second into ENOENT, even in a later call. And the kernel's one further walk could lose the same race.

**Mend.** ESTALE is no longer changed by its order ([C8](bug-C8-estale-in-a-removed-directory.md)). The mount keeps the link that CREATE met, and answers the second walk with it if the name is empty again. It was there during that call.

**Test.** The case `open_with_o_creat_finds_nothing`.

**Cost.** None, apart from a look-up when a CREATE meets a link.
