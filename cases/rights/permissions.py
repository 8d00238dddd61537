"""What is wrong with `-o default_permissions`, which closes several holes of `access.py`."""

import shutil, signal, threading

from library.commands import issue
from library.mounts import mount_with
from library.rig import *
from library.users import STRANGER


@case("H8")
def kernel_judges_by_the_old_mode(cluster, a, b):
    """Another node opens up a file that this one is writing. Straight after that, a stranger here may read it."""
    a = mount_with(cluster, "checked", "default_permissions")
    (b / "log").write_text("x")
    return open_after_chmod(a, b, a / "log")


@case("H8")
def kernel_judges_a_reopening_by_the_old_mode(cluster, a, b):
    """The same through `/dev/fd`, which takes no look-up."""
    (b / "log").write_text("x")
    return open_after_chmod(a, b, f"/proc/self/fd/{os.open(a / 'log', os.O_PATH)}")


def open_after_chmod(a, b, path):
    ours, theirs = multiprocessing.Pipe()

    def try_to_open():
        become(STRANGER)
        while theirs.recv():
            theirs.send(not fails(lambda: os.close(os.open(path, os.O_RDONLY))))

    def write():
        file = os.open(a / "log", os.O_WRONLY)
        while True:
            os.pwrite(file, b"y", 0)

    def may_open(mode):
        (b / "log").chmod(mode), ours.send(True)
        return ours.recv()

    processes = [multiprocessing.Process(target=work, daemon=True) for work in (try_to_open, write)]
    [process.start() for process in processes]
    rounds, end = [], time.monotonic() + 8
    while time.monotonic() < end or len(rounds) < 20:
        rounds.append((not may_open(0o644), may_open(0o600)))
    [process.kill() for process in processes]
    refused, let_in = map(sum, zip(*rounds))
    return (
        not refused and not let_in,
        f"in {len(rounds)} rounds the stranger was wrongly refused {refused} times, and wrongly let in {let_in}",
    )


@case("H9")
@on(lambda _: ["--ranks", 2, "--standbys", 0])
def kernels_checks_wait_for_rank_0(cluster, a, b, patience=120):
    """A job on rank 1 goes on while rank 0 is down. A `stat` of a directory on rank 0 may wait, but is never out of date."""
    a = mount_with(cluster, "checked", "default_permissions")
    (b / "lab/job").mkdir(parents=True), (b / "lab/job").chmod(0o777)
    cluster.run("pin", "/lab/job", 1).check_returncode()

    def touches(name):
        job = as_user((a / "lab/job" / name).touch)
        job.join(patience), job.kill()
        return job.exitcode == 0

    assert touches("before")
    os.stat(a / "lab"), (b / "lab/sibling").mkdir(), sync(b / "lab")
    true, seen, holder = os.stat(b / "lab").st_mtime_ns, [], cluster.status()["ranks"][0]["pid"]
    os.kill(holder, signal.SIGSTOP)
    try:
        time.sleep(11)
        looker = threading.Thread(target=lambda: seen.append(os.stat(a / "lab").st_mtime_ns), daemon=True)
        looker.start()
        went_on = touches("during")
    finally:
        os.kill(holder, signal.SIGCONT)
    looker.join(30)
    return (
        went_on and seen == [true],
        f"the job {'went on' if went_on else f'still waited after {patience} s'}; the stat was {'right' if seen == [true] else 'wrong, or hung'}",
    )


@case("H9")
@by_hand
@on(lambda _: ["--ranks", 2, "--standbys", 0])
def kernels_checks_are_slow_without_rank_0(cluster, a, b):
    """The same, and the job takes under 5 s."""
    return kernels_checks_wait_for_rank_0(cluster, a, b, 5)


@case("C30")
def access_allows_what_an_open_refuses(cluster, a, b):
    """Nobody may write to a sealed file or directory, so access(W_OK) should say no, as it does for an immutable one on a local disk."""
    (a / "tree/dir").mkdir(parents=True), shutil.copy("/bin/true", a / "tree/dir/file")
    paths = [a / "tree", a / "tree/dir", a / "tree/dir/file"]
    [(os.chown(path, 1234, 2000), path.chmod(0o775)) for path in paths]
    cluster.run("seal", "/tree").check_returncode()
    assert fails(os.open, paths[-1], os.O_WRONLY)
    said = multiprocessing.SimpleQueue()

    def ask(uid, groups):
        become(uid, groups), subprocess.run(paths[-1], check=True)
        said.put([(os.access(path, os.R_OK | os.X_OK), os.access(path, os.W_OK)) for path in paths])

    for user in ((0, []), (1234, []), (1235, [2000]), (1236, [])):
        (asker := multiprocessing.Process(target=ask, args=user)).start(), asker.join()
        assert asker.exitcode == 0
    seen = [said.get() for _ in range(4)]
    return seen == [
        [(True, False)] * 3
    ] * 4, f"whether root, the owner, a member and a stranger may read and write each: {seen}"


def squashed_root_asks_about_a_sealed_file(cluster, a, *options):
    (a / "tree").mkdir(), (a / "tree/open").touch(0o644), (a / "tree/closed").touch(0o600)
    cluster.run("seal", "/tree").check_returncode(), issue(cluster, "squashed", "--root-squash")
    tree = mount_with(cluster, "theirs", ",".join(["credential=squashed", *options])) / "tree"
    assert fails(os.open, tree / "closed", os.O_RDONLY)
    said = [os.access(tree / name, os.R_OK) for name in ("open", "closed")]
    return said == [True, False], f"access said {said} of a file that it may read, and of one that it may not"


@case("C30")
def access_allows_a_squashed_root_to_read_a_sealed_file(cluster, a, b):
    return squashed_root_asks_about_a_sealed_file(cluster, a)


@case("C30")
def access_allows_a_squashed_root_to_read_a_sealed_file_on_a_read_only_mount(cluster, a, b):
    return squashed_root_asks_about_a_sealed_file(cluster, a, "ro")


@case("C96")
def access_refuses_writing_to_an_overlay_on_a_sealed_tree(cluster, a, b):
    """A container's image is a sealed tree, with a layer on top that takes the writes."""
    (a / "tree/dir").mkdir(parents=True), (a / "tree/dir/file").touch()
    cluster.run("seal", "/tree").check_returncode()
    (layer := cluster.folder / "layer").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "none", layer], check=True)
    [(layer / name).mkdir() for name in ("upper", "work", "top")]
    options = f"lowerdir={a}/tree,upperdir={layer}/upper,workdir={layer}/work"
    subprocess.run(["mount", "-t", "overlay", "none", "-o", options, layer / "top"], check=True)
    said = [os.access(layer / "top" / name, os.W_OK) for name in ("dir", "dir/file")]
    (layer / "top/dir/file").write_text("ours")
    subprocess.run(["umount", "-l", layer], check=True)
    return all(said), f"access said {said} of a directory and a file, and the write worked"


@case("C30")
def access_allows_writing_to_a_sealed_file_by_a_name_outside(cluster, a, b):
    """On each kind of mount. A pipe in the tree, and a file whose seal has failed, can still be written to."""
    (a / "lab").mkdir(), issue(cluster, "lab", "--path", "/lab")
    for tree in ("tree", "failed"):
        (a / tree).mkdir(), (a / tree / "file").touch(), os.link(a / tree / "file", a / "lab" / tree)
    os.mkfifo(a / "tree/pipe"), os.link(a / "tree/pipe", a / "lab/pipe")
    cluster.run("seal", "/tree").check_returncode()
    with open(a / "failed/file", "w"):
        assert cluster.run("seal", "/failed").returncode != 0
    assert fails(os.open, a / "lab/tree", os.O_WRONLY)
    labs = [
        a / "lab",
        b / "lab",
        mount_with(cluster, "c", "noallow_other") / "lab",
        mount_with(cluster, "d", "credential=lab"),
    ]
    said = [
        [os.access(lab / name, os.W_OK) for name in ("tree", "pipe", "failed")] + [os.access(lab / "tree", os.R_OK)]
        for lab in labs
    ]
    return said == [
        [False, True, True, True]
    ] * 4, f"of writing to the sealed file, the pipe and the other file, and of reading the first, access said {said}"


@case("C30")
def access_allows_writing_to_a_directory_that_was_entered_before_its_seal(cluster, a, b):
    (a / "tree/dir").mkdir(parents=True), os.chdir(a / "tree/dir")
    cluster.run("seal", "/tree").check_returncode()
    assert fails(os.mkdir, "inside")
    said = [os.access(".", right) for right in (os.W_OK, os.R_OK)]
    os.chdir("/")
    return said == [False, True], f"of writing and of reading, access said {said}"


@case("C30")
def access_allows_a_squashed_root_everything(cluster, a, b):
    """Where root is squashed, `access` and `chdir` must allow it what they allow a stranger, and no more."""
    (
        (a / "closed").mkdir(0o700),
        (a / "passage").mkdir(0o711),
        (a / "passage/public").touch(0o644),
        (a / "private").touch(0o700),
    )
    issue(cluster, "squashed", "--root-squash")
    theirs = mount_with(cluster, "squashed-mount", "credential=squashed")
    rights = lambda name: "".join(
        letter for letter, right in zip("frwx", (os.F_OK, os.R_OK, os.W_OK, os.X_OK)) if os.access(theirs / name, right)
    )
    seen = (
        [rights(name) for name in ("closed", "passage", "passage/public", "private")],
        [fails(os.chdir, theirs / name) for name in ("closed", "passage")],
    )
    os.chdir("/")
    return seen == (["f", "fx", "fr", "f"], [True, False]), f"the rights, and whether chdir failed: {seen}"


@case("C33")
@expected_to_fail
def new_owner_cannot_fchmod(cluster, a, b):
    """Another node gives a user a file that the user has open here. The user may now change its mode."""
    (a / "file").touch()
    file = os.open(a / "file", os.O_RDONLY)
    os.chown(b / "file", 1234, 1234)
    owner = as_user(lambda: os._exit(fails(os.fchmod, file, 0o600)))
    owner.join()
    return owner.exitcode == 0, f"fchmod {'failed' if owner.exitcode else 'succeeded'}"


def deep_job_beside(cluster, mount, fault):
    """A job makes a file on rank 1 every 20 ms, sixteen levels below the top, while rank 0's holder gets a signal. No call may take over 250 ms."""
    path = "a/" * 15 + "job"
    (job := mount / path).mkdir(parents=True)
    cluster.run("pin", f"/{path}", 1).check_returncode()

    def waits(prefix):
        for number in range(200):
            began = time.monotonic()
            os.close(os.open(job / f"{prefix}{number}", os.O_CREAT | os.O_WRONLY))
            yield time.monotonic() - began
            time.sleep(0.02)

    before = max(waits("before"))
    os.kill(cluster.status()["ranks"][0]["pid"], fault)
    during = list(waits("during"))
    return max(
        during
    ) < 0.25, f"the longest took {before:.2f} s before, and then {[round(it, 2) for it in during if it > 0.04]}"


@case("H38")
@by_hand
@on(lambda _: ["--ranks", 2, "--standbys", 0])
def a_call_waits_for_a_dead_rank_at_each_check(cluster, a, b):
    """Rank 0's holder is killed, above a job on rank 1."""
    return deep_job_beside(cluster, a, signal.SIGKILL)


@case("H38")
@by_hand
@on(lambda _: ["--ranks", 2, "--standbys", 0])
def a_call_waits_for_a_stopped_rank_at_each_check(cluster, a, b):
    """The same, but its connections stand."""
    return deep_job_beside(cluster, a, signal.SIGSTOP)
