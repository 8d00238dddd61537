"""The kernel's overlay can have only its lower layers on a mount. `fuse-overlayfs` can have them all there."""

import ctypes
import os
import platform
import subprocess
import sys

from library.commands import make_old, purge
from library.mounts import local_disk
from library.namespaces import OWNER, apart, random_steps
from library.processes import end, start
from library.rig import case
from library.syscalls import LIBC, checked, exchange, outcome
from library.users import result_of, shell


def mount_overlay(lower, writable, merged, options=""):
    layers = f"lowerdir={lower},upperdir={writable}/upper,workdir={writable}/work{options}"
    checked(LIBC.mount(b"none", bytes(merged), b"overlay", 0, layers.encode()))


def over(cluster, lower, work, mapped=None):
    """What work(merged) returns in a container, whose writable layer is in memory."""

    def run():
        checked(LIBC.mount(b"none", bytes(own), b"tmpfs", 0, None))
        [(own / name).mkdir() for name in ("upper", "work", "merged")]
        mount_overlay(lower, own, own / "merged", ",userxattr" * (mapped is not None))
        return work(own / "merged")

    (own := cluster.folder / "container").mkdir(exist_ok=True)
    return apart(run, mapped=mapped)


def with_fuse_overlayfs(cluster, top):
    shell(top, "mkdir -p lower upper work")
    (merged := cluster.folder / "merged").mkdir()
    layers = f"lowerdir={top}/lower,upperdir={top}/upper,workdir={top}/work"
    subprocess.run(["fuse-overlayfs", "-o", layers, merged], check=True)
    cluster.undo.append(["umount", "-l", merged])
    return merged


@case("C1706")
def a_writable_overlay_is_refused_and_the_log_names_fuse_overlayfs(cluster, _, b):
    (node := cluster.folder / "c").mkdir()
    cluster.run("mount", node).check_returncode(), cluster.undo.append(["umount", "-l", node])
    seen = []
    for mapped, options in (None, ""), (100, ",userxattr"):
        shell(b, f"install -d -o {OWNER} -g {OWNER} {mapped}/{{,lower,upper,work,merged}}")
        home = node / str(mapped)
        seen.append(apart(outcome, mount_overlay, home / "lower", home, home / "merged", options, mapped=mapped))
    hints = (cluster.folder / "cluster/logs/mount.log").read_text().count("fuse-overlayfs")
    return (seen, hints) == (["EINVAL"] * 2, 2), (seen, hints)


def lower_layer_is_as_on_a_disk(cluster, a, mapped):
    def answers(top):
        shell(top, "mkdir -p lower/{a,b}/a; cd lower; for name in c {a,b}/{b,c}; do echo $name > $name; done")
        shell(top, f"chmod 1777 lower/a; chmod 555 lower/b; chown -R {OWNER}:{OWNER} lower")
        steps = [lambda merged, seed=seed: random_steps(merged, [0, 5, 6], seed) for seed in range(2)]
        return [answer for work in steps for answer in over(cluster, top / "lower", work, mapped)]

    wrong = [pair for pair in zip(answers(local_disk(cluster)), answers(a), strict=True) if pair[0] != pair[1]]
    return not wrong, f"these answers differ: {wrong[:3]}"


@case("C581")
def roots_overlay_on_a_lower_layer_serves_other_users_as_on_a_disk(cluster, a, _):
    return lower_layer_is_as_on_a_disk(cluster, a, None)


@case("C581")
def a_users_overlay_on_a_lower_layer_serves_its_containers_users_as_on_a_disk(cluster, a, _):
    return lower_layer_is_as_on_a_disk(cluster, a, 100)


@case("A1701")
def a_read_through_an_overlay_moves_the_time_of_access(cluster, a, b):
    shell(a, "mkdir lower"), make_old(b / "lower/library", b / "lower/unused")
    over(cluster, a / "lower", lambda merged: (merged / "library").read_text())
    removed = purge(cluster)
    return removed == ["/lower/unused"], f"a purge removed {removed}"


@case("C1704")
def a_directory_that_an_overlay_gives_to_a_user_lets_that_user_in(cluster, a, _):
    def work(merged):
        shell(merged, "chown 1234 given; chmod 755 opened; cat closed/file")
        return [result_of(1234, (merged / name / "file").read_text) for name in ("given", "opened", "closed") * 2]

    shell(a, "mkdir lower; cd lower; for d in given opened closed; do mkdir -m 700 $d; echo > $d/file; done")
    seen = over(cluster, a / "lower", work)
    return seen == ["\n", "\n", "EACCES"] * 2, seen


@case("C581")
def programs_work_side_by_side_in_fuse_overlayfs(cluster, a, b):
    shell(a, "mkdir lower; cp -r /usr/include/linux/netfilter lower/src")
    shell(
        with_fuse_overlayfs(cluster, a),
        f"""for n in 1 2 3; do (for i in $(seq 30); do echo $i > new$n; mv new$n last$n; cat last$n; done) & all+=($!); done
        for job in "${{all[@]}}"; do wait "$job"; done
        git init -q; git add src; git -c user.name=a -c user.email=a@example.org commit -qm one
        sed -i s/define/x/ src/x*.h; rm -r src; git checkout -q .; git fsck; diff -r src {b}/lower/src
        echo kept > first; ln first second; rm first; grep kept second""",
    )
    return (seen := (b / "upper/second").read_text()) == "kept\n", seen


@case("C2252")
def files_that_change_names_in_fuse_overlayfs_stay_readable(cluster, a, _):
    def poll(path):
        while True:
            outcome(os.stat, path)

    merged = with_fuse_overlayfs(cluster, a)
    x, y = pair = merged / "x", merged / "y"
    looks = [path.write_text(path.name) and start(poll, path) for path in pair]
    for _ in range(21):
        exchange(x, y), os.rename(x, merged / "staged"), os.rename(merged / "staged", x)
    end(*looks)
    return (seen := [outcome(path.read_text) for path in pair]) == ["y", "x"], seen


@case("C1008")
def a_core_dump_is_whole_on_a_mount_and_in_fuse_overlayfs(cluster, a, _):
    def dump_in(top):
        (job := top / "job").mkdir()
        subprocess.run(
            ["prlimit", "--core=unlimited", sys.executable, "-c", "import os; os.abort()"], cwd=job, check=False
        )
        return sum(len(path.read_bytes()) for path in job.iterdir())

    local, *sizes = map(dump_in, (cluster.folder, a, with_fuse_overlayfs(cluster, a)))
    assert local, "this machine's core_pattern names no file in the working directory"
    return min(sizes) > 0.9 * local, f"the core files have {sizes} bytes, and {local} on a disk"


@case("C2440")
def a_mount_gives_no_handles_for_nfs_to_export(_cluster, a, _):
    """Linux lets it say so from 6.9 on."""
    (a / "file").touch()
    handle = ctypes.create_string_buffer((128).to_bytes(4, sys.byteorder), 136)
    seen = outcome(checked, LIBC.name_to_handle_at(-100, bytes(a / "file"), handle, ctypes.byref(ctypes.c_int()), 0))
    can_say_so = [int(part) for part in platform.release().split(".")[:2]] >= [6, 9]
    return seen == ("ENOTSUP" if can_say_so else None), seen
