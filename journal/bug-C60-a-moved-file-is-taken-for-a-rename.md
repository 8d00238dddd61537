# C60. A file that another process has moved is taken for the second half of a rename

State: partly mended

**How it showed.** It came with the mend of [C1](bug-C1-two-renames-both-succeed.md), on mounts without `default_permissions`, as an ordinary user's are. A process set the
mode of a name, a child renamed it, and the process used the new name. Each time `connect` was refused, an `O_PATH` descriptor gave ESTALE, or `getcwd` failed after `chdir`.

**Cause.** The mount saw one inode at two names in a row, and gave the second a stand-in. Only a few kinds of request told it that the first look-up's call had ended.

**Mend.** Before it gives a stand-in, it looks in `/proc` whether the thread is in a rename at all. More kinds of request end the pair, for threads that it may not trace.

The pair also ends once another call has had the first name's directory locked, since a rename would have had it throughout. That covers every rename on this mount, and needs no tracing.

**What is left.** The earlier call made no request but its look-up, *another node* then renamed the name, and the thread's next call is itself a rename of it, or cannot be traced. The stand-in is
still given, and a process inside the directory can lose `getcwd`. Mount with `default_permissions`.

**Test.** The cases of C60. `a_renames_first_look_up_is_taken_for_its_second_after_another_nodes_rename` is expected to fail.

**Cost.** One look at `/proc` for each stand-in. Not measured.

**Review.** Somebody else ran both cases again after the mend of [C15](bug-C15-rename-sees-an-old-ancestor.md), with the same results.
Another checked each place that notes that a directory has been locked. All run before the answer to a request for which the kernel holds that lock, so none can fall between a rename's two look-ups.
