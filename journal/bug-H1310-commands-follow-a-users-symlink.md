# H1310. Root's commands follow a user's symlink

State: mended

**Found by.** A tester, which was a model, on real processes: `site/import-follows-a-users-symlink.py`.

**How it showed.** By a link in place of the import's top, a user got another's `.ssh`, with her own keys in it. The new case shows that `quota`, `pin`, `seal`, `fs` and an import's source followed such links too.

**Cause.** Only `du` and `find` refused links.

**Mend.** Every command's paths come from one place, which as root follows only a link that nobody else can have put there: root's own, in a directory of root's that others cannot write to, or that is sticky (`client/src/paths.rs`). An import's source and a seal's path in a mount go by the same rule, and are opened a name at a time (`admin/src/local_paths.rs`).

**Review.** Another tester found that `mount -o root=` and `backup` still followed such links. Those are mended, and `credential issue --out` with them. `mount --sealed` still follows any link, since it shows only a tree that everybody can reach. The folders of `backup` and `credential issue` are checked and then used by name, so keep them where no user can write.

**Tried and failed.** A user who had a link of root's in a directory of her own could move it into a sticky one, where it was trusted. She could not choose its target. Trusting only a link whose ctime is still its mtime mended that, and was undone: a third tester found that it refused `/current` after root's own `ln -sfn`, so that a line of fstab failed at the next boot.

**A second mend.** The ranks mark a link of root's that a user renames or links into a sticky directory of root's, and no command follows one with that mark. A local disk has no such mark, so there no link in a sticky directory is followed. One that a user had moved before the upgrade has none.

**Cost.** Root must spell out a path that leads through a link in `/tmp`.

**Test.** `no_command_of_roots_follows_a_users_link` and `no_command_follows_a_link_of_roots_that_a_user_has_moved`, which fail without their mends.
