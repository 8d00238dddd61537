"""`..` of a directory that another node has moved never leads to its old parent."""

import os
import signal
import time
from pathlib import Path

from library.busy import neighbours
from library.mounts import mount_with, stopped
from library.namespaces import apart
from library.processes import end, start
from library.rig import await_inodes, case, descend, staged
from library.syscalls import outcome
from library.users import shell

ROUNDS = 5


def write_by(path):
    return outcome(Path(path).write_text, "mine")


def write_by_descriptor(path):
    """The kernel opens that with no request about the parent."""
    return outcome(lambda: write_by(f"/proc/self/fd/{os.open(path, os.O_PATH)}/summary"))


def climbs():
    return [write_by("../summary"), write_by("link"), write_by("up/summary"), *map(write_by_descriptor, ["..", "up"])]


def make_job(folder):
    folder.mkdir(parents=True), (folder / "link").symlink_to("../summary"), (folder / "up").symlink_to("..")


def moves_beside(load, a, b):
    shell(b, "mkdir running done; echo kept > running/summary")
    ways = [(write_by, "../summary"), (write_by, "link"), (write_by_descriptor, "..")] * ROUNDS

    def work(number, climb, path):
        make_job(b / f"running/{number}"), (b / "done/summary").write_text(""), os.chdir(a / f"running/{number}")
        os.rename(b / f"running/{number}", b / f"done/{number}")
        return climb(path), (b / "done/summary").read_text(), os.getcwd() == f"{a}/done/{number}"

    with load:
        seen = {apart(work, number, *way) for number, way in enumerate(ways)}
    old = (b / "running/summary").read_text()
    return (seen, old) == ({(4, "mine", True)}, "kept\n"), (seen, old)


@case("C3200")
def dot_dot_follows_a_move_while_other_jobs_change_the_old_parent(_cluster, a, b):
    return moves_beside(neighbours(a / "running", None), a, b)


@case("C3200")
def dot_dot_follows_a_move_while_other_jobs_rename_elsewhere(_cluster, a, b):
    return moves_beside(neighbours(None, a / "apart"), a, b)


def refuses_to_climb(here, there, move):
    """The job's own files must stay within its reach, if it has any."""
    make_job(there / "project/job"), (there / "project/summary").write_text("kept")

    def work():
        os.chdir(here / "project/job"), move()
        return climbs(), outcome(os.chmod, "up", 0), outcome(os.symlink, "..", "new") or write_by("own")

    (refusals, chmod, own), old = apart(work), (there / "project/summary").read_text()
    return {*refusals, chmod} <= {"ESTALE", "ENOENT"} and old == "kept", (refusals, chmod, own, old)


@case("C3200")
def dot_dot_is_refused_after_a_move_out_of_the_mount(cluster, _, b):
    (b / "lab").mkdir()
    lab = mount_with(cluster, "lab", "root=/lab")
    well, seen = refuses_to_climb(lab, b / "lab", lambda: os.rename(b / "lab/project/job", b / "job"))
    return well and seen[2] == 4, seen


@case("C3200")
def dot_dot_is_refused_after_a_move_to_a_place_that_no_path_reaches(_cluster, a, b):
    def move():
        os.rename(b / "project/job", "job", dst_dir_fd=descend(b, 20, "d" * 250))

    well, seen = refuses_to_climb(a, b, move)
    return well and seen[2] == 4, seen


@case("C3202")
def dot_dot_is_refused_after_a_move_and_a_removal(_cluster, a, b):
    return refuses_to_climb(a, b, lambda: shell(b, "mkdir trash; mv project/job trash; rm -r trash/job"))


@case("C3202")
def dot_dot_still_leads_up_from_a_directory_that_its_own_node_has_removed(_cluster, a, _b):
    def work(name, removal):
        (a / name).mkdir(), os.chdir(a / name), shell(a, removal)
        return write_by("../summary"), write_by_descriptor("..")

    seen = [apart(work, "one", "rmdir one"), apart(work, "two", "mkdir new; mv -T new two")]
    return seen == [(4, 4)] * 2, seen


@case("C3202")
def so_it_does_from_one_that_another_node_has_removed_in_place(cluster, a, b):
    """Also once it has been purged."""
    shell(b, "mkdir job other; touch summary; sync ."), await_inodes(cluster, 4)

    def work():
        os.chdir(a / "job"), (a / "other").stat(), shell(b, "rmdir job other")
        await_inodes(cluster, 2)
        return write_by("../summary"), write_by_descriptor("..")

    seen = apart(work)
    return seen == (4, 4), seen


@case("C3217")
def a_move_beside_a_stuck_change_holds_up_no_other_job_for_long(cluster, a, b):
    """A removal waits, with the old parent's lock, behind a truncation of a file that a silent node has open."""
    shell(b, "mkdir job done other; touch job/own other/input; head -c 4096 /dev/zero > db; sync . db")
    job, third = os.open(a / "job", os.O_PATH), cluster.mount("third")
    (a / "other/input").stat(), (a / "done").stat(), os.rename(b / "job", b / "done/job")
    reader = start(lambda: (os.pread(os.open(third / "db", os.O_RDWR), 10, 0), signal.pause()))
    time.sleep(1)

    def climb():
        while True:
            outcome(lambda: os.stat("../job", dir_fd=job))

    with stopped(cluster, third):
        time.sleep(2), start(outcome, os.truncate, a / "db", 0), time.sleep(1)
        remover = start(outcome, os.unlink, a / "db")
        time.sleep(1), staged(remover.is_alive(), "the removal does not wait")
        climber, bystanders = start(climb), []
        for number in range(12):
            bystanders.append(start(outcome, (a / f"other/{number}").touch)), time.sleep(0.5)
        waiting = sum(bystander.is_alive() for bystander in bystanders[:4])
        staged(remover.is_alive(), "the removal has not waited for long enough"), end(climber, reader)
    return not waiting, f"{waiting} of the first four bystanders have waited for over 4 s"
