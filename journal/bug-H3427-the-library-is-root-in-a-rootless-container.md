# H3427. In a rootless container, the C library acts as the cluster's root

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** An ordinary user's honest program ran as root of a user namespace, with a credential that does not squash root. `rankfs_unlink` removed a file from another user's private directory, which a mount refuses, and its outputs belonged to root. Whoever can read such a credential could also forge a user.

**Cause,** by reading. `current_user` (`client/src/user.rs`) takes the namespace's ids for the cluster's.

**A mend to try.** Translating by `/proc/self/uid_map` was considered and not built. The map leads only to the parent namespace, so under Podman's `keep-id` it would make root of an ordinary user, and it would break a node that is itself a container. The library could refuse to connect in a user namespace unless a setting says whose ids are the cluster's.

**Test.** `the_library_in_a_rootless_container_is_not_root` is expected to fail.
