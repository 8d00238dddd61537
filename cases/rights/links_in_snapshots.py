"""`.snap` on a mount of a part, whose path was a user's symbolic link when the snapshot was taken."""

from library.commands import must
from library.mounts import mount_with
from library.rig import case
from library.users import ALICE, BOB, result_of, shell


@case("H3209")
def snap_on_a_mount_of_a_part_follows_no_users_link(cluster, _, b):
    shell(b, f"mkdir -p alice/notes scratch; echo secret > alice/notes/key; chown -R {ALICE} alice")
    shell(b, "chmod 700 alice; chmod 1777 scratch"), shell(b, "ln -s ../alice/notes scratch/bob", BOB)
    must(cluster, "snapshot", "create", "monday")
    shell(b, "rm scratch/bob; mkdir scratch/bob; echo own > scratch/bob/key", BOB)
    must(cluster, "snapshot", "create", "tuesday")
    part = mount_with(cluster, "part", "root=/scratch/bob")
    seen = [result_of(BOB, (part / ".snap" / day / "key").read_text) for day in ("monday", "tuesday")]
    return seen == ["ENOENT", "own\n"], seen
