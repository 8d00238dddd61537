"""`rankfs find --delete` spares whatever may be in use, does as it is told, and says what it has done."""

import json
import mmap
import os
import shutil
import signal
import subprocess
import time

from library.commands import LONG_AGO, client_of, hold_too_late, make_old, purge, run
from library.rig import MIB, by_hand, case, fails, on, sync
from library.waiting import until


def start_purge(cluster, *more):
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    command = [*cluster.command, "find", "/", "--older-than", "30d", "--delete", *more]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def kill_and_evict(cluster, mount, client):
    cluster.mounts[mount].kill(), run(cluster, "client", "evict", client)


def purge_held_up_by(cluster, mount):
    """Returns once its scan is over. It goes on when the mount gets SIGCONT."""
    os.listdir(mount), cluster.mounts[mount].send_signal(signal.SIGSTOP)
    command = start_purge(cluster)
    assert any("to say what it has open" in line for line in command.stderr)
    return command


@case("A1320")
def a_read_counts_though_its_node_dies_at_once(cluster, a, b):
    make_old(a / "read", a / "linked", a / "unread"), os.link(a / "linked", a / "second"), os.listdir(b)
    client = client_of(cluster, b)
    (b / "read").read_text(), (b / "linked").read_text()
    kill_and_evict(cluster, b, client)
    return (removed := purge(cluster)) == ["/unread"], f"it removed {removed}"


def on_a_small_store(cluster, size="300M"):
    (store := cluster.folder / "cluster/store").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "store", store], check=True)
    cluster.undo.append(["umount", "-l", store])
    return []


def fill_the_store(cluster, mount):
    """It keeps an eighth of its disk as a reserve. Room that the journals give back is taken too."""

    def is_full():
        disk = os.statvfs(store := cluster.folder / "cluster/store")
        with open(store / "ballast", "ab") as ballast:
            ballast.write(bytes(max(0, (disk.f_bavail - disk.f_blocks // 9) * disk.f_frsize)))
        return subprocess.run(["mktemp", "-dp", mount], capture_output=True, check=False).returncode != 0

    assert until(is_full, 120)


@case("A1320")
@on(on_a_small_store)
def a_read_counts_on_a_full_store(cluster, a, b):
    make_old(a / "read", a / "unread"), os.listdir(b), fill_the_store(cluster, a)
    client = client_of(cluster, b)
    (b / "read").read_text()
    kill_and_evict(cluster, b, client)
    return (removed := purge(cluster)) == ["/unread"], f"it removed {removed}"


@case("A1321")
def reads_that_move_no_time_of_access_count_too(cluster, a, b):
    """A second read within a day, one from the page cache, and a symlink that the kernel follows by itself."""
    make_old(a / "twice", a / "cached", a / "unread"), (a / "symlink").symlink_to("twice")
    (b / "symlink").read_text()
    os.pread(cached := os.open(b / "cached", os.O_RDONLY), 4, 0)
    assert until(lambda: all((a / name).stat().st_atime > LONG_AGO[0] for name in ("twice", "cached")), 60)
    for name in ("cached", "symlink"):
        os.utime(a / name, LONG_AGO, follow_symlinks=False)
    time.sleep(4)
    (b / "symlink").read_text(), os.pread(cached, 4, 0), os.close(cached)
    time.sleep(0.5)
    return (removed := purge(cluster, age="3s")) == ["/unread"], f"it removed {removed}"


@case("E1322")
def a_link_to_a_sealed_file_is_not_taken_for_unused(cluster, a, b):
    (a / "references").mkdir(), (a / "scratch").mkdir(), make_old(a / "references/genome")
    run(cluster, "seal", "/references"), os.link(a / "references/genome", a / "scratch/input")
    (b / "scratch/input").read_text(), time.sleep(1)
    if removed := purge(cluster, "/scratch"):
        return False, f"it removed {removed}"
    run(cluster, "seal", "--remove", "/references")
    assert until(lambda: (a / "scratch/input").stat().st_nlink == 1, 120)
    return not (removed := purge(cluster, "/scratch")), f"once the tree had gone, it removed {removed}"


@case("E1323")
def a_file_is_spared_that_a_node_has_read_since_the_scan_and_then_left(cluster, a, b):
    make_old(a / "input", a / "unread"), (b / "input").read_text()
    assert until(lambda: (a / "input").stat().st_atime > LONG_AGO[0], 60)
    command = purge_held_up_by(cluster, a)
    # The rank gives that census up, and the next cannot ask the reader.
    command.send_signal(signal.SIGSTOP), (b / "input").read_text()
    subprocess.run(["umount", b], check=True), cluster.mounts[b].wait(), time.sleep(9)
    cluster.mounts[a].send_signal(signal.SIGCONT), command.send_signal(signal.SIGCONT)
    return (removed := command.stdout.read().split()) == ["/unread"], f"it removed {removed}"


@case("E1324")
def nothing_goes_after_an_interrupted_purge_has_ended(cluster, a, b):
    make_old(a / "old")
    (command := purge_held_up_by(cluster, b)).send_signal(signal.SIGINT)
    listed = command.stdout.read().split()
    cluster.mounts[b].send_signal(signal.SIGCONT), os.listdir(b), time.sleep(1)
    return (listed, os.listdir(a)) == ([], ["old"]), f"it listed {listed}, and {os.listdir(a)} is left"


@case("E1337")
def two_signals_at_once_are_one_request_to_stop(cluster, a, b):
    """As `timeout` and a hang-up send them. Both are waiting when it wakes."""
    make_old(a / "old")
    command = purge_held_up_by(cluster, b)
    for number in (signal.SIGSTOP, signal.SIGTERM, signal.SIGINT, signal.SIGCONT):
        command.send_signal(number)
    return "may yet be removed" not in (said := command.stderr.read()), repr(said)


@case("E1325")
def a_purge_does_not_list_what_a_user_has_removed(cluster, a, b):
    make_old(a / "purged", a / "by-hand")
    command = purge_held_up_by(cluster, b)
    (a / "by-hand").unlink(), cluster.mounts[b].send_signal(signal.SIGCONT)
    return (listed := command.stdout.read().split()) == ["/purged"], f"it listed {listed}"


@case("E1326")
def a_purge_keeps_to_a_low_rate(cluster, a, _):
    make_old(*(a / str(number) for number in range(8)))
    began = time.monotonic()
    said = json.loads(run(cluster, "find", "/", "--older-than", "30d", "--delete", "--rate", 2, "--json"))
    took = time.monotonic() - began
    return said["removed"] == 8 and took >= 3, f"it removed {said['removed']} in {took:.1f} s"


@case("G1327")
def a_killed_command_holds_up_no_purge(cluster, a, b):
    make_old(a / "old")
    purge_held_up_by(cluster, b).kill(), cluster.mounts[b].send_signal(signal.SIGCONT)
    make_old(a / "older")
    said = (command := start_purge(cluster)).stderr
    waits = [line for line in [said.readline()] if "to say what it has open" in line]
    is_for_a_mount = any(f"pid {mount.pid})" in line for line in waits for mount in cluster.mounts.values())
    if waits and not is_for_a_mount:
        return False, waits[0]
    return "/older" in (listed := command.stdout.read().split()), f"it removed {listed}"


@case("A1309")
def a_purge_of_a_relative_path_is_refused(cluster, a, _):
    (a / "data").mkdir(), make_old(a / "data/old")
    statuses = [cluster.run("find", path, "--older-than", "30d", "--delete").returncode for path in (".", "data")]
    return 0 not in statuses and (a / "data/old").exists(), f"it gave {statuses}"


def purge_until_there_is_no_room(cluster, a, count=60000, patience=200):
    """Beside a snapshot, each removal takes room."""
    names = {os.urandom(100).hex() for _ in range(count)}
    records = ["d 755 0 0 0 1 2 1 1 \0\0", *(f"f 644 0 0 0 1 1 1 2 {name}\0\0" for name in names)]
    (listing := cluster.folder / "listing").write_text("".join(records))
    run(cluster, "import", "/old", "--listing", listing), run(cluster, "snapshot", "create", "kept")
    fill_the_store(cluster, a)
    done = cluster.run("find", "/old", "--older-than", "30d", "--delete", "--rate", 1000, timeout=patience)
    return names, done


def read_without_room(cluster, a, b, others, names=60000):
    """Returns what a purge takes once there is room again, and the reader has died."""
    (a / "inputs").mkdir(), make_old(a / "inputs/read", a / "inputs/unread")
    (a / "others").mkdir()
    for number in range(others):
        os.mkdir(a / f"others/{number}")
    assert purge_until_there_is_no_room(cluster, a, names)[1].returncode != 0, "it had room to the end"
    for number in range(others):
        os.listdir(b / f"others/{number}")
    time.sleep(1), (b / "inputs/read").read_text(), kill_and_evict(cluster, b, client_of(cluster, b))
    (cluster.folder / "cluster/store/ballast").unlink()
    assert until(lambda: not fails(os.mkdir, a / "room"), 120)
    return purge(cluster, "/inputs")


@case("A1320")
@on(lambda cluster: on_a_small_store(cluster, "64M"))
def a_read_counts_on_a_store_that_has_no_room_at_all(cluster, a, b):
    return (removed := read_without_room(cluster, a, b, 0, 20000)) == ["/inputs/unread"], f"it removed {removed}"


@case("A1320")
@by_hand
@on(on_a_small_store)
def a_file_is_spared_if_there_was_no_room_for_so_many_reads(cluster, a, b):
    return "/inputs/read" not in (removed := read_without_room(cluster, a, b, 17000)), f"it removed {removed}"


@case("E1329")
@on(lambda cluster: on_a_small_store(cluster, "64M"))
def a_purge_that_runs_out_of_room_lists_what_it_has_removed(cluster, a, b):
    names, done = purge_until_there_is_no_room(cluster, a, 20000)
    assert done.returncode != 0, "it had room to the end"
    time.sleep(2)
    listed, gone = {path[5:] for path in done.stdout.split()}, names - set(os.listdir(b / "old"))
    return listed == gone, f"{len(gone)} have gone, and {len(listed)} are listed: {done.stderr!r}"


@case("F1344")
@on(lambda cluster: on_a_small_store(cluster, "32M"))
def changes_that_add_nothing_leave_room_for_the_journal(cluster, a, _):
    """Their records together are longer than the reserve."""
    names = [a / (letter * 250) for letter in "xy"]
    names[0].touch(), fill_the_store(cluster, a)
    for _ in range(8000):
        names[0].rename(names[1])
        names = [names[1], a / os.urandom(125).hex()]
        if (free := shutil.disk_usage(cluster.folder / "cluster/store").free) < MIB:
            break
    return free >= MIB, f"the disk has {free} bytes free"


@case("F1344")
@on(lambda cluster: on_a_small_store(cluster, "64M"))
def a_purge_beside_a_snapshot_leaves_room_for_the_journal(cluster, a, _):
    try:
        said = purge_until_there_is_no_room(cluster, a, 30000)[1].stderr
        return "the store has no room for them" in said, said
    except subprocess.TimeoutExpired:
        free = os.statvfs(cluster.folder / "cluster/store").f_bavail
        (cluster.folder / "cluster/store/ballast").unlink()
        return False, f"it has not ended, and the disk has {free} blocks free"


@case("A1307")
def an_import_replaces_no_file_that_a_job_has_open(cluster, a, b):
    (source := cluster.folder / "source").mkdir(), (source / "far").mkdir()
    names = ["mapped", "idle", "far/mapped", "far/idle"]
    for name in names:
        (source / name).write_text("first")
    run(cluster, "import", "/lab", "--tree", source), run(cluster, "pin", "/lab/far", 1)
    for name in names:
        (source / name).write_text("second")
    mappings = [mmap.mmap(os.open(a / "lab" / name, os.O_RDWR), 0) for name in names[::2]]
    status = cluster.run("import", "/lab", "--tree", source).returncode
    for pages in mappings:
        pages[:4] = b"USER"
        pages.flush()
    found = [(b / "lab" / name).read_text() for name in names]
    run(cluster, "check")
    return (status, found) == (1, ["USERt", "second"] * 2), f"it gave {status}, and left {found}"


@case("C1341")
def a_bound_file_that_an_import_has_replaced_can_be_read_and_not_written(cluster, a, b):
    (source := cluster.folder / "source").mkdir(), (source / "file").write_text("first")
    run(cluster, "import", "/lab", "--tree", source)
    (source / "file").write_text("second")
    place, status, _ = hold_too_late(cluster, a / "lab/file", b, "import", "/lab", "--tree", source)
    assert (status, (a / "lab/file").read_text()) == (0, "second")
    refused = [fails(place.read_text), fails(os.open, place, os.O_WRONLY)]
    return refused == [False, True], f"reading and writing are refused: {refused}"


@case("C1342")
def tar_restores_the_time_of_an_old_file_that_has_two_names(cluster, a, b):
    make_old(a / "file"), os.link(a / "file", a / "second")
    os.pread(os.open(b / "file", os.O_RDONLY | os.O_NOATIME), 4, 0)
    found = os.fstat(os.open(b / "file", os.O_RDONLY)).st_atime
    return found == LONG_AGO[0], f"the look that follows its open shows {found}"


@case("D2162")
def a_file_that_two_sealed_trees_share_is_dated_only_when_the_last_has_gone(cluster, a, _):
    def is_dated_without(tree, links_left):
        run(cluster, "seal", "--remove", f"/{tree}")
        assert until(lambda: (a / "cached").stat().st_nlink == links_left, 120)
        return (a / "cached").stat().st_atime > LONG_AGO[0]

    make_old(a / "cached")
    for tree in "old", "new":
        (a / tree).mkdir(), os.link(a / "cached", a / tree / "file"), sync(a / tree)
    run(cluster, "seal", "/old"), run(cluster, "seal", "/new")
    dated = [is_dated_without("old", 2), is_dated_without("new", 1)]
    return dated == [False, True], f"its time of access has moved, after each removal: {dated}"
