# A351. A script's steps lose their order if one runs in a process group of its own

State: open

**How it shows.** `timeout 60 cp zero/old one/copy; rm zero/old` runs while the journal of the copy's rank stalls, and the power then fails. Neither file is left.
`copy_under_timeout_is_kept_if_its_original_is_removed` stages that, and is expected to fail. The same script loses both on `44879182`, so deposits did not bring it.

**Cause.** A job is one user's process group, and only a job's steps are ordered. `timeout`, `setsid` and an interactive shell start a new group, and `sudo` changes the user. The documents say so, but nothing in such a script does.

**Leads.** Neither was built, since each changes what unrelated jobs cost each other, and that must be measured first.
- A job could be a terminal session. That covers `timeout` and interactive shells, and not `setsid`.
- A removal, rename or overwrite could wait for all of its mount's earlier steps at other ranks. With deposits that is one write to a journal, or 100 ms past a dead rank. It guesses nothing, and leaves only markers unordered.
