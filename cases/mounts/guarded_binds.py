"""A container keeps its binds whatever other users and nodes do, and however busy its own node is."""

import fcntl
import multiprocessing
import os
import time
from pathlib import Path

from library.busy import neighbours
from library.commands import must
from library.mounts import mount_with
from library.namespaces import apart
from library.processes import start
from library.rig import case
from library.syscalls import bind, outcome
from library.trips import trips
from library.users import OWNER, result_of, shell

ROUNDS = 5


def guard(folder):
    bind(folder, folder, "-o", "ro")


def after_moves_on_a_busy_node(a, b, hold, look):
    """Each round's directory is held in some way, moved by the other node, and then looked for by its old and its new path."""
    shell(b, f"mkdir done; for n in $(seq {ROUNDS}); do mkdir -p running/$n/input; printf 42 > running/$n/result; done")

    def work(name):
        held = hold(a / "running" / name)
        os.rename(b / "running" / name, b / "done" / name)
        return look(a / "running" / name, a / "done" / name, held)

    with neighbours(a / "running", a / "apart"):
        return {apart(work, str(number + 1)) for number in range(ROUNDS)}


def enter_and_guard(job):
    os.chdir(job), guard(job / "input")


@case("H3201")
def a_bind_survives_looks_at_its_old_path_on_a_busy_node(_cluster, a, b):
    def look(old, _new, _):
        [outcome(os.stat, old) for _ in range(3)]
        return outcome(os.mkdir, "input/spoilt")

    seen = after_moves_on_a_busy_node(a, b, enter_and_guard, look)
    return seen == {"EROFS"}, seen


@case("C3203")
def a_moved_directory_with_a_bind_is_found_by_its_new_path_on_a_busy_node(_cluster, a, b):
    def look(_old, new, _):
        return outcome((new / "result").read_text), outcome(os.mkdir, new / "input/spoilt")

    seen = after_moves_on_a_busy_node(a, b, enter_and_guard, look)
    return seen == {("42", "EROFS")}, seen


@case("C3203")
def so_is_one_with_a_lock(_cluster, a, b):
    def lock(job):
        fcntl.flock(held := os.open(job, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        return held

    def look(_old, new, _):
        return outcome((new / "result").read_text), outcome(lock, new)

    seen = after_moves_on_a_busy_node(a, b, lock, look)
    return seen == {("42", "EAGAIN")}, seen


@case("H3204")
def a_bind_survives_a_squashed_roots_refused_stat(cluster, _, b):
    """Only an old kernel drops an entry after EACCES, so `old-kernel.txt` names this."""
    must(cluster, "credential", "issue", "node", "--root-squash", "--out", cluster.folder / "node")
    work = mount_with(cluster, "squashed", "rw", folder=cluster.folder / "node") / "home/work"
    shell(b, f"mkdir -p home/work/input; chown -R {OWNER} home")
    guard(work / "input"), (b / "home").chmod(0o700)
    seen = [outcome(os.stat, work), outcome(os.mkdir, work), result_of(OWNER, os.mkdir, work / "input/spoilt")]
    return seen == ["EACCES", "EACCES", "EROFS"], seen


@case("H3205")
def a_bind_survives_when_its_directory_leaves_the_mount_and_its_old_parent_is_removed(cluster, _, b):
    shell(b, "mkdir -p lab/batch/job/input")
    lab = mount_with(cluster, "lab", "root=/lab")

    def work():
        enter_and_guard(lab / "batch/job"), shell(b, "mv lab/batch/job job; rmdir lab/batch")
        return [outcome(os.stat, lab / "batch") for _ in range(2)], outcome(os.mkdir, "input/spoilt")

    seen = apart(work)
    return seen == (["ENOENT"] * 2, "EROFS"), seen


@case("H3205")
def a_mount_in_a_snapshot_survives_a_strangers_look(cluster, a, b):
    shell(b, f"mkdir -p image/secrets; touch image/secrets/key; chown {OWNER} image; chmod 700 image")
    must(cluster, "snapshot", "create", "monday"), (b / "image").chmod(0o755), (b / "image/secrets").chmod(0o755)
    (cluster.folder / "empty").mkdir(), bind(cluster.folder / "empty", covered := a / "image/secrets/.snap/monday")
    look = result_of(OWNER + 1, os.listdir, a / "image/secrets/.snap")
    seen = isinstance(look, str), os.listdir(covered)
    return seen == (True, []), (look, seen)


@case("D3207")
def a_container_keeps_its_binds_when_its_sealed_tree_is_removed(cluster, a, b):
    shell(b, "mkdir -p image/data project; echo sample > image/data/input; echo own > project/input")
    must(cluster, "seal", b / "image"), (sandbox := cluster.folder / "sandbox").mkdir()

    def work():
        bind(a / "image", sandbox), bind(a / "project", sandbox / "data")
        must(cluster, "seal", "--remove", b / "image")
        # The mount looks at each tree every two seconds.
        time.sleep(5)
        before = (sandbox / "data/input").read_text()
        outcome(os.stat, a / "image"), time.sleep(3)
        return before, (sandbox / "data/input").read_text()

    seen = apart(work)
    return seen == ("own\n", "own\n"), seen


@case("H3211")
def a_bind_follows_its_directory_back_to_where_the_kernel_has_an_older_entry(_cluster, a, b):
    shell(b, "mkdir job away other; touch job/input"), (a / "job").stat(), os.rename(b / "job", b / "away/job")
    # A rename holds the lock that the kernel would need to move its entry, so it makes a second one.
    os.rename(a / "away/job", a / "other/job")
    guard(a / "other/job/input"), os.rename(b / "other/job", b / "job")
    seen = outcome((a / "job/input").write_text, "spoilt")
    return seen == "EROFS", seen


def at_once(*works):
    """Each runs in a process of its own."""
    together = multiprocessing.Barrier(len(works))
    for process in [start(lambda work=work: (together.wait(), outcome(work))) for work in works]:
        process.join()


def repeated(call, *arguments):
    """The first uses of an old name may be interrupted."""
    outcomes = (outcome(call, *arguments) for _ in range(10))
    return next((it for it in outcomes if it != "EINTR"), "EINTR")


@case("H3215")
def a_bind_survives_a_swap_that_two_jobs_meet_at_once(_cluster, a, b):
    """The race was lost about once in three rounds."""

    def work(one, two):
        guard(a / one / "input")
        jobs = [os.open(a / name, os.O_PATH) for name in (one, two)]
        shell(b, f"mv {one} spare; mv {two} {one}; mv spare {two}")
        at_once(*(lambda job=job: os.stat("input", dir_fd=job) for job in jobs))
        return outcome(lambda: os.mkdir("input/spoilt", dir_fd=jobs[0]))

    shell(b, "for n in $(seq 20); do mkdir -p {one,two}$n/input; done")
    with neighbours(a, a / "apart"):
        seen = {apart(work, f"one{number}", f"two{number}") for number in range(1, 21)}
    return seen == {"EROFS"}, seen


@case("C3203")
def a_directory_with_a_bind_is_found_by_a_name_that_another_has_left(_cluster, a, b):
    def work(here, there):
        guard(here / "running/job/input"), guard(here / "queued/input")
        shell(there, "mv running/job done; mv queued running/job")
        return repeated(os.listdir, here / "running/job/input")

    shell(b, f"for n in $(seq {ROUNDS}); do mkdir -p $n/{{running/job/input,queued/input/next}}; done")
    with neighbours(None, a / "apart"):
        seen = [apart(work, a / str(number + 1), b / str(number + 1)) for number in range(ROUNDS)]
    return seen == [["next"]] * ROUNDS, seen


@case("C3216")
def a_directory_with_a_bind_can_take_its_parents_name(_cluster, a, b):
    shell(b, "mkdir -p run/job/input old; echo top > note")

    def work():
        enter_and_guard(a / "run/job"), shell(b, "mv run/job spare; mv run old/; mv spare run")
        before = trips(a)
        at_once(*[Path("../note").read_text] * 3)
        return repeated(Path("../note").read_text), outcome(os.mkdir, "input/spoilt"), trips(a) - before

    note, refusal, count = apart(work)
    return (note, refusal) == ("top\n", "EROFS") and count < 300, (note, refusal, count)
