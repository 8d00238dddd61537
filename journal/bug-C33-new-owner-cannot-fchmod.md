# C33. `fchmod` is refused to an owner whom another node has just named

State: open

**How it showed.** Another node gave a user a file that the user had open here. `fchmod` and `futimens` then gave EPERM, until something on this node looked at the file.

**Cause.** It came with `default_permissions` as the default ([H7](bug-H7-kernel-checks-nothing.md)). The kernel judges those calls by the owner that it last heard of, and sends no request first.

**Mend.** None has been tried. The other node's `chown` would have to wait until each mount that has the file open had made its kernel take the new owner. Meanwhile, call `fstat` first, use the path, or mount with `-o nodefault_permissions`.

**Test.** The case `new_owner_cannot_fchmod`, which is expected to fail.

**Cost.** None.
