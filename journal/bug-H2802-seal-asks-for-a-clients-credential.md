# H2802. `seal` and `fs` fail in the administrator's own folder

State: mended

**How it showed.** On a cluster made by `rankfs init`, `rankfs seal /software` said that `client.pem` does not exist. Only the folder of `rankfs up` has that, and the tests use no other.

**Mend.** Both take the administrator's credential if the folder has no client's, as `snapshot list` did. A mount still takes it only if told to.

**Test.** `the_administrators_folder_needs_no_clients_credential`, which fails without the mend.
