# C60. A file that another process has moved is taken for the second half of a rename

State: mended

**How it showed.** It came with the mend of [C1](bug-C1-two-renames-both-succeed.md), on mounts without `default_permissions`, as an ordinary user's are. A process set the
mode of a name, a child renamed it, and the process used the new name. Each time `connect` was refused, an `O_PATH` descriptor gave ESTALE, or `getcwd` failed after `chdir`.

**Cause.** The mount saw one inode at two names in a row, and gave the second a stand-in. Only a few kinds of request told it that the first look-up's call had ended.

**Mend.** Before it gives a stand-in, it looks in `/proc` whether the thread is in a rename at all. More kinds of request end the pair, for threads that it may not trace.

The pair also ends once another call has had the first name's directory locked, since a rename would have had it throughout. That covers every rename on this mount, and needs no tracing.

A rename's first look-up was still taken for its second, if the earlier call had made no other request and *another node* had then renamed the name. So the mount now reads the rename's new path from the
thread's memory, and gives a stand-in only for that path's last name (`mount/src/process/paths.rs`).

The name that the thread looked up before must also be the last of the rename's old path. That tells a rename which keeps its name apart, with no need to resolve either path. The case `the_first_look_up_of_a_rename_that_keeps_its_name_is_taken_for_its_second` fails without it.

**What is left.** The same if the mount may not trace the thread, and its kernel checks no permissions: `an_untraced_renames_first_look_up_is_not_taken_for_its_second` is expected to fail. Two renames that both keep the name were staged too, and do no harm. No mend exists that keeps C1's, since FUSE does not say which call a look-up is for.

**Test.** The cases of C60. `a_renames_first_look_up_is_taken_for_its_second_after_another_nodes_rename` failed until the path was read.

**Cost.** One look at `/proc` for each stand-in. Not measured.

**Review.** Somebody else ran both cases again after the mend of [C15](bug-C15-rename-sees-an-old-ancestor.md), with the same results.
Another checked each place that notes that a directory has been locked. All run before the answer to a request for which the kernel holds that lock, so none can fall between a rename's two look-ups.

**Checked in the kernel's source.** `fuse_lookup_init` sends the directory and the name, and none of the flags that would mark a rename. A rename that keeps its name could be told apart only by resolving both of its paths a second time. An attack with slashes, `.` and `..` in those paths found nothing.

**The rest has ended.** It needed a mount that could not see or trace its caller. Such a mount no longer starts, or refuses that caller ([488](488-a-mount-sees-its-callers-or-does-not-start.md)). The cases of that are in `cases/mounts/admission.py`.
