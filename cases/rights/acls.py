"""Access control lists, wherever permissions are judged. The differential test has the rules themselves."""

import ctypes
import multiprocessing
import os
import shutil
import signal
import subprocess
import time

from library.commands import issue
from library.mounts import local_disk, mount_with
from library.rig import become, case, fails, on, sync
from library.rights import ACCESS, DEFAULT, FRIEND, GROUP, GROUPS, MEMBER, OWNER, STRANGER, by, setfacl, verdict

MOST_ENTRIES = 511


def getfacl(path):
    return subprocess.run(["getfacl", "-cnEp", path], check=True, capture_output=True, text=True).stdout.split()


def readers_of(path):
    """Who can read the file. What `access` says to each must agree."""
    said = {uid: by(uid, lambda: (not fails(path.read_bytes), os.access(path, os.R_OK))) for uid in GROUPS}
    assert all(can == may for can, may in said.values()), said
    return [uid for uid, (can, _) in said.items() if can]


def shared_with_a_friend(path):
    path.write_text("secret")
    os.chown(path, OWNER, GROUP)
    path.chmod(0o600)
    setfacl("-m", f"u:{FRIEND}:rw", path)


def closed_to_a_stranger(path):
    path.mkdir(0o755)
    (path / "file").write_text("public")
    setfacl("-m", f"u:{STRANGER}:-", path)


@case("H280")
def copied_list_opens_a_file_to_its_group(cluster, a, b):
    """A file that is shared with one colleague is copied in by each tool, and out again."""
    disk = local_disk(cluster)
    shared_with_a_friend(disk / "original")
    scripts = {
        "cp": 'cp -a "$0" "$1"',
        "mv": 'cp -a "$0" "$0.moved" && mv "$0.moved" "$1"',
        "rsync": 'rsync -aA "$0" "$1"',
        "tar": 'tar --acls -cPf - "$0" | tar --acls -xPf - --transform "s,.*,$1,"',
    }
    for name, script in scripts.items():
        subprocess.run(["sh", "-c", script, disk / "original", a / name], check=True)
        subprocess.run(["sh", "-c", script, b / name, disk / name], check=True)
    shutil.copy2(disk / "original", a / "python")
    os.chown(a / "python", OWNER, GROUP)
    copies = [b / "python", *(top / name for name in scripts for top in (b, disk))]
    seen = [(readers_of(copy), getfacl(copy) == getfacl(disk / "original")) for copy in copies]
    return verdict(seen, [([OWNER, FRIEND], True)] * len(copies))


@case("H280")
def changed_list_counts_late(cluster, a, b):
    """One node lets a friend in and shuts it out by turns. No mode changes, since the masks stay. The others must go by
    each list at once: by path, and from a working directory that was entered before."""
    tops = [a, b, cluster.mount("c")]
    (a / "dir").mkdir(0o750)
    (a / "dir/inside").touch()
    shared_with_a_friend(a / "file")
    os.mkfifo(a / "pipe", 0o660)
    ours, theirs = multiprocessing.Pipe()

    def friend():
        inside = [os.open(top / "dir", os.O_PATH) for top in tops]
        become(FRIEND)
        while theirs.recv():
            theirs.send(
                [
                    (
                        not fails((top / "file").read_bytes),
                        os.access(top / "file", os.R_OK),
                        not fails(os.listdir, top / "dir"),
                        os.access("inside", os.F_OK, dir_fd=directory),
                        not fails(lambda path: os.close(os.open(path, os.O_RDWR)), top / "pipe"),
                    )
                    for top, directory in zip(tops, inside, strict=True)
                ]
            )

    multiprocessing.Process(target=friend, daemon=True).start()
    wrong = []
    for turn in range(60):
        is_let_in = turn % 2 == 0
        entries = f"u:{FRIEND}:{'rwx' if is_let_in else '-'},m::rwx"
        setfacl("-m", entries, *(tops[turn % 3] / name for name in ("dir", "file", "pipe")))
        ours.send(True)
        if (seen := ours.recv()) != [(is_let_in,) * 5] * 3:
            wrong.append((turn, seen))
    return verdict(wrong[:2], [])


@case("H280")
@on(lambda _: ["--ranks", 2, "--standbys", 2])
def lists_are_lost_in_a_move_or_a_takeover(cluster, a, b):
    """A default list overrides the umask. What inherits it then goes to another rank, and both holders die."""
    disk = local_disk(cluster)

    def work(top):
        os.umask(0o077)
        (top / "project/run").mkdir()
        (top / "project/run/result").touch()
        (top / "project/run/narrowed").touch()
        (top / "project/run/narrowed").chmod(0o640)
        (top / "project/run/link").symlink_to("result")
        (top / "project/moved").touch(0o640)
        (top / "elsewhere/plain").touch()
        (top / "project/moved").rename(top / "elsewhere/moved")

    for top in (disk, a):
        for name in ("project", "elsewhere"):
            (top / name).mkdir()
            os.chown(top / name, OWNER, GROUP)
        setfacl("-dm", f"u:{FRIEND}:rwx,g::rx,o::-", top / "project")
    cluster.run("pin", "/elsewhere", 1).check_returncode()
    assert [by(OWNER, lambda top=top: work(top)) for top in (disk, a)] == [None, None]
    for rank in cluster.status()["ranks"]:
        os.kill(rank["pid"], signal.SIGKILL)
    cluster.run("pin", "/project/run", 1).check_returncode()
    cluster.run("check").check_returncode()

    def describe(top):
        paths = sorted(top.rglob("*"))
        return [(str(path.relative_to(top)), oct(path.lstat().st_mode), getfacl(path)) for path in paths]

    seen, expected = describe(b), describe(disk)
    return verdict([(one, other) for one, other in zip(seen, expected, strict=True) if one != other], [])


@case("H280")
@on(lambda _: ["--ranks", 2, "--standbys", 0])
def shadows_lack_the_list(cluster, a, b):
    """While rank 0 is down, paths through its directories are judged by rank 1's shadows of them."""
    (b / "lab/job").mkdir(parents=True)
    (b / "lab/job/file").touch()
    os.chown(b / "lab", OWNER, GROUP)
    (b / "lab").chmod(0o700)
    cluster.run("pin", "/lab/job", 1).check_returncode()
    setfacl("-m", f"u:{FRIEND}:rx", b / "lab")
    sync(b / "lab")
    files = [top / "lab/job/file" for top in (a, cluster.mount("c"))]
    before = [readers_of(file) for file in files]
    holder = cluster.status()["ranks"][0]["pid"]
    os.kill(holder, signal.SIGSTOP)
    try:
        # Until then a cache may answer.
        time.sleep(11)
        during = [readers_of(file) for file in files]
    finally:
        os.kill(holder, signal.SIGCONT)
    return verdict(before + during, [[OWNER, FRIEND]] * 4)


@case("H280")
def sealed_trees_and_snapshots_ignore_lists(cluster, a, b):
    """The kernel keeps a sealed tree's names, and may then skip our check of the directories that they are in."""
    (a / "tree").mkdir()
    shared_with_a_friend(a / "tree/shared")
    closed_to_a_stranger(a / "tree/dir")
    expected = [[OWNER, FRIEND], [OWNER, MEMBER, FRIEND], getfacl(a / "tree/shared"), [ACCESS], True]
    cluster.run("snapshot", "create", "before").check_returncode()
    cluster.run("seal", "/tree").check_returncode()
    trees = [
        b / "tree",
        mount_with(cluster, "own", "sealed,root=/tree,noacl"),
        mount_with(cluster, "snapshot", "snapshot=before") / "tree",
    ]
    seen = [
        [
            readers_of(tree / "shared"),
            readers_of(tree / "dir/file"),
            getfacl(tree / "shared"),
            os.listxattr(tree / "shared"),
            fails(os.removexattr, tree / "shared", ACCESS),
        ]
        for tree in trees
    ]
    return verdict([it for it in enumerate(seen) if it[1] != expected], [])


@case("H280")
def sealed_mount_skips_a_list_on_the_way(cluster, a, b):
    """A tree's own mount leads past the directories above it. So it may be for all only if they shut nobody out."""
    closed_to_a_stranger(a / "dir")
    (a / "dir/tree").mkdir()
    cluster.run("seal", "/dir/tree").check_returncode()
    is_mounted = []
    for name, entry in (("closed", f"u:{STRANGER}:-"), ("open", f"u:{STRANGER}:x")):
        setfacl("-m", entry, a / "dir")
        try:
            is_mounted.append(mount_with(cluster, name, "sealed,root=/dir/tree").is_mount())
        except AssertionError:
            is_mounted.append(False)
    return verdict(is_mounted, [False, True])


@case("H280")
def permanent_name_skips_a_list(cluster, a, b):
    """The kernel keeps permanent names for good. So no list may shut anybody out of the directory that has one."""
    closed_to_a_stranger(a / "closed")
    (a / "closed/inner").mkdir()
    made = [cluster.run("seal", "--name", path).returncode == 0 for path in ("/", "/closed", "/closed/inner")]
    return verdict([*made, fails(os.setxattr, a, ACCESS, os.getxattr(a / "closed", ACCESS))], [True, True, False, True])


@case("H280")
def library_ignores_lists(cluster, a, b):
    shared_with_a_friend(a / "shared")
    closed_to_a_stranger(a / "dir")
    (a / "project").mkdir()
    os.chown(a / "project", OWNER, GROUP)
    value = os.getxattr(a / "shared", ACCESS)
    issue(cluster, "programs")
    subprocess.run(["chmod", "-R", "a+rX", cluster.folder / "programs"], check=True)
    library = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so"))

    def program():
        fs, room = ctypes.c_void_p(), ctypes.create_string_buffer(len(value))
        size = ctypes.c_size_t(len(value))
        assert library.rankfs_connect(bytes(cluster.folder / "programs"), None, ctypes.byref(fs)) == 0
        said = [library.rankfs_open(fs, path, os.O_RDONLY, 0) >= 0 for path in (b"/shared", b"/dir/file")]
        library.rankfs_getxattr(fs, b"/shared", ACCESS.encode(), room, size)
        said += [room.raw == value, library.rankfs_setxattr(fs, b"/project", DEFAULT.encode(), value, size, 0) == 0]
        library.rankfs_open(fs, b"/project/new", os.O_CREAT | os.O_WRONLY, 0o666)
        library.rankfs_disconnect(fs)
        return said

    seen = [*(by(uid, program) for uid in GROUPS), readers_of(b / "project/new")]
    expected = [[uid in (OWNER, FRIEND), uid != STRANGER, True, uid == OWNER] for uid in GROUPS]
    return verdict(seen, [*expected, [OWNER, FRIEND]])


@case("H280")
def squashed_credential_ignores_lists(cluster, a, b):
    """Root shares its own directory and file with one user, who works on a node where root is squashed."""
    (a / "dir").mkdir(0o700)
    (a / "dir/file").write_text("secret")
    (a / "dir/file").chmod(0o600)
    issue(cluster, "squashed", "--root-squash")
    file = mount_with(cluster, "theirs", "credential=squashed") / "dir/file"
    before = readers_of(file)
    setfacl("-Rm", f"u:{FRIEND}:rX", a / "dir")
    return verdict([before, readers_of(file), fails(file.read_bytes)], [[], [FRIEND], True])


@case("H280")
def longest_lists_are_too_much_for_a_listing(cluster, a, b):
    """Over a page of directories, each with two lists of the greatest length. One entry more is refused."""
    users = ",".join(f"u:{uid}:rx" for uid in range(1 << 31, (1 << 31) + MOST_ENTRIES - 4))
    (a / "top").mkdir()
    setfacl("-dm", users, a / "top")
    is_refused = subprocess.call(["setfacl", "-dm", "u:1:r", a / "top"], stderr=subprocess.DEVNULL) != 0
    for number in range(1100):
        (a / f"top/dir{number}").mkdir()
        (a / f"top/file{number}").touch()
    cluster.run("pin", "/top", 1).check_returncode()
    listed = cluster.run("fs", "ls", "-l", "/top").stdout.count("+")
    cluster.run("seal", "/top").check_returncode()
    lengths = [len(os.getxattr(path, ACCESS)) for path in (b / "top").iterdir()]
    return verdict([is_refused, listed, lengths.count(4 + 8 * MOST_ENTRIES)], [True, 2200, 2200])


@case("H280")
def lists_cost_more_than_a_trip_for_each_step(cluster, a, b):
    """In a tree with no lists. An owner must pay nothing, and nobody a request or a reading of groups."""
    deep, steps, rounds = "1/2/3/4/5/6/7/8", 8, 200
    (a / deep).mkdir(parents=True)
    subprocess.run(["chown", "-R", str(OWNER), a], check=True)

    def counters(top):
        words = os.getxattr(top, "system.rankfs.counters").decode().split()
        return {name: int(count) for name, count in (word.split("=") for word in words)}

    def cost(top, uid):
        by(uid, lambda: os.stat(top / deep))
        before = counters(top)
        by(uid, lambda: [os.stat(top / deep) for _ in range(rounds)] and None)
        after = counters(top)
        return [round((after[name] - before[name]) / rounds) for name in ("trips", "requests", "group_reads")]

    options = ("nolend,acl", "nolend,noacl")
    plain, without_lists = (mount_with(cluster, option, option) for option in options)
    seen = [cost(plain, OWNER), *(cost(top, STRANGER) for top in (plain, without_lists))]
    return verdict(seen, [[trips * steps + 1, 0, 0] for trips in (2, 3, 2)])


@case("H330")
def noacl_lets_in_whom_a_list_shuts_out(cluster, a, b):
    """Each list is shared with a friend, so its mask is wide. A member of the group must gain nothing by that, even in
    what only the kernel judges."""
    for tree in (a / "plain", a / "sealed"):
        (tree / "dir").mkdir(parents=True)
        (tree / "file").touch()
    os.mkfifo(a / "pipe")
    for path in (a / "pipe", *a.glob("*/*")):
        os.chown(path, OWNER, GROUP)
        path.chmod(0o700)
        setfacl("-m", f"u:{FRIEND}:rwx", path)
    cluster.run("seal", "/sealed").check_returncode()
    libc, any_event = ctypes.CDLL(None), 0xFFF

    def allowed(top, tree):
        return [
            not fails(os.stat, top / tree / "file"),
            not fails(os.open, top / "pipe", os.O_RDWR),
            libc.inotify_add_watch(libc.inotify_init(), bytes(top / tree / "dir"), any_event) >= 0,
            os.access(top / tree / "file", os.R_OK),
            not fails(os.chdir, top / tree / "dir"),
        ]

    tops = [mount_with(cluster, access, "noacl", access) for access in ("rw", "ro")]
    places = [(top, tree) for top in tops for tree in ("plain", "sealed")]
    seen = [by(uid, lambda place=place: allowed(*place)) for place in places for uid in (OWNER, MEMBER)]
    return verdict(seen, [[True] * 5, [True] + [False] * 4] * 4)


@case("H281")
def descriptor_shows_an_old_list(cluster, a, b):
    """Another node changes the lists of a file and a directory that are open here."""
    shared_with_a_friend(a / "file")
    (a / "dir").mkdir()
    os.chown(a / "dir", OWNER, GROUP)
    places = {"file": os.open(a / "file", os.O_RDONLY), "dir": os.open(a / "dir", os.O_RDONLY)}
    old = []
    for rights in ("r", "w", "x"):
        for name, place in places.items():
            # Each of these makes the kernel fetch the list for a check of its own.
            by(STRANGER, lambda name=name: os.access(a / name, os.R_OK))
            setfacl("-m", f"u:{FRIEND}:{rights}", b / name)
            if fails(os.getxattr, place, ACCESS) or os.getxattr(place, ACCESS) != os.getxattr(b / name, ACCESS):
                old.append(name)
    return verdict(old, [])
