"""What an overlay does to its layers by itself is not put down to its user, and what its user does is."""

import os
import signal
import struct
import time

from access import result_of
from containers import apart, outcome
from locks import end, start
from purges_in_use import make_old, purge
from rig import as_user, by_hand, case, expected_to_fail
from snap_directories import shell


def in_layers(cluster, top, work, options=""):
    def run():
        shell(top, f"mount -t overlay none -o lowerdir=lower,upperdir=upper,workdir=work{options} {merged}")
        return work(merged)

    (merged := cluster.folder / "merged").mkdir()
    return apart(run)


@case("A1701")
def a_read_through_an_overlay_moves_the_time_of_access(cluster, a, b):
    shell(a, "mkdir lower upper work"), make_old(b / "upper/package", b / "lower/library", b / "upper/unused")
    in_layers(cluster, a, lambda merged: [(merged / name).read_text() for name in ("package", "library")])
    removed = purge(cluster)
    return removed == ["/upper/unused"], f"a purge removed {removed}"


@case("C1703")
def an_open_in_an_overlay_with_metacopy_keeps_set_id_bits(cluster, a, _):
    def work(merged):
        (tool := merged / "tool").chmod(0o6755), as_user(os.open, tool, os.O_RDWR).join()
        return oct(tool.stat().st_mode)

    shell(a, "mkdir lower upper work; echo code > lower/tool; chown 1234:1234 lower/tool")
    return (mode := in_layers(cluster, a, work, ",metacopy=on")) == "0o106755", mode


@case("C1704")
def a_directory_that_an_overlay_gives_to_a_user_lets_that_user_in(cluster, a, _):
    def work(merged):
        shell(merged, "chown 1234 given; chmod 755 opened; cat closed/file")
        return [result_of(1234, (merged / name / "file").read_text) for name in ("given", "opened", "closed") * 2]

    shell(a, "mkdir lower upper work; cd lower; for d in given opened closed; do mkdir -m 700 $d; echo > $d/file; done")
    seen = in_layers(cluster, a, work)
    return seen == ["\n", "\n", "EACCES"] * 2, seen


@case("C581")
@expected_to_fail
def a_link_in_a_writable_overlay_outlasts_its_first_name(cluster, a, _):
    def work(merged):
        (merged / "first").write_text("data")
        return outcome(os.link, merged / "first", merged / "second") or outcome(
            lambda: (merged / "first").unlink() or (merged / "second").read_text()
        )

    shell(a, "mkdir lower upper work")
    return (seen := in_layers(cluster, a, work)) == "data", seen


@case("C1706")
def a_file_that_is_renamed_twice_in_an_overlay_stays_readable(cluster, a, _):
    def poll(path):
        while True:
            outcome(os.stat, path), outcome(os.readlink, path)

    def work(merged):
        looks = [start(poll, merged / "new") for _ in range(2)]
        shell(merged, "for n in $(seq 30); do echo > new; mv new staged; mv staged $n; sleep 0.05; done")
        [look.kill() for look in looks]
        return {outcome(path.read_text) for path in merged.iterdir()}

    shell(a, "mkdir lower upper work")
    return (seen := in_layers(cluster, a, work)) == {"\n"}, seen


@case("C1706")
@by_hand
@expected_to_fail
def a_file_that_gets_a_longer_name_in_an_overlay_stays_readable_on_an_old_kernel(cluster, a, b):
    """The same, for `scripts/old-kernel 6.1`. It passes on a new one."""
    return a_file_that_is_renamed_twice_in_an_overlay_stays_readable(cluster, a, b)


@case("C1706")
@expected_to_fail
def a_file_that_is_renamed_twice_in_an_overlay_stays_readable_through_a_pause(cluster, a, _):
    """The mount stalls for over a second, with look-ups of the old name under way."""

    def poll(path):
        while True:
            outcome(os.stat, path)

    def move(first):
        first.write_text("kept")
        looks = [start(poll, first) for _ in range(8)]
        time.sleep(0.2), os.rename(first, staged := first.with_suffix(".staged"))
        os.kill(mount, signal.SIGSTOP), time.sleep(1.2), os.kill(mount, signal.SIGCONT)
        time.sleep(0.2), end(*looks)
        return outcome(os.rename, staged, last := first.with_suffix(".last")) or outcome(last.read_text)

    shell(a, "mkdir lower upper work")
    mount = cluster.mounts[a].pid
    seen = in_layers(cluster, a, lambda merged: [move(merged / str(n)) for n in range(5)])
    return set(seen) == {"kept"}, seen


@case("H1707")
def a_list_closes_an_overlays_open_file_that_was_just_emptied(cluster, a, _):
    only_its_owner = struct.pack("<I" + "HHi" * 3, 2, 1, 6, -1, 4, 0, -1, 32, 0, -1)

    def work(merged):
        (log := merged / "log").write_text("old"), os.open(log, os.O_RDONLY), os.truncate(log, 0)
        return [outcome(os.setxattr, log, "system.posix_acl_access", only_its_owner), result_of(1234, log.read_text)]

    shell(a, "mkdir lower upper work")
    return (seen := in_layers(cluster, a, work)) == [None, "EACCES"], seen
