# C1704. An overlay's user is refused by the lower directory's mode

State: mended

**Found by.** A tester (a model), on real processes.

**How it showed.** A container gave a user a directory that its image had as root's, of mode 700. The user could read each file once, and then got EACCES.

**Cause.** An overlay looks a name up as its mounter, but asks whether it is still good as the user.

**Mend.** If just that question is refused, the mount asks for itself (`mount/src/sealed/names.rs`). The overlay has judged the user by then.

**Cost.** None.

**Test.** The case `a_directory_that_an_overlay_gives_to_a_user_lets_that_user_in`, which fails without the mend.
