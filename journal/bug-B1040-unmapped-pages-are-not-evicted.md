# B1040. Pages that were mapped stay beyond the bound while their file is open

State: mended

**How it showed.** After `munmap` the mount kept 1,211 MiB, where `938540b6` kept 509.

**Found by.** A tester of the mends, which is a model, on real processes.

**Cause.** It came with B44's mend, which spares mapped pages. Nothing looks again once they are unmapped.

**Mend.** Each second, up to 65,536 of each file's pages that have stayed are tried again (`mount/src/kernel/pages/evictions.rs`).

**Cost.** An errand of the helper's for as long as a file is mapped beyond the bound. The retries rest ten times as long as they take.

**Test.** `the_bound_on_originals_holds_again_once_a_file_is_unmapped` failed before.

**A retry that fails** leaves its pages alone. By reading, the first version dropped them, pinned or not (B44). A case that detached the mount to make the retry fail lost nothing even then, for a reason that was not found. It was not kept, so this has no test.
