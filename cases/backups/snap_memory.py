"""The memory that a mount spends on `.snap`."""

import os
from pathlib import Path

from library.commands import snapshot
from library.files import save
from library.rig import MIB, case, expected_to_fail

# `docs/mounting.md` gives contents 600 MiB. The rest is slack.
ALLOWED_MIB = 800


@case("F3409")
@expected_to_fail
def reading_a_file_in_each_snapshot_stays_within_the_mounts_memory(cluster, a, b):
    def resident_mib():
        return (
            int(Path(f"/proc/{cluster.mounts[b].pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") // MIB
        )

    save(a / "data", os.urandom(MIB) * 100)
    before, grown, files = resident_mib(), 0, []
    while grown <= ALLOWED_MIB and len(files) < 16:
        snapshot(cluster, "create", name := f"s{len(files)}")
        # They stay open, so that the verdict does not depend on how fast they are read.
        files.append(os.open(b / ".snap" / name / "data", os.O_RDONLY))
        while os.read(files[-1], MIB):
            pass
        grown = resident_mib() - before
    for file in files:
        os.close(file)
    return grown <= ALLOWED_MIB, f"the mount grew by {grown} MiB for one file of 100 MiB in {len(files)} snapshots"
