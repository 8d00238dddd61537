# 502. An attack on hidden groups

A model that had not written [hidden groups](564-hiding-a-directorys-group.md) read them beside the kernel's source, and ran real processes for about 20 minutes, on a very busy machine.

**22 commands, compared with a local disk,** each while the group was hidden, on modes 755 and 2755. `ls`, `find`, `stat`, `getfacl`, `setfacl`, `tar`, `cp`, `rsync`, Node.js, `mv`, a bind and an overlay all showed the truth.
A member of the group 65535 is refused, as documented. The other differences need a root with no capabilities over the directory, and are **open**:

| Call | A local disk | rankfs |
|---|---|---|
| Making a set-gid file in a set-gid directory of one's own group | Keeps the bit | Loses it |
| `chown` to the group that it has, by one who is no member | Succeeds | EPERM |
| `chgrp 65535` | EPERM | Succeeds |

**A race of modes and lists** from either node, with and without stops of the mount, let nobody in during 500 turns, and refused once wrongly. A build without hidden groups did both more often: [C2520](bug-C2520-an-old-mode-lets-a-walk-through.md) and [C2521](bug-C2521-an-old-mode-refuses-a-walk.md).
