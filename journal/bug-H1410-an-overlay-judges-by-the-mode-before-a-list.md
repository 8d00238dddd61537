# H1410. In an overlay, strangers read and write a file of mode 600

State: mended

**Found by.** A model that tested the release, with `user/overlay-judges-by-the-mode-before-a-list.py`.

**How it showed.** `setfacl --set u::rw,g::-,o::-` closed a file in a writable overlay. Another user still read and overwrote it. A copy by `cp -p` showed 644, and refused everybody else.

**Cause.** A list sets the mode, but the answer to SETXATTR has no attributes. The overlay copied the kernel's old mode, and judged its users by that.

**Mend.** Under an overlay, the answer waits until the helper has looked the inode up and has seen that the kernel has the new mode. If that cannot be done the call gives EIO, and the log says why ([380](380-overlays-and-the-kernels-checks.md)).

**Test.** The cases `an_overlay_goes_by_the_mode_that_a_list_has_set` and `several_users_random_calls_in_an_overlay_are_as_on_a_disk`, which fail without the mend.

**Cost.** Two errands of the helper for each list that is set in an overlay. That entry has the figures.
