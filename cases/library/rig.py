"""What the cases share: a cluster, and ways to watch it."""

import json, multiprocessing, os, subprocess, time
from pathlib import Path

MIB = 1 << 20
CASES = {}


def case(defect):
    """A case of the defect with this number in `journal/`. It returns whether all was well, and what it saw."""

    def register(function):
        function.defect = defect
        CASES[function.__name__] = function
        return function

    return register


def expected_to_fail(function):
    """The defect is still open. Such a case fails a run only by giving no verdict."""
    function.is_open = True
    return function


def by_hand(function):
    """It takes long, its limits need a quiet machine, or a test in Rust shows the same. So it is not among the `steady` cases, which CI runs."""
    function.is_by_hand = True
    return function


def starves_the_machine(function):
    """It would spoil the cases beside it, so it is in none of the groups `steady`, `mended` and `open`."""
    function.starves_the_machine = True
    return function


def needs_an_old_kernel(function):
    """It cannot be staged elsewhere, so it is in no group, and `old-kernel.txt` names it."""
    function.needs_an_old_kernel = True
    return function


class NotStaged(Exception):
    """The fault that a case is about did not come about, so it has no verdict. Only such a case is tried again."""


def staged(holds, what):
    """For a condition of the staging alone. Never give it something that the system promises."""
    if not holds:
        raise NotStaged(what)


def on(prepare):
    """prepare(cluster) runs before `up`, and returns more words for it."""

    def mark(function):
        function.prepare = prepare
        return function

    return mark


class Cluster:
    def __init__(self, binary, folder):
        self.binary, self.folder, self.mounts, self.undo = binary, Path(folder), {}, []
        self.folder.chmod(0o755)
        self.command = [binary, "--cluster", self.folder / "cluster"]
        # Those of `conditions.py` change these.
        self.adapt_mount, self.top = lambda words: words, ""

    def run(self, *words, timeout=120):
        words = [self.top + word if isinstance(word, str) and word.startswith("/") else word for word in words]
        return subprocess.run([*self.command, *map(str, words)], capture_output=True, text=True, timeout=timeout)

    def status(self):
        try:
            return json.loads(self.run("status", "--json", timeout=10).stdout)
        except (ValueError, subprocess.TimeoutExpired):
            return None

    def mount(self, name):
        path = self.folder / name
        path.mkdir()
        self.mounts[path] = subprocess.Popen(
            self.adapt_mount([*self.command, "mount", "--foreground", path]),
            stderr=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
        )
        while not path.is_mount():
            assert self.mounts[path].poll() is None, "the mount did not start"
            time.sleep(0.05)
        return path

    def unmount(self):
        for path, process in self.mounts.items():
            process.kill()
            subprocess.run(["umount", "-l", path], stderr=subprocess.DEVNULL)
        self.mounts = {}

    def close(self):
        self.unmount()
        self.run("down")
        for command in self.undo:
            subprocess.run(command)


def fails(call, *arguments):
    try:
        call(*arguments)
    except OSError:
        return True
    return False


def create(path):
    return os.open(path, os.O_RDWR | os.O_CREAT, 0o644)


def sync(path):
    file = os.open(path, os.O_RDONLY)
    os.fsync(file)
    os.close(file)


def become(uid, groups=()):
    os.setgroups(groups)
    os.setgid(uid)
    os.setuid(uid)


def as_user(work, *arguments):
    """Starts work in another process, as an ordinary user."""
    process = multiprocessing.Process(target=lambda: (become(1234), work(*arguments)))
    process.start()
    return process


def descend(top, depth, name="d"):
    """Makes a chain of directories, and returns a descriptor of the last."""
    at = os.open(top, os.O_RDONLY)
    for _ in range(depth):
        os.mkdir(name, dir_fd=at)
        at, above = os.open(name, os.O_RDONLY, dir_fd=at), at
        os.close(above)
    return at


def longest_wait(directory, seconds):
    """Of a bystander who makes a directory and syncs it, ten times a second."""
    done = multiprocessing.Value("d", time.monotonic())

    def loop():
        for n in range(10**9):
            os.mkdir(directory / f"probe{os.getpid()}.{n}")
            sync(directory)
            done.value = time.monotonic()
            time.sleep(0.1)

    process, worst, end = multiprocessing.Process(target=loop), 0, time.monotonic() + seconds
    process.start()
    while time.monotonic() < end:
        worst = max(worst, time.monotonic() - done.value)
        time.sleep(0.02)
    process.kill()
    return worst


def await_inodes(cluster, count):
    """Returns the status once rank 0 reports that many."""
    until = time.monotonic() + 120
    while (
        not (status := cluster.status())
        or not (report := status["ranks"][0].get("status"))
        or report["counters"]["inodes"] != count
    ):
        assert time.monotonic() < until, f"rank 0 never had {count} inodes"
        time.sleep(0.2)
    return status


def journal_folders(cluster, rank):
    """All that the rank must write to, to store a record. One that reaches the bookmark is as good as in the journal."""
    pool = cluster.folder / "cluster/store/metadata"
    return [path for kind in ("journal", "bookmark") for path in pool.glob(f"*/rank.{rank}.{kind}.*") if path.is_dir()]


def epochs(cluster):
    for _ in range(10):
        if status := cluster.status():
            return [rank["epoch"] for rank in status["ranks"]]
        time.sleep(1)
