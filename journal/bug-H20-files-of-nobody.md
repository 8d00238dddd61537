# H20. A credential can make files that root cannot remove

State: mended

**How it showed.** In the simulator, a client that claimed to be user -1 made a file with that owner. Linux takes -1 for no id, and refuses to change or remove such a file.

**Cause.** A rank took any number for an id.

**Mend.** Making a file with that owner or group, and changing either to it, give EINVAL. `rankfs import` refuses it in a listing.

**Test.** `doors::no_file_gets_the_owner_or_the_group_minus_one`, in the simulator. The import's refusal has none.

**Cost.** None.

**Review.** Somebody else spoke the protocol by hand, with a confined and with a squashed credential. Making each kind of inode as user or group -1, also in a set-gid directory, was refused, as was each `chown` to -1.
What else might leave a file that Linux rejects was tried too: the id -2, a mode with every bit set, a link to a zero byte, the largest device number, names with `/` or a zero byte, and the earliest and latest times. Root listed and removed all that was made.
