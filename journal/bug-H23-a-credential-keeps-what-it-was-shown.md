# H23. A credential keeps every file that it was ever shown

State: no mend is possible

**How it showed.** A confined credential listed its directory, and opened nothing. Root moved a file out of the path and wrote to it. The credential read the new bytes, with the token from the listing. It could have overwritten them too.

**Cause.** A token stands for an open descriptor, and comes with every answer that shows the file.

**Why it stays.** Two promises meet here: "an open file stays usable wherever it is moved, and an accepted write is kept", and "a credential touches nothing outside its path".
1. A token allows only what some user of the credential could have opened the file for, at the moment when it was shown.
2. So take an honest mount whose program opens every file that it finds. By the first promise the ranks must let it write each after a move, also after a takeover, and after an eviction that robbed it of nothing.
3. A hostile client has the same certificate and can send the same bytes, whatever the protocol asks for. No rank can tell the two apart.

**A local disk does the same.** In the case `a_file_that_was_opened_stays_writable_outside_the_path_as_on_a_local_disk`, an unprivileged program in a `chroot` opens all that it finds. Root moves a file out and closes it to everybody,
and the program then overwrites it. That succeeds on the kernel's own file system and through an unchanged, confined mount alike. There one kills the program, and here one revokes the credential.

| Candidate | Why it fails |
|---|---|
| Judge each request by where the file is now, as NFS's `subtree_check` does | **Tried,** by making `has_token` in `namespace/src/access/confine.rs` false. The hostile read was refused. But the honest program's `write` had been accepted, its `fsync` gave EACCES, and its exit then waited for bytes that could never land. [Journal 86](86-access-is-decided-at-open.md) has three more losses under that rule |
| A message at each `open`, tokens that must be renewed or that end with the session, or a census at the move | The hostile client opens, renews, stays and answers, by step 3. Each adds a cost, or a way for an honest client that is cut off to lose its writes |
| Refuse or delay the move while the file is open | A hostile client could then keep root from moving anything that it has seen, and `mv` of a growing log would fail |
| Give the file a new inode when it leaves the path | Honest writers would go on writing to a file that has no name, which loses their bytes in silence. Moving a directory would copy all below it |

To take a file away, copy it and delete the old one, or revoke the credential.

**Test.** The case `a_credential_keeps_a_file_that_it_has_only_listed` is expected to fail. Under the first candidate it passed, and the case above failed.
