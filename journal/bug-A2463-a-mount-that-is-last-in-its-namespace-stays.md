# A2463. Before Linux 6.18, a killed mount that is the last in its namespace never ends

State: mended

**Found by.** Reading the order in which an exiting process's files end, for [the keeper](492-a-keeper-outlives-the-mount.md).

**How it showed.** On Linux 6.1, `bec01b4e`'s mount stayed past SIGKILL if its helper had been killed first, and nothing else was in its mount namespace. Killing a container can do that.

**Cause.** By reading: the mount keeps its namespace open so that the unmount comes after its connection's end, and keeps the [tripwire](197-a-tripwire-for-syncfs.md)'s connection in a socket for the same reason. Of those two the unmount came first. It wrote the tripwire's page, and waited for the dead.

**Mend.** The namespace is kept in that socket too, as the last to end.

**Test.** `a_mount_and_its_children_end_as_the_last_in_their_namespace`, on the emulated kernel. With its look for the keeper taken out, it fails there on `bec01b4e`, in both orders that kill the helper first.
