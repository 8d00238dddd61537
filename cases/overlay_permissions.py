"""An overlay on a mount must keep its users apart as one on a disk does.

SEED and STEPS in the environment vary the random case.
"""

import os
import random
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from access import mount_with, result_of
from containers import LIBC, OWNER, apart, checked, like_a_disk, outcome
from rig import case
from snap_directories import ALICE, shell

ACCESS, NO_ID = "system.posix_acl_access", 0xFFFFFFFF
OWNER_ENTRY, USER, OWNING_GROUP, GROUP, MASK, OTHERS = 1, 2, 4, 8, 16, 32


def in_an_overlay(top, work, mapped=None):
    """What work(merged) returns, in a namespace of its own."""

    def run():
        for layer in "lower", "upper", "work", "merged":
            (home / layer).mkdir()
        options = f"lowerdir={home}/lower,upperdir={home}/upper,workdir={home}/work" + ",userxattr" * bool(mapped)
        checked(LIBC.mount(b"none", bytes(home / "merged"), b"overlay", 0, options.encode()))
        return work(home / "merged")

    (home := top / f"home{mapped}").mkdir()
    os.chown(home, OWNER, OWNER)
    return apart(run, mapped=mapped)


def as_member(user, groups, call, *arguments):
    """User 0 alone keeps the process's capabilities over files."""
    os.setgroups(groups), LIBC.setfsgid(user), LIBC.setfsuid(user)
    try:
        return outcome(call, *arguments)
    finally:
        LIBC.setfsuid(0), LIBC.setfsgid(0), os.setgroups([])


def set_list(path, mode, group=None):
    entries = [(OWNER_ENTRY, mode >> 6 & 7, NO_ID), (OWNING_GROUP, mode >> 3 & 7, NO_ID), (OTHERS, mode & 7, NO_ID)]
    entries[2:2] = [(GROUP, 7, group), (MASK, 7, NO_ID)] if group else []
    os.setxattr(path, ACCESS, struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries))


def append(path):
    with open(path, "ab") as file:
        file.write(b"more")


def allocate(path):
    with open(path, "r+b") as file:
        os.posix_fallocate(file.fileno(), 0, 8192)


def rights(path):
    found = path.stat()
    return oct(found.st_mode), found.st_uid, found.st_gid


@case("H1410")
def an_overlay_goes_by_the_mode_that_a_list_has_set(cluster, a, _):
    def work(top):
        (top / "file").touch(), (top / "dir").mkdir()
        answers = []
        for mode in 0o700, 0o755, 0o700:
            set_list(top / "file", mode), set_list(top / "dir", mode)
            answers += [as_member(5, [], (top / "file").read_bytes), as_member(5, [], os.listdir, top / "dir")]
        return answers

    return like_a_disk(cluster, a, lambda top: in_an_overlay(top, work) + in_an_overlay(top, work, 100))


@case("H1412")
def a_users_write_in_an_overlay_clears_set_id_bits(cluster, a, _):
    def work(top):
        answers = []
        for change in append, allocate, lambda path: path.write_bytes(b"x"), lambda path: os.truncate(path, 2):
            for user in 0, 5:
                (path := top / str(len(answers))).write_bytes(b"a program")
                os.chown(path, 0, 5), path.chmod(0o6775)
                answers.append((as_member(user, [], change, path), rights(path)))
        # The overlay runs a program by its own copy of the mode, which `stat` does not show.
        subprocess.run(["install", "-m", "4777", "/usr/bin/id", top / "id"], check=True)
        as_member(5, [], append, top / "id")
        return [*answers, subprocess.check_output([top / "id", "-u"], user=5)]

    return like_a_disk(cluster, a, lambda top: in_an_overlay(top, work) + in_an_overlay(top, work, 100))


@case("H1412")
def a_write_by_root_without_its_capability_clears_set_id_bits(cluster, a, _):
    def work(top):
        shell(top, "echo a | tee one two three; chmod 6755 one two three; echo b >> three")
        shell(top, "setpriv --bounding-set -fsetid sh -c 'echo b >> one; truncate -s 1 two'")
        return [rights(top / name) for name in ("one", "two", "three")]

    return like_a_disk(cluster, a, work)


@case("C1413")
def a_list_lets_a_member_into_a_set_gid_directory_of_an_overlay(cluster, a, _):
    def work(top):
        (project := top / "project").mkdir()
        os.chown(project, 0, 50), project.chmod(0o2750), set_list(project, 0o750, group=51), project.chmod(0o2770)
        makers = {"member": (5, [51]), "primary": (51, []), "stranger": (6, [])}
        return [
            (as_member(*who, (project / name).mkdir), outcome(rights, project / name)) for name, who in makers.items()
        ]

    return like_a_disk(cluster, a, lambda top: in_an_overlay(top, work))


@case("H1410")
def several_users_random_calls_in_an_overlay_are_as_on_a_disk(cluster, a, _):
    groups = {0: [], 5: [50], 6: [51], 7: [50, 51]}
    modes = [0o777, 0o777, 0o2777, 0o6777, 0o1777, 0o2770, 0o4775, 0o2767, 0o750, 0o700]

    def work(top):
        dice, answers = random.Random(int(os.environ.get("SEED", "0"))), []
        for _ in range(int(os.environ.get("STEPS", "500"))):
            one, other = (top.joinpath(*dice.choices("ab", k=dice.choice([1, 2, 2]))) for _ in range(2))
            mode, (user, heir), group = dice.choice(modes), dice.choices(list(groups), k=2), dice.choice([50, 51])
            call, *arguments = dice.choice(
                [
                    (os.mkdir, one.parent if one.parent != top else one, mode),
                    (os.rmdir, one),
                    (os.unlink, one),
                    (os.rename, one, other),
                    (append, one),
                    (append, one),
                    (one.read_bytes,),
                    (os.truncate, one, 1),
                    (os.chmod, one, mode),
                    (os.chown, one, heir, group),
                    (set_list, one, mode, dice.choice([None, group])),
                ]
            )
            result = as_member(user, groups[user], call, *arguments)
            answers.append((len(answers), user, call.__name__, result, outcome(rights, one)))
        return answers

    return like_a_disk(cluster, a, lambda top: in_an_overlay(top, work) + in_an_overlay(top, work, 100))


@case("H1411")
def no_mount_lets_others_in_without_the_kernels_checks(cluster, _a, _b):
    def remove_roots_file(top):
        top.chmod(0o1777), (top / "roots").touch()
        return as_member(5, [], (top / "roots").unlink)

    shared, private = (mount_with(cluster, option, option) for option in ("allow_other", "noallow_other"))
    (asked := cluster.folder / "asked").mkdir()
    cluster.undo.append(["umount", "-l", asked])
    untraced = ["setpriv", "--bounding-set", "-sys_ptrace", *cluster.command]
    refusal = subprocess.run(
        [*untraced, "mount", asked, "-o", "nodefault_permissions"], capture_output=True, text=True, check=False
    )
    if "needs the kernel's checks" not in refusal.stderr:
        return False, f"a mount that cannot read stacks said {refusal.stderr!r}"
    cluster.run("mount", asked, "-o", "nodefault_permissions").check_returncode()
    shell(shared, "mkdir -m 700 closed; mkdir one two merged")
    layers = f"lowerdir={private}/one:{private}/two".encode()
    seen = [
        in_an_overlay(asked, remove_roots_file),
        result_of(ALICE, lambda: checked(LIBC.inotify_add_watch(LIBC.inotify_init(), bytes(asked / "closed"), 0x100))),
        apart(lambda: outcome(checked, LIBC.mount(b"none", bytes(private / "merged"), b"overlay", 0, layers))),
    ]
    return seen == ["EPERM", "EACCES", "EINVAL"], seen


def status_of(folder, script):
    return subprocess.run(["bash", "-ec", script], cwd=folder, check=False, timeout=300).returncode


@case("H1416")
def clearing_set_id_bits_undoes_no_other_nodes_chmod(cluster, a, b):
    """Whichever comes first, the mode must end as 600. The pauses only vary that."""
    (a / "tool").write_text("x")
    writer = f"exec 3<> {a}/tool; while read; do echo >&3; echo; done"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    job, modes = subprocess.Popen(["setpriv", "--bounding-set", "-fsetid", "bash", "-c", writer], **pipes), set()
    for turn in range(200):
        (b / "tool").chmod(0o4755), (a / "tool").stat()
        job.stdin.write(b"\n"), time.sleep(turn % 10 / 10_000)
        (b / "tool").chmod(0o600), job.stdout.readline()
        modes.add(oct((b / "tool").stat().st_mode & 0o7777))
    job.kill()
    return modes == {"0o600"}, modes


@case("C1417")
def lists_can_be_set_in_an_overlay_that_covers_or_outlives_its_layers_path(cluster, a, _):
    copies = "cp -a src copy; touch listed/new; setfacl -m u:5:rwx src/file src; setfacl -m u:6:r $PWD/listed"

    def work(name, place, is_last=False):
        (home := a / name).mkdir()
        shell(home, "mkdir -p lower/{src,listed} upper work; echo x > lower/src/file; setfacl -m u:5:rx lower/listed")
        layers = f"lowerdir={home}/lower,upperdir={home}/upper,workdir={home}/work"
        shell("/", f"mkdir -p {home / place}; mount -t overlay none -o {layers} {home / place}")
        if is_last:
            shell("/", f"nsenter -m -t {os.getppid()} umount -l {a}")
        status = status_of(home / place, copies)
        shell("/", f"umount {home / place}")
        return status

    seen = [work("one", "upper"), work("two", "."), apart(work, "three", cluster.folder / "merged", True)]
    return seen == [0] * 3, seen


@case("C1417")
def a_list_can_be_set_in_an_overlay_while_a_directory_above_is_renamed(_cluster, a, _):
    def work(top):
        def move():
            for _ in range(200):
                os.rename(top / "x", top / "y"), os.rename(top / "y", top / "x")

        (top / "x/inner").mkdir(parents=True)
        inner, seen = os.open(top / "x/inner", os.O_RDONLY), set()
        with ThreadPoolExecutor() as threads:
            mover = threads.submit(move)
            while not (mover.done() and seen):
                seen |= {outcome(set_list, inner, mode) for mode in (0o750, 0o700)}
        return seen | {mover.result()}

    seen = in_an_overlay(a, work)
    return seen == {None}, seen


@case("H1412")
def a_list_that_a_non_member_sets_in_an_overlay_clears_set_gid(cluster, a, _):
    def work(top):
        answers = []
        for user, groups in (5, []), (5, [50]), (0, []):
            (path := top / str(len(answers))).touch(), os.chown(path, 5, 50), path.chmod(0o2750)
            answers.append((as_member(user, groups, set_list, path, 0o777), rights(path)))
        return answers

    return like_a_disk(cluster, a, lambda top: in_an_overlay(top, work) + in_an_overlay(top, work, 100))


@case("C1418")
def an_overlays_copy_keeps_set_id_bits_and_capabilities(cluster, a, _):
    net_raw = struct.pack("<5I", 0x2000001, 1 << 13, 0, 0, 0)

    def work(home):
        shell(home, "mkdir lower upper work merged; install -m 6755 /bin/true lower/su; cp /bin/true lower/ping")
        os.setxattr(home / "lower/ping", "security.capability", net_raw)
        shell(home, "mount -t overlay none -o lowerdir=lower,upperdir=upper,workdir=work merged")
        shell(home / "merged", "mv su moved; touch -h ping")
        return [rights(home / "merged/moved"), outcome(os.getxattr, home / "merged/ping", "security.capability")]

    return like_a_disk(cluster, a, lambda home: apart(work, home))


@case("C1422")
def a_members_write_in_a_users_overlay_keeps_a_set_gid_bit_that_grants_nothing(cluster, a, _):
    def work(top):
        (path := top / "file").touch(), os.chown(path, 5, 5), path.chmod(0o2767)
        return [(as_member(5, [50], append, path), rights(path))]

    return like_a_disk(cluster, a, lambda top: in_an_overlay(top, work, 100))
