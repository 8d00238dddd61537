"""Imports and other commands of root's, while users are at work on both sides."""

import os
import signal
import socket
import subprocess
import time

from library.commands import run
from library.network import nft
from library.rig import case
from library.waiting import until, wait_until

LONG_AGO = 10**9
LISTING = r"%y %m %U %G %s %T@ %n %D %i %P\0%l\0"


def source_in(cluster):
    (source := cluster.folder / "source").mkdir()
    return source


def list_and_import(cluster, source, path, *more):
    (listing := cluster.folder / "listing").write_bytes(subprocess.check_output(["find", source, "-printf", LISTING]))
    run(cluster, "import", path, "--listing", listing, *more)


@case("A1305")
def a_second_import_brings_later_times_of_access(cluster, a, _):
    source, names = source_in(cluster), ("read there", "read here", "unread")
    for name in names:
        (source / name).write_text("genome"), os.utime(source / name, (LONG_AGO, LONG_AGO))
    run(cluster, "import", "/lab", "--tree", source)
    for path in (source / "read there", a / "lab/read here"):
        os.utime(path, (time.time(), LONG_AGO))
    run(cluster, "import", "/lab", "--tree", source)
    found = run(cluster, "find", "/lab", "--unused-for", "30d", "--unchanged-for", "0s").splitlines()
    return found == ["/lab/unread"], f"a purge would take {found}"


@case("A1306")
def what_a_listing_has_just_brought_is_not_unchanged_for_a_month(cluster, *_):
    (file := source_in(cluster) / "__init__.py").touch(), os.utime(file, (LONG_AGO, LONG_AGO))
    list_and_import(cluster, file.parent, "/lab")
    found = [test for test in ("--unchanged-for", "--unused-for") if run(cluster, "find", "/lab", test, "30d")]
    return not found, f"a purge would take it by {found}"


@case("E1308")
def an_import_that_may_have_missed_a_renamed_directory_says_so(cluster, a, _):
    """It is held up in one directory, whose rank is stopped, until it has finished the top."""
    source = source_in(cluster)
    (source / "slow/run").mkdir(parents=True), (source / "slow/run/data").touch(), (source / "quick").touch()
    (a / "lab/slow").mkdir(parents=True), run(cluster, "pin", "/lab/slow", 1)
    status = cluster.status()
    sleepers = [server["pid"] for server in (*status["standbys"], status["ranks"][1])]
    for pid in sleepers:
        os.kill(pid, signal.SIGSTOP)
    job = subprocess.Popen([*cluster.command, "import", "/lab", "--tree", source], stderr=subprocess.PIPE, text=True)
    assert until((a / "lab/quick").exists, 120)
    (source / "slow/run").rename(source / "done")
    for pid in sleepers:
        os.kill(pid, signal.SIGCONT)
    said = job.communicate()[1]
    has_arrived = any(files == ["data"] for _, _, files in os.walk(a / "lab"))
    return has_arrived or "changed meanwhile" in said, f"arrived: {has_arrived}; it gave {job.returncode}: {said!r}"


@case("H1310")
def no_command_of_roots_follows_a_users_link(cluster, a, _):
    source = source_in(cluster)
    (source / "keys").touch()
    for top in (a, cluster.folder):
        (top / "bob/ssh").mkdir(parents=True), (top / "alice").mkdir(), os.chown(top / "alice", 1234, 1234)
        (top / "alice/data").symlink_to("../bob/ssh"), (top / "alice/up").symlink_to("../bob")
        os.lchown(top / "alice/data", 1234, 1234)
    commands = [
        ("import", "/alice/data", "--tree", source),
        ("import", "/alice/up/ssh", "--tree", source),
        ("import", "/alice/up/new", "--generate", 1),
        ("import", "/copy", "--tree", cluster.folder / "alice/data"),
        ("import", "/copy", "--tree", cluster.folder / "alice/up/ssh"),
        ("quota", "set", "/alice/data", "--files", 100),
        ("pin", "/alice/data", 1),
        ("fs", "touch", "/alice/data/file"),
        ("seal", "/alice/data"),
        ("seal", a / "alice/data"),
        ("seal", "--remove", a / "alice/up/ssh"),
        ("backup", cluster.folder / "alice/data"),
        ("credential", "issue", "node", "--out", cluster.folder / "alice/data/kit"),
    ]
    followed = [words for words in commands if "a user may have put there" not in cluster.run(*words).stderr]
    cluster.undo.append(["umount", "-lq", view := cluster.folder / "view"]), view.mkdir()
    followed += ["mount"] * (cluster.run("mount", "-o", "root=/alice/data", view).returncode == 0)
    a.chmod(0o755), (a / "own").symlink_to("alice"), (cluster.folder / "own").symlink_to("source")
    run(cluster, "import", "/own/new", "--tree", cluster.folder / "own")
    return not followed and not os.listdir(a / "bob/ssh"), f"these followed it: {followed}"


@case("H1310")
def no_command_follows_a_link_of_roots_that_a_user_has_moved(cluster, a, _):
    (a / "bob").mkdir(), (a / "alice").mkdir(), os.chown(a / "alice", 1234, 1234), a.chmod(0o1777)
    (a / "alice/link").symlink_to("/bob"), subprocess.run(["mv", a / "alice/link", a], user=1234, check=True)
    cluster.run("fs", "touch", "/link/file")
    return not (names := os.listdir(a / "bob")), f"Bob has {names}"


@case("E1312")
def an_import_through_proc_copies_that_processs_tree(cluster, a, _):
    source = source_in(cluster)
    script = f"mount -t tmpfs none {source} && touch {source}/inside && echo && read -r _"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script], **pipes) as container:
        container.stdout.readline()
        run(cluster, "import", "/lab", "--tree", f"/proc/{container.pid}/root{source}")
    return (names := os.listdir(a / "lab")) == ["inside"], f"{names} arrived"


@case("E1313")
def a_tree_replaces_the_symlinks_and_empty_files_of_a_listing(cluster, a, _):
    source = source_in(cluster)
    (source / "latest").symlink_to("old"), (source / "log").touch(), (source / "own").touch()
    list_and_import(cluster, source, "/lab")
    (source / "latest").unlink(), (source / "latest").symlink_to("log"), (source / "log").write_text("new")
    (a / "lab/own").write_text("mine")
    cluster.run("import", "/lab", "--tree", source)
    found = [os.readlink(a / "lab/latest"), (a / "lab/log").read_text(), (a / "lab/own").read_text()]
    return found == ["log", "new", "mine"], str(found)


@case("H1311")
def a_listing_opens_nothing_to_a_group_that_a_list_shut_out(cluster, a, _):
    source, names = source_in(cluster), ("closed", "closed/file")
    (source / "closed").mkdir(0o700), (source / "closed/file").touch(0o600)
    subprocess.run(["setfacl", "-Rm", "u:1234:rwX", source / "closed"], check=True)

    def modes(top):
        return [f"{(top / name).stat().st_mode & 0o777:o}" for name in names]

    list_and_import(cluster, source, "/lab")
    if modes(a / "lab") != ["700", "600"]:
        return False, f"a listing gave them {modes(a / 'lab')}"
    run(cluster, "check"), run(cluster, "import", "/lab", "--tree", source)
    list_and_import(cluster, source, "/plain", "--no-acls")
    seen = [modes(a / "lab"), modes(a / "plain")]
    return seen == [modes(source)] * 2, f"after --tree, and with --no-acls: {seen}"


@case("H1314")
def a_listed_directory_is_not_given_to_another_owner_of_its_number(cluster, a, _):
    """A chown stands for a new directory that has been given the old one's inode number."""
    source = source_in(cluster)
    (source / "work").mkdir(0o750), (source / "work/secret").touch(), os.chown(source / "work", 1001, 1001)
    list_and_import(cluster, source, "/lab")
    (source / "work/secret").unlink(), os.chown(source / "work", 1002, 1002)
    cluster.run("import", "/lab", "--tree", source)
    return (owner := (a / "lab/work").stat().st_uid) == 1001, f"it belongs to {owner}"


@case("E1805")
def an_import_replaces_linked_files_that_were_read_a_moment_ago(cluster, a, _):
    (source := cluster.folder / "source").mkdir(), (source / "far").mkdir()
    files = [source / f"far/{number}" for number in range(20)]
    for file in files:
        file.write_text("first")
        for link in range(8):
            os.link(file, source / f"{file.name}.{link}")
    run(cluster, "import", "/lab", "--tree", source), run(cluster, "pin", "/lab/far", 1)
    refused = []
    for version in range(4):
        for file in files:
            file.write_text(f"version {version}")
        subprocess.run(["diff", "-rq", source, a / "lab"], stdout=subprocess.DEVNULL, check=False)
        done = cluster.run("import", "/lab", "--tree", source)
        refused += [done.stderr[:150]] * bool(done.returncode)
    return not refused, f"it said {refused}"


@case("G1327")
def an_import_that_is_cut_off_for_a_minute_is_not_evicted_while_nobody_waits(cluster, a, _):
    def is_known():
        return f"pid {command.pid} " in run(cluster, "client", "list")

    # A firewall can tell its packets by its group.
    words = [*cluster.command, "import", "/new", "--listing", "-"]
    command = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, group=4321)
    wait_until(is_known, "it has a session")
    nft("add table ip cut; add chain ip cut out { type filter hook output priority 0; }")
    nft("add rule ip cut out meta skgid 4321 meta l4proto tcp reject with tcp reset")
    wait_until(lambda: "disconnected" in run(cluster, "client", "list"), "its connection has closed")
    time.sleep(55)
    was_kept = is_known()
    nft("delete table ip cut")
    command.communicate(b"d 755 0 0 0 1 2 1 1 \0\0f 644 0 0 0 1 1 1 2 file\0\0")
    return was_kept and (a / "new/file").exists(), f"it was kept: {was_kept}, and ended with {command.returncode}"


@case("E1303")
def a_short_name_evicts_no_namesake_in_another_domain(cluster, *_):
    def hosts_left():
        listed = run(cluster, "client", "list")
        return [host for host in hosts if f"{host}, pid" in listed]

    hosts = ["c1", "c1.physics", "c2.chemistry", "c2.biology", "c3.physics"]
    for host in hosts:
        socket.sethostname(host)
        os.listdir(mount := cluster.mount(host))
        cluster.mounts[mount].kill()
    socket.sethostname("admin.physics")
    statuses = [cluster.run("client", "evict", name).returncode for name in ("c1", "c2", "c3")]
    return (statuses, hosts_left()) == ([0, 1, 0], hosts[1:4]), f"it gave {statuses}, and left {hosts_left()}"


@case("E1303")
def a_host_that_has_gone_already_is_not_taken_for_its_namesake(cluster, *_):
    socket.sethostname("c1.physics")
    os.listdir(cluster.mount("c")), socket.sethostname("admin")
    return not (said := run(cluster, "client", "evict", "--missing-ok", "c1")), repr(said)
