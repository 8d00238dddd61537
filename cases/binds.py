"""What a container has mounted on a mount's files and directories, through another node's renames and seals."""

import contextlib
import os
import signal
import subprocess

from access import mount_with, result_of
from containers import LIBC, apart, checked, outcome
from rig import case, expected_to_fail, on
from snap_directories import shell

MS_BIND = 0x1000


def bind(source, target, *options):
    subprocess.run(["mount", "--bind", *options, source, target], check=True)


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
    shell(a, "echo good | tee back moved hidden other")

    def changes(path):
        calls = [(path.write_text, "bad"), (path.chmod, 0o777), (os.link, path, a / "link"), (path.unlink,)]
        return {outcome(*call) for call in [*calls, (os.rename, a / "other", path), (os.truncate, path, 0)]}

    def work():
        for name in "back", "moved":
            bind(a / name, a / name, "-o", "ro")
        bind("/dev/null", a / "hidden")
        for name in "back", "moved", "hidden":
            os.rename(b / name, b / f"{name}.new")
        assert not (a / "back").exists()
        os.rename(b / "back.new", b / "back")
        refusals = [changes(a / "back"), changes(a / "moved.new"), outcome((a / "hidden.new").read_text)]
        outside = ["nsenter", "-m", "-t", str(os.getppid()), "touch", a / "back"]
        return [*refusals, outcome((a / "back").read_text), subprocess.run(outside, check=False).returncode]

    seen = [*apart(work), apart(outcome, (a / "back").write_text, "new")]
    return seen == [{"EROFS"}, {"EROFS"}, "EACCES", "good\n", 0, 3], seen


@case("H1415")
@expected_to_fail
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
@expected_to_fail
def a_bind_survives_its_directorys_visit_outside_the_mount(cluster, _, b):
    shell(b, "mkdir -p lab/job/ref")
    lab = mount_with(cluster, "lab", "root=/lab")

    def work():
        bind(lab / "job/ref", lab / "job/ref", "-o", "ro")
        os.rename(b / "lab/job", b / "job"), (lab / "job").exists(), os.rename(b / "job", b / "lab/job")
        return outcome((lab / "job/ref/new").touch)

    seen = apart(work)
    return seen == "EROFS", seen


@contextlib.contextmanager
def rank_1_stopped(cluster):
    holder = cluster.status()["ranks"][1]["pid"]
    os.kill(holder, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(holder, signal.SIGCONT)


@case("C1419")
@on(lambda _: ["--standbys", 0])
def a_container_keeps_a_bound_files_other_names(cluster, a, b):
    shell(b, "mkdir near far; echo good | tee near/paused near/removed")
    cluster.run("pin", "/far", 1).check_returncode()
    shell(b, "ln near/* far; sync far")

    def work():
        for name in "paused", "removed":
            bind(a / "far" / name, a / "far" / name, "-o", "ro")
        with rank_1_stopped(cluster):
            # Until the cache no longer answers for that rank.
            while result_of(0, os.stat, a / "far/paused", patience=1) != "no answer":
                pass
            (a / "near/paused").stat()
        (a / "far/removed").stat(), (b / "far/removed").unlink(), (a / "far/removed").exists()
        return [outcome((a / path).write_text, "new") for path in ("far/paused", "near/paused", "near/removed")]

    seen = apart(work)
    return seen == ["EROFS", 3, 3], seen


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
