"""A mount of the live tree sees and traces its callers, or does not start. It serves none that it cannot see."""

import fcntl
import mmap
import multiprocessing
import multiprocessing.reduction
import os
import resource
import shutil
import signal
import subprocess
from pathlib import Path

from library.commands import snapshot
from library.mounts import denying, mount_by, mount_with
from library.namespaces import NEW_MOUNTS
from library.processes import start
from library.rig import case, create, descend, needs_an_old_kernel
from library.syscalls import LIBC, bind, checked, outcome
from library.users import ALICE, result_of, shell
from library.waiting import soon

APART = ["unshare", "--pid", "--fork", "--kill-child"]
# `fusermount3` wants a user who has a name.
NOBODY = 65534
AS_A_MEMBER = ["setpriv", "--reuid", str(NOBODY), "--regid", str(NOBODY), "--groups", "77"]


def without(capabilities):
    return ["setpriv", f"--bounding-set={capabilities}"]


def refusal_of(cluster, wrapper, *options):
    (path := cluster.folder / "refused").mkdir(exist_ok=True)
    cluster.undo.append(["umount", "-lq", path])
    ran = subprocess.run(
        [*wrapper, *cluster.command, "mount", path, *options], capture_output=True, text=True, check=False
    )
    return "it mounted" if ran.returncode == 0 or path.is_mount() else ran.stderr


@case("B1033")
def a_mount_that_cannot_trace_does_not_start_and_says_what_it_lacks(cluster, *_):
    ways = {
        "lacks CAP_SYS_PTRACE.": [without("-sys_ptrace")],
        "lacks CAP_SYS_ADMIN.": [without("-sys_admin")],
        "lacks CAP_DAC_OVERRIDE.": [without("-dac_override,-dac_read_search")],
        "lacks CAP_SYS_ADMIN and CAP_SYS_PTRACE.": [without("-sys_admin,-sys_ptrace"), "-o", "ro,noallow_other"],
        "own user namespace": [["unshare", "--user", "--map-root-user", "--mount"]],
    }
    wrong = {wanted: said for wanted, way in ways.items() if wanted not in (said := refusal_of(cluster, *way))}
    return not wrong, wrong


@case("C2441")
def a_mount_that_may_look_only_at_itself_does_not_start(cluster, *_):
    said = {file: refusal_of(cluster, denying(cluster, file)) for file in ("syscall", "stack", "mem")}
    return all(f"/proc/PID/{file} of its own child" in said[file] for file in said), said


@case("C2442")
def dot_dot_follows_a_move_though_tracing_was_forbidden_after_the_start(cluster, _, b):
    c = mount_by(cluster, "c", denying(cluster, "syscall,stack,mem", since=cluster.folder / "hardened"))
    shell(b, "mkdir -p old/job new; touch old/result new/result"), (cluster.folder / "hardened").touch()
    shell(c / "old/job", f"mv {b}/old/job {b}/new; rm ../result")
    left = [str(path.relative_to(b)) for path in b.glob("*/result")]
    return left == ["old/result"], f"it left {left}"


@case("C2446")
def dot_dot_is_right_or_refused_if_the_helper_cannot_start(cluster, _, b):
    seen = []
    for spare in range(3):
        shell(b, f"mkdir -p {spare}/old/job {spare}/new; touch {spare}/{{old,new}}/result")
        node = cluster.mount(f"node{spare}")
        pid, job = cluster.mounts[node].pid, os.open(node / f"{spare}/old/job", os.O_PATH)
        os.rename(b / f"{spare}/old/job", b / f"{spare}/new/job")
        used, limits = set(map(int, os.listdir(f"/proc/{pid}/fd"))), resource.prlimit(pid, resource.RLIMIT_NOFILE)
        free = [number for number in range(max(used) + 5) if number not in used]
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (free[spare], limits[1]))
        removal = start(outcome, lambda job=job: os.unlink("../result", dir_fd=job))
        # It may also wait until there are descriptors again.
        removal.join(10), resource.prlimit(pid, resource.RLIMIT_NOFILE, limits), removal.join(120)
        seen.append((b / f"{spare}/old/result").exists())
    return all(seen), f"the old parent's file was kept: {seen}"


def let_users_mount(cluster):
    """In this case's own mount namespace."""
    (device := cluster.folder / "device").mkdir()
    shell(device, "mount -t tmpfs none .; mknod -m 666 $PWD/fuse c 10 229; mount --bind $PWD/fuse /dev/fuse")
    cluster.undo.append(["umount", "-l", device])


@case("C30")
def an_ordinary_user_can_mount_a_snapshot_and_a_sealed_tree_but_nothing_live(cluster, a, _):
    shell(a, "mkdir -p tree/dir; install -m 640 -g 77 /bin/sh tree/dir/ours; install -m 604 -g 77 /bin/sh tree/dir/not")
    snapshot(cluster, "create", "s"), cluster.run("seal", "/tree").check_returncode(), let_users_mount(cluster)
    (home := cluster.folder / "home").mkdir()
    cluster.run("credential", "issue", "user", "--out", home / "kit").check_returncode()
    # The local store stands for a pool to which the user has a key.
    shell(cluster.folder, "chmod a+x cluster cluster/store; chmod -R a+rwX cluster/store/data")
    shutil.copy(cluster.binary, home / "rankfs"), shell(home, f"mkdir past sealed live; chown -R {NOBODY}:{NOBODY} .")
    cluster.undo.append(["umount", "-lq", home / "past", home / "sealed", home / "live"])
    script = """mount() { ./rankfs --cluster kit mount "$@"; }
        mount past --snapshot s; mount sealed --sealed /tree
        for dir in past/tree/dir sealed/dir; do
            cmp $dir/../dir/ours /bin/sh; [ -r $dir/ours -a ! -w $dir/ours -a ! -r $dir/not ]; cat $dir/not && exit 1
        done
        fusermount3 -u past; fusermount3 -u sealed; echo done; mount live"""
    ran = subprocess.run([*AS_A_MEMBER, "bash", "-ec", script], cwd=home, capture_output=True, text=True, check=False)
    return ran.stdout == "done\n" and "Mount as root" in ran.stderr, ran.stderr


def inside(cluster, mount, work):
    """What work() returns in that mount's PID namespace."""
    ours, theirs = multiprocessing.Pipe()

    def enter():
        checked(LIBC.setns(os.open(f"/proc/{cluster.mounts[mount].pid}/ns/pid_for_children", os.O_RDONLY), 0))
        if os.fork() == 0:
            theirs.send(work()), os._exit(0)
        os.wait()

    (process := multiprocessing.Process(target=enter)).start()
    theirs.close(), process.join()
    return ours.recv()


@case("H13")
def a_mount_in_a_private_pid_namespace_serves_only_its_own_and_says_so(cluster, _, b):
    shell(b, "mkdir -m 750 group; echo x > group/file; chgrp 77 group")
    c = mount_by(cluster, "c", APART)
    calls = [(os.stat, c / "group"), (os.listdir, c), (os.mkdir, c / "new"), (create, c / "new"), (os.chmod, c, 0o700)]
    refusals = {outcome(*call) for call in calls}
    member = inside(cluster, c, lambda: subprocess.check_output([*AS_A_MEMBER, "cat", c / "group/file"]))
    is_said = soon(lambda: "outside its PID namespace get EACCES" in cluster.run("status").stdout, 60)
    still_work = [os.statvfs(c).f_bsize > 0, c.is_mount(), subprocess.run(["umount", c], check=False).returncode == 0]
    seen = [refusals, member, is_said, still_work, os.listdir(b)]
    return seen == [{"EACCES"}, b"x\n", True, [True] * 3, ["group"]], seen


@case("B23")
def an_outsider_can_only_save_what_an_insider_has_opened(cluster, _, b):
    c = mount_by(cluster, "c", APART)
    ours, theirs = multiprocessing.Pipe()

    def write_and_pass():
        os.write(file := create(c / "file"), b"kept")
        multiprocessing.reduction.send_handle(theirs, file, 0)

    inside(cluster, c, write_and_pass)
    file = multiprocessing.reduction.recv_handle(ours)
    calls = [(os.write, b"lost"), (os.ftruncate, 0), (os.fchmod, 0), (fcntl.flock, fcntl.LOCK_EX), (os.fstat,)]
    seen = [{outcome(call, file, *rest) for call, *rest in calls}, outcome(os.fsync, file), outcome(os.close, file)]
    seen.append((b / "file").read_bytes())
    return seen == [{"EACCES"}, None, None, b"kept"], seen


@case("B23")
def an_insiders_stores_are_written_back_though_the_kernel_names_no_caller(cluster, _, b):
    c = mount_by(cluster, "c", APART)
    (b / "file").write_bytes(b"old")

    def store():
        with mmap.mmap(create(c / "file"), 0) as mapping:
            mapping[:] = b"new"
            mapping.flush()

    inside(cluster, c, store)
    return (seen := (b / "file").read_bytes()) == b"new", seen


@case("C2445")
def an_insider_can_mount_an_image_through_a_loop_device(cluster, _, b):
    shell(cluster.folder, "mkdir image place; echo kept > image/file; truncate -s 16M img; mkfs.ext4 -qd image img")
    shutil.copy(cluster.folder / "img", b / "img")
    c = mount_by(cluster, "c", APART)
    script = f"cd {cluster.folder}; mount -o loop,ro {c}/img place && cat place/file; umount place"
    seen = inside(cluster, c, lambda: subprocess.getoutput(script))
    return seen == "kept", seen


@case("C30")
def a_sealed_trees_mount_serves_callers_from_outside_its_pid_namespace(cluster, a, _):
    shell(a, "mkdir -p tree/group; echo x > tree/group/file; chgrp 77 tree/group; chmod 750 tree/group")
    cluster.run("seal", "/tree").check_returncode()
    file = mount_by(cluster, "c", APART, "--sealed", "/tree") / "group/file"
    seen = [subprocess.check_output([*AS_A_MEMBER, "cat", file]), result_of(ALICE, file.read_bytes)]
    return seen == [b"x\n", "EACCES"], seen


@case("H1411")
def the_kernel_checks_permissions_on_every_mount(cluster, *_):
    mounts = [mount_with(cluster, f"c{n}", f"{it}allow_other,nodefault_permissions") for n, it in enumerate(["", "no"])]
    table = Path("/proc/self/mounts").read_text().splitlines()
    seen = [",default_permissions" in line for line in table for path in mounts if f" {path} " in line]
    return seen == [True, True], seen


@case("H3204")
def a_bind_survives_an_outsiders_refused_look(cluster, _, b):
    shell(b, "mkdir -p job/input plain")
    c = mount_by(cluster, "c", APART)
    inside(cluster, c, lambda: (bind(c / "job/input", c / "job/input", "-o", "ro"), (c / "plain").exists()))
    refusals = [outcome(os.stat, c / name) for name in ("job", "plain")]
    seen = refusals, inside(cluster, c, lambda: outcome(os.mkdir, c / "job/input/spoilt"))
    return seen == (["ENOMEM", "EACCES"], "EROFS"), seen


@case("C3208")
@needs_an_old_kernel
def a_process_with_a_very_deep_root_holds_up_no_renamed_file(cluster, _, b):
    """It needs a guest to itself, since that process upsets every mount of an earlier release that can see it."""
    c = mount_by(cluster, "c", APART)
    (b / "old").write_text("result")

    def sit_in_a_deep_root(is_ready):
        checked(LIBC.unshare(NEW_MOUNTS)), os.fchdir(descend(cluster.folder, 18, "d" * 250)), os.chroot(".")
        is_ready.set(), signal.pause()

    def work():
        stranger = start(sit_in_a_deep_root, is_ready := multiprocessing.Event())
        assert is_ready.wait(60) and (c / "old").exists()
        os.rename(b / "old", b / "new")
        return [outcome(lambda name=name: os.stat(c / name).st_size) for name in ("new", "old")], stranger.kill()

    seen = inside(cluster, c, work)[0]
    return seen == [6, "ENOENT"], seen
