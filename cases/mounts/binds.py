"""What a container has mounted on a mount's files and directories, through another node's renames and seals."""

import os
import subprocess
import time
from pathlib import Path

from library.mounts import mount_with
from library.namespaces import apart
from library.processes import start
from library.rig import case, expected_to_fail, on
from library.servers import rank_1_stopped
from library.syscalls import LIBC, bind, checked, outcome
from library.users import result_of, shell

MS_BIND = 0x1000


@case("C1414")
def a_seal_leaves_binds_and_overlays_alone(cluster, a, b):
    shell(a, "mkdir bound layer; echo hidden > bound/settings; echo library > layer/code; ln -s code layer/link")
    shell(cluster.folder, "mkdir upper work merged; echo own > settings")

    def after_a_seal(tree, *paths):
        assert all(path.read_text() for path in paths)
        cluster.run("seal", b / tree).check_returncode()
        (a / tree).stat()
        return [outcome(path.read_text) for path in paths * 2]

    def work():
        bind(cluster.folder / "settings", a / "bound/settings")
        seen = after_a_seal("bound", a / "bound/settings")
        shell(cluster.folder, f"mount -t overlay none -o lowerdir={a}/layer,upperdir=upper,workdir=work merged")
        return seen + after_a_seal("layer", cluster.folder / "merged/code", cluster.folder / "merged/link")

    seen = apart(work)
    return seen == ["own\n"] * 2 + ["library\n"] * 4, seen


@case("H1415")
def a_file_that_is_bound_read_only_stays_so_through_another_nodes_rename(cluster, a, b):
    """Each file's directory goes too, so its bind cannot follow."""
    shell(a, "mkdir 0 1 2; echo good | tee 0/back 1/moved 2/hidden other")

    def changes(path):
        calls = [(path.write_text, "bad"), (path.chmod, 0o777), (os.link, path, a / "link"), (path.unlink,)]
        return {outcome(*call) for call in [*calls, (os.rename, a / "other", path), (os.truncate, path, 0)]}

    def work():
        for name in "0/back", "1/moved":
            bind(a / name, a / name, "-o", "ro")
        bind("/dev/null", a / "2/hidden")
        shell(b, "mv 0/back back; mv 1/moved moved.new; mv 2/hidden hidden.new; rmdir 0 1 2")
        assert not any((a / name).exists() for name in "012")
        refusals = [changes(a / "back"), changes(a / "moved.new"), outcome((a / "hidden.new").read_text)]
        outside = ["nsenter", "-m", "-t", str(os.getppid()), "touch", a / "back"]
        return [*refusals, outcome((a / "back").read_text), subprocess.run(outside, check=False).returncode]

    seen = [*apart(work), apart(outcome, (a / "back").write_text, "new")]
    return seen == [{"EROFS"}, {"EROFS"}, "EACCES", "good\n", 0, 3], seen


@case("H1415")
def a_bind_follows_its_file_through_another_nodes_rename(cluster, a, b):
    (a / "settings").write_text("hidden"), (cluster.folder / "settings").write_text("own")

    def work():
        bind(cluster.folder / "settings", a / "settings")
        os.rename(b / "settings", b / "renamed")
        return outcome((a / "renamed").read_text)

    seen = apart(work)
    return seen == "own", seen


@case("H13")
def a_bind_that_is_newer_than_the_last_search_survives_a_rename(_cluster, a, b):
    rounds = 20
    shell(a, f"for n in $(seq {rounds}); do mkdir -p plain$n job$n/ref; done; mkdir source; touch source/bound")

    def work():
        lost = 0
        for n in range(1, rounds + 1):
            # That has the mount search, just before the bind is made.
            os.rename(b / f"plain{n}", b / f"plain{n}.new"), (a / f"plain{n}").exists()
            checked(LIBC.mount(bytes(a / "source"), bytes(a / f"job{n}/ref"), None, MS_BIND, None))
            os.rename(b / f"job{n}", b / f"job{n}.new"), outcome(os.stat, a / f"job{n}")
            lost += not (a / f"job{n}.new/ref/bound").exists()
        return lost

    lost = apart(work)
    return not lost, f"{lost} of {rounds} binds were lost"


@case("H13")
def a_bind_survives_its_directorys_visit_outside_the_mount(cluster, _, b):
    shell(b, "mkdir -p lab/job/ref")
    lab = mount_with(cluster, "lab", "root=/lab")

    def work():
        bind(lab / "job/ref", lab / "job/ref", "-o", "ro")
        os.rename(b / "lab/job", b / "job"), (lab / "job").exists(), os.rename(b / "job", b / "lab/job")
        return outcome((lab / "job/ref/new").touch)

    seen = apart(work)
    return seen == "EROFS", seen


@case("H2052")
def a_chrooted_jobs_binds_survive_a_rename_elsewhere(cluster, a, b):
    """No process of its namespace is outside that root, so none has a table of mounts that shows this one."""
    shell(a, "mkdir -p job/root/{usr,in}; cd job/root; echo input > in/f; ln -s usr/{bin,lib,lib64} .")
    script = """mount --bind /usr "$0/usr"; mount --bind -o ro "$0/in" "$0/in"
        exec chroot "$0" /bin/bash -c 'echo ready; read; echo spoilt >> /in/f; test -d /usr/bin && echo kept'"""
    command = ["unshare", "-m", "sh", "-ec", script, a / "job/root"]
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    assert job.stdout.readline() == "ready\n"
    os.rename(b / "job", b / "running"), outcome(os.stat, a / "job")
    seen = job.communicate("\n")[0], (b / "running/root/in/f").read_text()
    return seen == ("kept\n", "input\n"), seen


@case("C1419")
@on(lambda _: ["--standbys", 0])
def a_container_keeps_a_bound_files_other_names(cluster, a, b):
    shell(b, "mkdir near far; echo good | tee near/paused")
    cluster.run("pin", "/far", 1).check_returncode()
    shell(b, "ln near/* far; sync far")

    def work():
        bind(a / "far/paused", a / "far/paused", "-o", "ro")
        with rank_1_stopped(cluster):
            # Until the cache no longer answers for that rank.
            while result_of(0, os.stat, a / "far/paused", patience=1) != "no answer":
                pass
            (a / "near/paused").stat()
        return [outcome((a / path).write_text, "new") for path in ("far/paused", "near/paused")]

    seen = apart(work)
    return seen == ["EROFS", 3], seen


def write_after(moves, a, b):
    """What a container gets that has `input` bound read-only, and writes to `renamed` once another node has run that."""

    def work():
        bind(a / "input", a / "input", "-o", "ro"), (a / "input").read_text(), shell(b, moves)
        return outcome((a / "renamed").write_text, "bad")

    return apart(work)


@case("C1419")
@expected_to_fail
def a_container_keeps_a_bound_files_other_name_once_the_bound_one_is_removed(_cluster, a, b):
    """It is refused, since nothing tells this from `so_does_one_that_loses_that_name_too`, which would lose data."""
    shell(b, "echo good > input; ln input renamed")
    return (seen := write_after("rm input", a, b)) == 3, seen


@case("H1702")
def a_bound_file_with_other_links_stays_read_only_through_a_rename(_cluster, a, b):
    shell(a, "mkdir 0 1 2 3; echo good | tee 0/input 1/input 2/input 3/input; ln 0/input 0/cached")
    shell(a, "for home in 1 2 3; do for n in $(seq 60); do ln $home/input $home/$n; done; done")
    seen = [write_after("mv input renamed; rm -f cached", a / home, b / home) for home in "0123"]
    return set(seen) == {"EROFS"}, seen


@case("H1420")
def a_bind_stays_read_only_when_its_old_directory_leaves_too(_cluster, a, b):
    ways = [
        ("in/data", "mv in/data done; rm -r in", "done/data"),
        ("in/data", "mv in/data done; mv in old", "done/data"),
        ("in/data", "mv in old; mkdir in; mv old/data in", "in/data"),
        ("in/job/ref", "mv in/job done; rm -r in", "done/job/ref/new"),
    ]

    def work(home, bound, moves, new):
        shell(a, f"mkdir -p {home}/in/job/ref {home}/done; echo good > {home}/in/data")
        bind(a / home / bound, a / home / bound, "-o", "ro")
        shell(b / home, moves), outcome(os.stat, a / home / bound)
        return outcome((a / home / new).write_text, "bad")

    seen = [apart(work, str(n), *way) for n, way in enumerate(ways)]
    return set(seen) == {"EROFS"}, seen


@case("C1414")
def a_seal_spares_an_overlays_file_of_a_hundred_names(cluster, a, b):
    shell(a, "mkdir layer; echo box > layer/0; for n in $(seq 99); do ln layer/0 layer/$n; done")

    def work():
        shell(
            cluster.folder,
            f"mkdir empty merged; mount -t overlay none -o lowerdir={a}/layer:empty merged; cat merged/*",
        )
        cluster.run("seal", b / "layer").check_returncode(), (a / "layer").stat()
        return {outcome((cluster.folder / f"merged/{n}").read_text) for n in range(100)}

    seen = apart(work)
    return seen == {"box\n"}, seen


@case("C1414")
def a_seal_just_after_a_rename_leaves_a_bind_alone(cluster, a, b):
    def work():
        seen = set()
        for n in range(5):
            shell(a, f"mkdir old{n}; echo hidden > old{n}/settings"), bind("/dev/null", a / f"old{n}/settings")
            cluster.run("seal", b / f"old{n}").check_returncode()
            os.rename(b / f"old{n}", b / f"new{n}"), outcome(os.stat, a / f"old{n}")
            seen.add((a / f"new{n}/settings").read_text())
        return seen

    seen = apart(work)
    return seen == {""}, seen


@case("H1415")
def a_lost_binds_refusal_outlasts_the_containers_first_process(_cluster, a, b):
    shell(a, "echo good > input")
    script = f"""mount --bind -o ro input input; mv {b}/input {b}/moved; test -e input
        (while kill -0 $$; do sleep 0.1; done; echo bad > moved) &"""
    first = subprocess.Popen(["unshare", "-m", "sh", "-c", script], cwd=a, stderr=subprocess.PIPE, text=True)
    first.wait()
    said = first.stderr.read()
    return (b / "moved").read_text() == "good\n" and "Read-only" in said, said


@case("H1415")
def a_covered_file_stays_hidden_through_a_rename_and_a_seal(cluster, a, b):
    def work():
        shell(a, "mkdir tree; echo hidden > tree/key"), bind("/dev/null", a / "tree/key")
        os.rename(b / "tree/key", b / "tree/moved"), cluster.run("seal", b / "tree").check_returncode()
        return outcome((a / "tree/moved").read_text)

    seen = apart(work)
    return seen == "EACCES", seen


def repeated(call, *arguments):
    """The first use of an old name may be interrupted."""
    said = outcome(call, *arguments)
    return outcome(call, *arguments) if said == "EINTR" else said


@case("H1415")
def a_files_bind_follows_in_the_mounts_own_namespace(cluster, a, b):
    ways = [
        ("mv input new", "new"),
        ("mv input out/new", "out/new"),
        ("mv input other", "other"),
        ("mv input new; test ! -e $HERE/input", "new"),
        ("mv input new; test ! -e $HERE/input; mv new input", "input"),
        ("mv input new; echo next > input; grep -q next $HERE/input", "new"),
        ("mv input new; test -e $HERE/new; mv new out/last; test ! -e $HERE/new", "out/last"),
        ("mv input new; until mkdir $HERE/input; do :; done", "new"),
    ]
    seen = []
    for n, (moves, new) in enumerate(ways):
        shell(a, f"mkdir -p {n}/out; echo good | tee {n}/input {n}/other")
        bind((home := a / str(n)) / "input", home / "input", "-o", "ro")
        shell(b / str(n), f"HERE={home}; {moves}")
        seen.append(outcome((home / new).write_text, "bad"))
        subprocess.run(["umount", "-q", home / new], check=False), (home / new).write_text("free")
    return set(seen) == {"EROFS"}, seen


@case("H1415")
def a_bind_whose_file_is_not_found_again_can_be_unmounted(_cluster, a, b):
    (a / "key").write_text("hidden"), bind("/dev/null", a / "key")
    os.rename(b / "key", b / "moved")
    assert repeated(os.stat, a / "key") == "ENOENT"
    parked = [line.split()[4] for line in Path("/proc/self/mountinfo").read_text().splitlines() if f"{a}/" in line]
    subprocess.run(["umount", *parked], check=bool(parked))
    seen = [len(parked), os.listdir(b), (a / "moved").read_text()]
    return seen == [1, ["moved"], "hidden"], seen


@case("H13")
def binds_survive_an_exchange_of_their_directories(_cluster, a, b):
    shell(a, "mkdir -p one/ref two/ref first second; touch first/1 second/2")

    def work():
        bind(a / "first", a / "one/ref"), bind(a / "second", a / "two/ref")
        shell(b, "mv one spare; mv two one; mv spare two")
        return [repeated(os.listdir, a / name / "ref") for name in ("one", "two")]

    seen = apart(work)
    return seen == [["2"], ["1"]], seen


@case("A1708")
def moving_a_bind_renames_no_file_of_a_directory_that_has_just_come_there(_cluster, a, b):
    """The race is lost about once in ten rounds."""

    def poll(path):
        while True:
            outcome(os.stat, path)

    def work(here, there, pause):
        bind(here / "batch/input", here / "batch/input", "-o", "ro")
        poller = start(poll, here / "batch/done")
        time.sleep(0.03), os.rename(there / "batch/input", there / "batch/done"), time.sleep(pause)
        os.rename(there / "batch", there / "old"), os.rename(there / "next", there / "batch")
        time.sleep(0.15), poller.kill(), poller.join()

    for n in range(40):
        shell(b, f"mkdir -p {n}/batch {n}/next; touch {n}/batch/input {n}/next/input {n}/next/done")
        apart(work, a / str(n), b / str(n), n / 500)
        if (names := sorted(os.listdir(b / f"{n}/batch"))) != ["done", "input"]:
            return False, f"in round {n} the next batch had {names}"
    return True, "no batch lost a file"


@case("H1415")
def a_bind_of_a_file_with_two_names_follows_in_the_mounts_own_namespace(_cluster, a, b):
    shell(a, "touch input; ln input other"), bind(a / "input", a / "input", "-o", "ro")
    os.rename(b / "input", b / "moved")
    seen = [outcome((a / name).write_text, "new") for name in ("other", "moved", "other")]
    return seen == [3, "EROFS", 3], seen


@case("H1415")
def a_bound_file_with_a_name_that_its_node_has_not_seen_stays_read_only(_cluster, a, b):
    shell(b, "echo good > input; ln input cached")
    return (seen := write_after("mv input renamed", a, b)) == "EROFS", seen


@case("H1415")
def so_does_one_that_loses_that_name_too(_cluster, a, b):
    """That leaves the same rows as a removal of the bound name would, if the other were `renamed`."""
    shell(b, "echo good > input; ln input cached")
    return (seen := write_after("mv input renamed; rm cached", a, b)) == "EROFS", seen
