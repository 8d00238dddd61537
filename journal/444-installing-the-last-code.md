# 444. Installing it outside the checkout

Both of the README's ways to install were tried at `f2c5ea3f`, with release builds on Debian 12. A few small mends of the mount, the rank and the C library came after that commit, and were not part of this.

| | The `.deb` | `cargo install` |
|---|---|---|
| Made by | `scripts/package` | `cargo install --locked --git file://… --rev … --root DIR rankfs` |
| Installed | By `dpkg -i`, onto overlays of `/usr`, `/etc` and `/var` in a mount namespace | In a scratch folder |
| The README's demonstration, from `rankfs up --mount mnt` in an empty directory | A standby took over. All 20,000 files were there, and their numbers had the right sum | The same |
| A store and a backup each of `44879182` and `938540b6`, by the cases of `cases/upgrades/upgrades.py` | All four were read back | All four were read back |

The machine had the package's dependencies already, so nothing tested that list. The systemd units and the RPM were not tried.

**What went wrong.** A rehearsal at an earlier commit had used the same `--target-dir`. `cargo install` then compiled only the top crate, and was about to link the rehearsal's mount into it: cargo does not look for changes in its own checkouts. That build was stopped, and all of the project's crates were compiled anew. The README's command names no such folder, so it cannot meet this.
