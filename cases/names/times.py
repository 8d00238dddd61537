"""The times of files, when clocks differ or a time was set by hand."""

import importlib, os, subprocess, sys, time

from library.rig import case, create
from library.servers import again, own_clock


def times(path):
    """As floats, which is how Python's own tools compare them."""
    found = os.stat(path)
    return found.st_mtime, found.st_ctime


def write_in_place(path):
    with open(path, "r+") as file:
        file.write("new")


def imports(folder, made_in, name):
    """Python keeps a directory's listing for as long as its mtime is the same."""
    (made_in / f"{name}.py").write_text("")
    time.sleep(0.1)
    try:
        return bool(importlib.import_module(name))
    except ImportError:
        return False


@case("C200")
def times_stand_still_after_a_takeover(cluster, a, b):
    """The standbys' clocks are 20 s behind the holder's. After a takeover, changes must still move mtime and ctime."""
    status, before = cluster.status(), own_clock(cluster)
    (cluster.folder / "clock").write_text("-20\n")
    for server in status["standbys"]:
        again(cluster, server, before=before)
    time.sleep(2)
    (a / "d").mkdir(), (a / "d/f").write_text("0123456789"), os.chmod(a / "d/f", 0o644)
    sys.path.append(str(b / "d")), imports(b / "d", a / "d", "first")
    cluster.run("rank", "handover", 0).check_returncode()
    still = []
    for what, watched, change in [
        ("create", "d", lambda: (a / "d/x").touch()),
        ("rename", "d", lambda: os.rename(a / "d/x", a / "d/y")),
        ("unlink", "d", lambda: os.unlink(a / "d/y")),
        ("truncate", "d/f", lambda: os.truncate(a / "d/f", 3)),
        ("touch", "d/f", lambda: os.utime(a / "d/f")),
        ("chmod", "d/f", lambda: os.chmod(a / "d/f", 0o600)),
    ]:
        old = times(b / watched)
        time.sleep(1.1), change()
        still += [what] * (times(b / watched) == old)
    found = imports(b / "d", a / "d", "second")
    return (
        not still and found,
        f"neither mtime nor ctime moved at {still}; Python {'finds' if found else 'does NOT find'} a new module",
    )


@case("C200")
def times_stand_still_after_a_fast_nodes_write(cluster, a, b):
    """One compute node's clock is 20 s ahead, and it writes a file. No server's clock is wrong, and nothing fails."""
    before = own_clock(cluster)
    (cluster.folder / "clock").write_text("+20\n")
    command, cluster.command = cluster.command, [*before, *cluster.command]
    c, cluster.command = cluster.mount("c"), command
    (c / "f").write_text("0123456789")
    still = []
    for what, change in [
        ("truncate", lambda: os.truncate(a / "f", 3)),
        ("touch", lambda: os.utime(a / "f")),
        ("chmod", lambda: os.chmod(a / "f", 0o600)),
        ("write", lambda: write_in_place(a / "f")),
        ("empty", lambda: open(a / "f", "w").close()),
    ]:
        old = times(b / "f")
        time.sleep(1.1), change()
        still += [what] * (times(b / "f") == old)
    return not still, f"neither mtime nor ctime moved at {still}"


@case("C201")
def a_write_keeps_an_mtime_in_the_future(cluster, a, b):
    """No clock is wrong. A file has an mtime of next year, as from an archive. It is written, and another node links or chmods it before the close."""
    (a / "f").write_text("old")
    os.utime(a / "f", (time.time() + 365 * 86400,) * 2)
    with open(a / "f", "r+", buffering=1) as file:
        file.write("new\n"), time.sleep(0.05)
        os.chmod(b / "f", 0o600)
    ahead = os.stat(b / "f").st_mtime - time.time()
    return ahead < 5, f"after the write its mtime is {ahead:.0f} s ahead"


@case("C201")
def imported_file_from_the_future_keeps_its_mtime_through_writes(cluster, a, b, mode="r+"):
    """An import has no ctime to go by but the mtime."""
    source = cluster.folder / "source"
    source.mkdir(), (source / "log").touch(), os.utime(source / "log", (time.time() + 365 * 86400,) * 2)
    listing = cluster.folder / "listing"
    subprocess.run(["find", source, "-fprintf", listing, r"%y %m %U %G %s %T@ %n %D %i %P\0%l\0"], check=True)
    cluster.run("import", "/old", "--listing", listing).check_returncode()
    with open(a / "old/log", mode) as file:
        file.write("line\n"), file.flush()
        shown = times(file.fileno())
    ahead = max(*shown, *times(b / "old/log")) - time.time()
    return ahead < 5, f"after a write its times are {ahead:.0f} s ahead"


@case("B90")
def close_moves_the_mtime_of_a_fragmented_file(cluster, a, b):
    moved = []
    for n in range(5):
        file = create(a / str(n))
        for i in range(3000):
            os.pwrite(file, b"x", i * 977 % 5000 * 1000)
        shown = os.fstat(file)
        os.close(file)
        after = os.stat(b / str(n))
        moved += [after.st_mtime_ns - shown.st_mtime_ns] * (after.st_mtime != shown.st_mtime)
    return not moved, f"Python sees another mtime after the close in {len(moved)} of 5 files, by {moved} ns"


@case("C201")
def imported_file_from_the_future_keeps_its_mtime_through_appends(cluster, a, b):
    return imported_file_from_the_future_keeps_its_mtime_through_writes(cluster, a, b, "a")
