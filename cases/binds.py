"""What a container has mounted on a mount's files and directories, through another node's renames and seals."""

import os
import subprocess

from access import mount_with
from containers import LIBC, apart, checked, outcome
from rig import case, expected_to_fail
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
