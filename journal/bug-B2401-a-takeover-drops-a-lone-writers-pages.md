# B2401. A takeover drops a lone writer's pages

State: mended

**How it showed.** By reading, and then in its case. A direct read into a mapping lost all 256 KiB when its rank was taken over, though no other node had touched the file.

**Cause.** That of [B44](bug-B44-a-direct-read-from-elsewhere-is-lost.md). A node keeps its pages through a takeover only if the file's version is that of its lease, and its own writes had raised that.

**Mend.** The client remembers the version that its own last change left, if it had the lease and no recall then.

**What is left.** A write that is on its way at the takeover, or another node's since, still costs all the pages.

**Test.** Its case in `cases/mappings/recalls.py` failed before.
