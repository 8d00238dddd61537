"""The system as an administrator lives with it: logs, folders, names, clocks and networks. Some cases need Ceph or libfaketime."""

import contextlib, ctypes, fcntl, re, resource, select, shutil, signal, socket, threading

from library.files import save
from library.mounts import mount_as_daemon as mount_with, mount_briefly_without_threads
from library.processes import within_as_daemon as within
from library.rig import *
from library.servers import again, daemon, own_clock
from library.waiting import soon

NEW_NETWORK, NEW_MOUNTS = 0x40000000, 0x20000


def says(cluster):
    status = cluster.status()
    return "nothing" if not status else sorted({warning["code"] for warning in status["warnings"]}) or "healthy"


def pinned(cluster, mount, name, rank):
    (mount / name).mkdir()
    cluster.run("pin", f"/{name}", rank).check_returncode()
    return mount / name


def small_disk(cluster, path):
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", path], check=True)
    cluster.undo.append(["umount", "-l", path])
    return path


def fill(*logs):
    """No room is left on their disk, even in their last pages."""
    for log in logs:
        os.truncate(log, 4096)
    subprocess.run(["dd", "if=/dev/zero", f"of={logs[0].parent}/filler", "bs=4096"], stderr=subprocess.DEVNULL)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
    except OSError:
        return False


def own_network(cluster):
    assert ctypes.CDLL(None).unshare(NEW_NETWORK) == 0
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return []


def logs_on_a_small_disk(cluster):
    (cluster.folder / "cluster").mkdir()
    small_disk(cluster, cluster.folder / "cluster/logs")
    return []


@case("G5")
@on(logs_on_a_small_disk)
def full_log_disk_kills_the_cluster(cluster, a, b):
    """The disk with the daemons' logs fills up; the store has room. Then one holder dies. A standby should take its rank."""
    directory, status = pinned(cluster, a, "p", 1), cluster.status()
    fill(*(cluster.folder / "cluster/logs").iterdir())
    os.kill(status["ranks"][1]["pid"], signal.SIGKILL)
    outcome = within(20, save, directory / "file")
    dead = lambda daemons: f"{sum(not is_running(it['pid']) for it in daemons)} of {len(daemons)}"
    return (
        outcome == "worked",
        f"fsync {outcome}; {dead(status['monitors'])} monitors and {dead(status['standbys'])} standbys have died; status says {says(cluster)}",
    )


@case("G5")
def full_log_disk_kills_a_mount(cluster, a, b):
    """A node's system disk, which has the mount's log, is full. Then the mount has something to log: it is evicted, as after a pause.
    It should go on with new sessions."""
    cluster.run("credential", "issue", "node", "--out", kit := cluster.folder / "kit").check_returncode()
    logs, path = small_disk(cluster, kit / "logs"), cluster.folder / "c"
    path.mkdir(), cluster.undo.insert(0, ["umount", "-l", path])
    subprocess.run([cluster.binary, "--cluster", kit, "mount", path], check=True)
    save(path / "before"), fill(logs / "mount.log")
    for client in {
        it["client"]
        for it in json.loads(cluster.run("client", "list", "--json").stdout)["found"]
        if it["credential"] == "node"
    }:
        cluster.run("client", "evict", client).check_returncode()
    time.sleep(2)
    outcome = [within(10, save, path / "after") for _ in range(2)][-1]
    subprocess.run(["umount", *cluster.undo.pop(0)[1:]]), time.sleep(1)
    return outcome == "worked", f"afterwards a new file on that mount: {outcome}"


@case("G6")
@by_hand
def stalled_log_hangs_the_servers(cluster, a, b):
    """The servers' standard error is a pipe whose reader has stopped, as when the journal daemon is stuck. A stranger with no credential, such as a
    port scanner, talks nonsense to them. They should keep serving."""
    status, (_reader, writer) = cluster.status(), os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)  # So that it takes seconds, and not a minute.
    servers = status["standbys"] + status["ranks"]
    for server in servers:
        again(cluster, server, stderr=writer)
    before = within(10, save, a / "before")
    for _ in range(60):
        for server in servers:
            host, port = server["address"].rsplit(":", 1)
            with socket.create_connection((host, int(port))) as stranger:
                stranger.sendall(b"GET / HTTP/1.0\r\n\r\n")
        time.sleep(0.1)
    time.sleep(3)
    outcome = within(20, save, a / "after")
    return outcome == "worked", f"fsync {before} before, and {outcome} after; status says {says(cluster)}"


def second_cluster_from_a_copy(cluster):
    """A new file system with a store of its own, but the first one's authority: `up` and `init` keep one that they find."""
    (cluster.folder / "other").mkdir()
    other = Cluster(cluster.binary, cluster.folder / "other")
    shutil.copytree(
        cluster.folder / "cluster/credentials",
        other.folder / "cluster/credentials",
        ignore=lambda _, names: [it for it in names if "authority" not in it],
    )
    other.run("up", "--ranks", 2, "--standbys", 1).check_returncode()
    other.run("down")
    return other


def stale_folder(cluster, other):
    """The other cluster's folder, whose monitors were at the addresses that this one's have now."""
    config, monitors = other.folder / "cluster/rankfs.toml", re.compile(r"monitors = .*")
    config.write_text(
        monitors.sub(monitors.search((cluster.folder / "cluster/rankfs.toml").read_text())[0], config.read_text())
    )
    return config.parent


@case("E6")
def server_of_an_earlier_cluster_takes_a_rank(cluster, a, b):
    """The file system was made anew, in the same folder and at the same addresses, on other pools. One machine still has its old rankfs.toml.
    Its server should be refused. If it is not, files that were synced should still be there through two takeovers."""
    folder, directory = stale_folder(cluster, second_cluster_from_a_copy(cluster)), a / "results"
    directory.mkdir(), save(directory / "first")
    status = cluster.status()
    standby = next(it for it in status["standbys"] if it["following"] == 0)
    for spare in status["standbys"]:
        os.kill(spare["pid"], signal.SIGKILL)
    time.sleep(1)
    stray = daemon(cluster, "server", "--name", "stray", "--listen", standby["address"], folder=folder)
    time.sleep(5)
    if not cluster.status()["standbys"] or says(cluster) != "healthy":
        return True, "it was not taken for a sound standby"
    cluster.run("rank", "handover", 0, timeout=30)
    c = cluster.mount("c")
    seen, saved = within(10, os.listdir, c), within(10, save, c / "second")
    health = says(cluster)
    cluster.run("rank", "handover", 0, timeout=30), stray.kill()
    later = within(10, os.listdir, cluster.mount("d"))
    return (
        "results" in seen and "second" in later,
        f"while it held rank 0, status said {health}, the root had {seen} and fsync of 'second' {saved}; afterwards the root has {later}",
    )


@case("E6")
def mount_of_an_earlier_cluster_loses_its_files(cluster, a, b):
    """The same, but the old rankfs.toml is a compute node's. The mount should be refused, or what it syncs should be readable elsewhere."""
    c, data = (
        mount_with(cluster, "c", folder=stale_folder(cluster, second_cluster_from_a_copy(cluster))),
        os.urandom(MIB),
    )
    if not c.is_mount() or (saved := within(20, save, c / "file", data)) != "worked":
        return True, "it was refused"
    read = within(20, lambda: (b / "file").read_bytes() == data)
    return (
        read is True,
        f"fsync {saved}; reading it on another mount gave {read}; status says {says(cluster)}; check says {cluster.run('check').stdout.strip().splitlines()[-1]!r}",
    )


def set_clock(cluster, year):
    (
        (cluster.folder / "clock").write_text(f"{int((year - 1970) * 365.25 * 86400 + 86400 - time.time()):+}\n"),
        time.sleep(2.5),
    )


@case("I2")
def chaos_cannot_move_a_servers_clock(cluster, a, b):
    """`rankfs chaos` moves wall clocks with libfaketime. A server that is started so, and set to 2100, should date its log by that."""
    status, before, log = cluster.status(), own_clock(cluster), cluster.folder / "servers.log"
    for server in status["standbys"] + status["ranks"]:
        again(cluster, server, before=before, stderr=log.open("a"))
    set_clock(cluster, 2100), (a / "d").mkdir(), cluster.run("rank", "handover", 0).check_returncode()
    years = sorted(set(re.findall(r"^(\d{4})-", log.read_text(), re.MULTILINE)))
    return years[1:] == ["2100"], f"their log has the years {years}"


@case("G8")
def holder_at_1970_turns_clients_away(cluster, a, b):
    """The servers' wall clocks jump to 1970. A new client should still be served."""
    status, before = cluster.status(), own_clock(cluster)
    for server in status["standbys"] + status["ranks"]:
        again(cluster, server, before=before)
    set_clock(cluster, 1970)
    listed = subprocess.run(["timeout", "15", *cluster.command, "fs", "ls", "/"], capture_output=True, text=True)
    return (
        listed.returncode == 0,
        f"`fs ls` {'worked' if listed.returncode == 0 else 'hung for 15 s'}, and said {re.findall('cannot talk.*', listed.stderr)}",
    )


@case("G8")
def clock_at_1970_cuts_a_node_off(cluster, a, b):
    """A node's wall clock jumps to 1970, as after a dead battery, and a rank is handed over. "Wall clocks may jump", so its jobs should go on."""
    log = cluster.folder / "log"
    c, seen = mount_with(cluster, "c", before=own_clock(cluster), stderr=log.open("w")), []
    for year in (2100, 1980, 1970):
        set_clock(cluster, year)
        cluster.run("rank", "handover", 0)
        seen.append(f"in {year} fsync {within(15, save, c / str(year))}")
    return all("worked" in it for it in seen), f"{', '.join(seen)}; its log says {log.read_text().rsplit(': ', 2)[-2:]}"


def restart(cluster, before=()):
    cluster.run("down").check_returncode()
    subprocess.run([*before, *cluster.command, "up"], capture_output=True, timeout=300, check=True)


@case("H35")
def a_mount_that_outlives_its_credential_hangs(cluster, a, b):
    """A credential was issued for a day, a year ago. While the daemons' clocks are as far behind, its mount should work, though its own clock is right.
    Once they are right too, its calls should fail, and so should the `fsync` of what it could not send."""
    year_ago = own_clock(cluster)
    (cluster.folder / "clock").write_text(f"{-365 * 86400}\n")
    subprocess.run(
        [*year_ago, *cluster.command, "credential", "issue", "guest", "--days", "1", "--out", cluster.folder / "guest"],
        capture_output=True,
        check=True,
    )
    restart(cluster, year_ago)
    guest = mount_with(cluster, "c", folder=cluster.folder / "guest")
    assert within(120, save, guest / "safe") == "worked"

    def write_across_the_end():
        file = create(guest / "late")
        os.fsync(file), step.wait(), step.wait()
        os.write(file, b"late"), os.fsync(file)

    def set_clocks():
        step.wait(), cluster.run("down"), step.wait(), restart(cluster)

    step = multiprocessing.Barrier(2, timeout=120)
    (setter := multiprocessing.Process(target=set_clocks)).start()
    seen = [within(120, write_across_the_end), setter.join() or within(30, save, guest / "new")]
    return seen[0] in ("EIO", "EACCES") and seen[1] == "EACCES" and (
        b / "safe"
    ).read_bytes() == b"x", f"the fsync gave {seen[0]}, and a new file {seen[1]}"


@case("H36")
def one_monitors_clock_turns_a_mount_away(cluster, a, b):
    """A monitor starts with its clock fifty years ahead, and is the first to answer a new mount. That should wait for the others."""
    cluster.run("credential", "issue", "lab", "--out", cluster.folder / "lab").check_returncode()
    (wrong, *others), ahead, log = cluster.status()["monitors"], own_clock(cluster), cluster.folder / "log"
    (cluster.folder / "clock").write_text(f"+{50 * 365 * 86400}\n")
    os.kill(wrong["pid"], signal.SIGKILL)
    [os.kill(it["pid"], signal.SIGSTOP) for it in others]
    try:
        (path := cluster.folder / "c").mkdir()
        mount = cluster.mounts[path] = daemon(
            cluster, "mount", "--foreground", path, folder=cluster.folder / "lab", stderr=log.open("w")
        )
        monitor = None
        while "cannot talk" not in log.read_text():
            assert mount.poll() is None or "cannot talk" in log.read_text(), log.read_text()
            # It ends at once if the one that was killed still has the port.
            if not monitor or monitor.poll() is not None:
                monitor = daemon(cluster, "mon", "--name", wrong["name"], before=ahead)
            time.sleep(0.05)
        time.sleep(1)
    finally:
        [os.kill(it["pid"], signal.SIGCONT) for it in others]
    while not path.is_mount() and mount.poll() is None:
        time.sleep(0.05)
    return path.is_mount(), "it is mounted" if path.is_mount() else log.read_text().splitlines()[-1]


@case("G11")
def leader_can_be_revoked(cluster, a, b):
    """Each monitor has its own credential, as in the guide. One is down for its replacement, and the administrator revokes the wrong name:
    a running monitor's. That is meant to be refused ("would lock out you, a monitor or every server"), for the leader as for the others."""
    for monitor in cluster.status()["monitors"]:
        name = monitor["name"]
        cluster.run(
            "credential", "issue", f"monitor-{name}", "--role", "monitor", "--out", cluster.folder / f"kit-{name}"
        ).check_returncode()
        os.kill(monitor["pid"], signal.SIGKILL), time.sleep(0.5)
        daemon(cluster, "mon", "--name", name, folder=cluster.folder / f"kit-{name}"), time.sleep(2)
    down, other, leader = sorted(cluster.status()["monitors"], key=lambda it: it["leader"])
    os.kill(down["pid"], signal.SIGKILL), time.sleep(2)
    answers = [cluster.run("credential", "revoke", f"monitor-{it['name']}").returncode == 0 for it in (other, leader)]
    time.sleep(3), os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    outcome = within(20, save, a / "file")
    words = ["accepted" if it else "refused" for it in answers]
    return (
        not any(answers),
        f"revoking a follower was {words[0]}, and the leader {words[1]}; after a holder's death fsync {outcome}, and status says {says(cluster)}",
    )


def own_names(cluster):
    """A network, an /etc/hosts and an /etc/resolv.conf of its own."""
    own_network(cluster)
    assert ctypes.CDLL(None).unshare(NEW_MOUNTS) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    for line in Path("/proc/mounts").read_text().splitlines():
        if line.split()[2].startswith("fuse."):
            subprocess.run(
                ["umount", "-lci", line.split()[1]], stderr=subprocess.DEVNULL
            )  # Only this copy, which would keep it alive.
    for name, text in (
        ("hosts", f"127.0.0.1 localhost {socket.gethostname()}\n"),
        ("resolv.conf", "nameserver 127.0.0.53\nnameserver 127.0.0.54\n"),
    ):
        (cluster.folder / name).write_text(text)
        subprocess.run(["mount", "--bind", cluster.folder / name, f"/etc/{name}"], check=True)
    return []


def name_server(address):
    """Every name is 127.0.0.1. It falls silent once the event that it returns is set."""
    listener, dead = socket.socket(type=socket.SOCK_DGRAM), threading.Event()
    listener.bind((address, 53))

    def serve():
        while (received := listener.recvfrom(512)) and not dead.is_set():
            query, asker = received
            question = query[12 : query.index(0, 12) + 5]
            answer = bytes.fromhex("c00c 0001 0001 00000001 0004 7f000001") if question[-3] == 1 else b""
            listener.sendto(
                query[:2] + bytes([0x81, 0x80, 0, 1, 0, bool(answer), 0, 0, 0, 0]) + question + answer, asker
            )

    threading.Thread(target=serve, daemon=True).start()
    dead.listener = listener
    return dead


@case("G7")
@by_hand
@on(own_names)
def dead_first_name_server_stops_takeovers(cluster, a, b):
    """Daemons are known by host names. The first of two name servers dies, so each look-up takes 5 s and succeeds. Then a holder dies.
    Jobs should go on, and a new mount should work."""
    first_is_dead, _second = name_server("127.0.0.53"), name_server("127.0.0.54")
    config, status = cluster.folder / "cluster/rankfs.toml", cluster.status()
    config.write_text(
        re.sub(r"monitors = .*", lambda line: line[0].replace("127.0.0.1", "monitor.example"), config.read_text())
    )
    for server in status["standbys"]:
        os.kill(server["pid"], signal.SIGKILL), time.sleep(0.5)
        daemon(
            cluster,
            "server",
            "--name",
            server["server"],
            "--listen",
            server["address"],
            "--advertise",
            server["address"].replace("127.0.0.1", "server.example"),
        )
    time.sleep(2)
    before = cluster.run("fs", "ls", "/").returncode == 0 and says(cluster)
    save(a / "before"), first_is_dead.set()
    began = time.monotonic()
    lookup = f"{socket.gethostbyname('monitor.example')} in {time.monotonic() - began:.0f} s"
    os.kill(status["ranks"][0]["pid"], signal.SIGKILL)
    (path := cluster.folder / "c").mkdir()
    mounting = cluster.mounts[path] = subprocess.Popen(
        [*cluster.command, "mount", path], stderr=subprocess.PIPE, text=True
    )
    outcome, complaint = within(60, save, a / "after"), mounting.communicate(timeout=60)[1].strip()
    config.write_text(config.read_text().replace("monitor.example", "127.0.0.1"))
    evicted = cluster.status()["ranks"][0]["status"]["counters"]["evictions_total"]
    return (
        outcome == "worked" and not complaint,
        f"before: {before}; a look-up gave {lookup}; fsync {outcome}, and {evicted} live clients were evicted; a new mount said {complaint!r}",
    )


def ceph_by_name(cluster):
    from library.ceph import own_ceph

    own_names(cluster)
    return own_ceph()(cluster)


@case("A19")
@by_hand
@on(ceph_by_name)
def name_outage_loses_a_mounts_first_write(cluster, a, b):
    """ceph.conf names Ceph's monitor by a host name, which a node that has just booted cannot look up for five seconds. It mounts, and
    writes a large file. That should wait, as it does through any other outage."""
    cluster.run("credential", "issue", "node", "--out", kit := cluster.folder / "kit").check_returncode()
    (kit / "ceph.conf").write_text(
        re.sub(r"mon_host = \[v2:127.0.0.1(:\d+)\]", r"mon_host = ceph.example\1", (kit / "ceph.conf").read_text())
    )
    c, hosts = (
        mount_with(cluster, "c", folder=kit, stderr=(log := cluster.folder / "log").open("w")),
        cluster.folder / "hosts",
    )
    save(c / "small")
    threading.Timer(5, lambda: hosts.write_text(hosts.read_text() + "127.0.0.1 ceph.example\n")).start()
    first = within(40, save, c / "first", os.urandom(MIB))
    time.sleep(6)
    return (
        first == "worked",
        f"fsync gave {first}, and {(b / 'first').stat().st_size} bytes were kept; afterwards it {within(20, save, c / 'second', os.urandom(MIB))}",
    )


def ceph_of_its_own(cluster):
    from library.ceph import own_ceph

    return own_ceph("osd_heartbeat_grace = 20")(cluster)


WRITE_AT_EXIT = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
static void *fs;
static char bytes[1 << 20];
static int save(const char *path) {
    int file = rankfs_open(fs, path, O_WRONLY | O_CREAT, 0644);
    rankfs_write(fs, file, bytes, sizeof bytes, 0L);
    return rankfs_fsync(fs, file);
}
static void at_exit(void) { printf("%d", save("/last")), fflush(stdout); }
int main(int count, char **words) {
    atexit(at_exit);
    return rankfs_connect(words[1], NULL, &fs) || save("/first");
}
"""


def save_at_exit(cluster, source=WRITE_AT_EXIT, folder=None):
    """A program registers an exit handler, connects and saves a file. The handler saves another, as a static destructor that flushes a log would. Needs cc."""
    folder, program = folder or cluster.binary.parent, cluster.folder / "saver"
    subprocess.run(
        ["cc", "-w", "-xc", "-", "-o", program, f"-L{folder}", f"-Wl,-rpath,{folder}", "-lrankfs"],
        input=source.encode(),
        check=True,
    )
    try:
        return subprocess.run(
            [program, cluster.folder / "cluster"], capture_output=True, text=True, timeout=120, check=True
        ).stdout
    except subprocess.TimeoutExpired:
        return "nothing"


@case("A56")
@by_hand
@on(ceph_of_its_own)
def library_hangs_in_an_exit_handler(cluster, a, b):
    """With a copy of the library that has no program beside it, the handler must at least get an error."""
    (
        (folder := cluster.folder / "alone").mkdir(),
        subprocess.run(["cp", cluster.binary.parent / "librankfs.so", folder], check=True),
    )
    said, size = save_at_exit(cluster, folder=folder), (b / "last").stat().st_size
    return (said, size) in (
        ("0", 1 << 20),
        ("-5", 0),
    ), f"rankfs_fsync gave {said} in the handler, and the file has {size} bytes"


@case("A56")
@on(ceph_of_its_own)
def library_cannot_write_from_an_exit_handler(cluster, a, b):
    said, size = save_at_exit(cluster), (b / "last").stat().st_size
    return (said, size) == ("0", 1 << 20), f"rankfs_fsync gave {said} in the handler, and the file has {size} bytes"


@case("A109")
@on(ceph_of_its_own)
def exit_handler_runs_a_strangers_program(cluster, a, b):
    """The library is in a folder of its own in one that all may write, as in /tmp. Another user makes `bin/rankfs` there."""
    public, ran = cluster.folder / "public", cluster.folder / "ran"
    (public / "build").mkdir(parents=True), public.chmod(0o1777)
    subprocess.run(["cp", cluster.binary.parent / "librankfs.so", public / "build"], check=True)
    planted = public / "bin/rankfs"
    as_user(
        lambda: (planted.parent.mkdir(), planted.write_text(f"#!/bin/sh\ntouch {ran}\n"), planted.chmod(0o755))
    ).join()
    said = save_at_exit(cluster, folder=public / "build")
    return (
        said == "-5" and not ran.exists(),
        f"rankfs_fsync gave {said}, and root {'ran' if ran.exists() else 'did not run'} the stranger's program",
    )


@case("A110")
@on(ceph_of_its_own)
def exit_handler_cannot_write_after_relative_paths(cluster, a, b):
    """The same program is given the library's folder, or the cluster's, by a relative path. It changes directory before it ends, or before it writes."""
    seen, config = {}, cluster.folder / "cluster/rankfs.toml"
    # As in a folder that has been made to be copied to the nodes.
    config.write_text(config.read_text().replace(f"{config.parent}/", ""))
    for way in ("library", "cluster", "cluster, early"):
        source = WRITE_AT_EXIT.replace(
            'save("/first")',
            'chdir("/proc") || save("/first")' if "early" in way else 'save("/first") || chdir("/proc")',
        )
        subprocess.run(
            ["cc", "-w", "-xc", "-", "-o", cluster.folder / "saver", f"-L{cluster.binary.parent}", "-lrankfs"],
            input=source.encode(),
            check=True,
        )
        folder, libraries = cluster.folder / "cluster", cluster.binary.parent
        folder, libraries = (
            (folder, os.path.relpath(libraries, cluster.folder)) if way == "library" else (folder.name, libraries)
        )
        run = ["timeout", "60", "env", f"LD_LIBRARY_PATH={libraries}", "./saver", folder]
        seen[way] = subprocess.run(run, cwd=cluster.folder, capture_output=True, text=True).stdout
    return set(seen.values()) == {"0"}, f"rankfs_fsync gave {seen} in the handler"


@case("A113")
@on(ceph_of_its_own)
def exit_handler_cannot_write_once_the_first_thread_has_ended(cluster, a, b):
    """The program's `main` leaves by `pthread_exit`, and another thread calls `exit`."""
    source = WRITE_AT_EXIT.replace(
        "int main(",
        "static void *last(void *first) { pthread_join((long) first, NULL), sleep(1), exit(0); }\nlong pthread_self(void), thread;\nint main(",
    )
    source = source.replace(
        'save("/first");',
        'save("/first") || pthread_create(&thread, NULL, last, pthread_self()) || (pthread_exit(NULL), 1);',
    )
    said = save_at_exit(cluster, source)
    return said == "0", f"rankfs_fsync gave {said} in the handler"


@case("A111")
@by_hand
@on(ceph_of_its_own)
def exit_helper_outlives_its_program(cluster, a, b):
    """The store stalls just before the handler's upload, and the program is killed. It must leave no process, which would keep its descriptors."""
    osds = [int(path.read_text()) for path in cluster.ceph.glob("run/osd.*.pid")]
    stall = "".join(f"kill({osd}, {signal.SIGSTOP:d}), " for osd in osds)
    source = WRITE_AT_EXIT.replace("    rankfs_write(", f"    if (path[1] == 'l') {stall} alarm(8);\n    rankfs_write(")
    kept, inherited = os.pipe()
    subprocess.run(
        [
            "cc",
            "-w",
            "-xc",
            "-",
            "-o",
            cluster.folder / "saver",
            f"-L{cluster.binary.parent}",
            f"-Wl,-rpath,{cluster.binary.parent}",
            "-lrankfs",
        ],
        input=source.encode(),
        check=True,
    )
    try:
        ended = subprocess.run(
            [cluster.folder / "saver", cluster.folder / "cluster"], pass_fds=[inherited], timeout=120
        ).returncode
        os.close(inherited)
        is_gone = bool(select.select([kept], [], [], 10)[0])
    finally:
        [os.kill(osd, signal.SIGCONT) for osd in osds]
    return (
        ended == -signal.SIGALRM and is_gone,
        f"the program ended with {ended}, and its descriptor was {'closed' if is_gone else 'kept'}",
    )


CLOSE_AT_EXIT = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
static void *fs;
static int file;
static char bytes[4 << 20];
static void at_exit(void) {
    int synced = rankfs_fsync(fs, file), input = rankfs_open(fs, "/input", O_RDONLY, 0);
    int length = rankfs_read(fs, input, bytes, sizeof bytes, 0L);
    printf("%d %d %c", synced, length, bytes[0]), fflush(stdout);
}
int main(int count, char **words) {
    atexit(at_exit), rankfs_connect(words[1], NULL, &fs);
    file = rankfs_open(fs, "/last", O_WRONLY | O_CREAT, 0644);
    for (long part = 0; part < 10; part++) {
        for (long at = 0; at < sizeof bytes; at++) bytes[at] = 'a' + part;
        rankfs_write(fs, file, bytes, sizeof bytes, part * sizeof bytes);
        if (part == 0) rankfs_fsync(fs, file);
    }
}
"""


@case("A106")
@by_hand
@on(ceph_of_its_own)
def exit_handler_waits_for_an_upload_that_exit_has_ended(cluster, a, b):
    """A program returns from `main` with uploads on their way. Its handler syncs that file, and reads another."""
    save(b / "input", b"x" * MIB)
    said, wanted = save_at_exit(cluster, CLOSE_AT_EXIT), b"".join(bytes([letter]) * 4 * MIB for letter in b"abcdefghij")
    is_whole = (b / "last").read_bytes() == wanted
    return (
        is_whole and said == f"0 {MIB} x",
        f"the handler said {said!r}, and the file is {'whole' if is_whole else 'not whole'}",
    )


def exits_as_librados_starts(cluster, b, first="", end=""):
    """The same program makes its first large writes, and returns just after librados has been loaded."""
    save(b / "input", b"x" * MIB)
    said, wait = [], 'while (part == 9 && !dlopen("librados.so.2", RTLD_NOLOAD | RTLD_LAZY)) usleep(500);'
    # Otherwise it would have started librados as it connected.
    conf, connect = cluster.ceph / "ceph.conf", "rankfs_connect(words[1], NULL, &fs)"
    unconnected = CLOSE_AT_EXIT.replace(
        connect, f'rename("{conf}", "{conf}.away"), {connect}, rename("{conf}.away", "{conf}")'
    )
    for pause in (0, 5000, 20_000):
        source = unconnected.replace(
            "if (part == 0) rankfs_fsync(fs, file);", f"{wait} if (part == 9) usleep({pause}); {end}"
        ).replace("part = 0", "part = 8")
        try:
            said.append(
                save_at_exit(
                    cluster,
                    "#include <dlfcn.h>\n#include <pthread.h>"
                    + source.replace("for (long part", first + "for (long part"),
                )
            )
        except subprocess.CalledProcessError as error:
            said.append(error.returncode)
    return said == [f"0 {MIB} x"] * 3, f"the handler said, or the program ended with, {said}"


@case("A108")
@by_hand
@on(ceph_of_its_own)
def program_exits_while_librados_starts(cluster, a, b):
    return exits_as_librados_starts(cluster, b)


@case("A108")
@by_hand
@on(ceph_of_its_own)
def program_exits_during_a_second_attempt_to_connect(cluster, a, b, end=""):
    conf = cluster.ceph / "ceph.conf"
    return exits_as_librados_starts(
        cluster,
        b,
        f'rename("{conf}", "{conf}.away"), rankfs_write(fs, file, bytes, 1L, 0L), rename("{conf}.away", "{conf}");',
        end,
    )


@case("A108")
@by_hand
@on(ceph_of_its_own)
def another_thread_exits_during_a_second_attempt_to_connect(cluster, a, b):
    return program_exits_during_a_second_attempt_to_connect(
        cluster, a, b, "if (part == 9) pthread_create(bytes, NULL, exit, NULL), pause();"
    )


@case("A108")
@by_hand
@on(ceph_of_its_own)
def program_exits_as_cephs_monitor_comes_back(cluster, a, b):
    """The first attempt meets a silent monitor, which is back after 15 s."""
    monitor = int(next(cluster.ceph.glob("run/mon.*.pid")).read_text())
    return exits_as_librados_starts(
        cluster,
        b,
        f'system("kill -STOP {monitor}; (sleep 15; kill -CONT {monitor}) >&- 2>&- &"), rankfs_write(fs, file, bytes, 1L, 0L);',
    )


@case("A14")
@by_hand
@on(ceph_of_its_own)
def umount_returns_before_changes_are_safe(cluster, a, b):
    """An OSD is silent for a moment. A job writes small files and ends, `umount` succeeds, and the machines are switched off.
    As on any file system, what was written before a successful `umount` should be there afterwards."""
    (directory := a / "results").mkdir(), save(directory / "first"), save(directory / "second")
    status, osd = cluster.status(), int((cluster.ceph / "run/osd.2.pid").read_text())
    os.kill(osd, signal.SIGSTOP), (return_of_the_osd := threading.Timer(12, os.kill, [osd, signal.SIGCONT])).start()
    for n in range(100):
        (directory / f"file{n}").write_bytes(b"result")
    began = time.monotonic()
    subprocess.run(["umount", a], check=True, timeout=60)
    took = time.monotonic() - began
    time.sleep(0.5)
    for server in status["standbys"] + status["ranks"]:
        os.kill(server["pid"], signal.SIGKILL)
    cluster.unmount(), return_of_the_osd.join(), cluster.run("up", "--ranks", 2, "--standbys", 2)
    cluster.run("client", "evict", socket.gethostname())
    c = cluster.mount("c")
    kept = within(60, lambda: sum(file.read_bytes() == b"result" for file in (c / "results").iterdir()))
    return kept == 100, f"umount succeeded in {took:.2f} s, and {kept} of 100 files were kept"


@case("G10")
def automount_deadlocks(cluster, a, b):
    """With `x-systemd.automount` or autofs, whoever touches the mount point waits until it is mounted, unless it is in the automounter's process
    group. So a mount helper must stay in its caller's group until it has mounted, or it waits for itself (in `autofs_wait`, on Debian 12).
    Not every kernel has autofs, so this only looks at the groups, while the monitors are paused and nothing is mounted yet."""
    (path := cluster.folder / "c").mkdir(), (helper := cluster.folder / "mount.rankfs").symlink_to(cluster.binary)
    cluster.undo.append(["umount", "-l", path])
    monitors = [it["pid"] for it in cluster.status()["monitors"]]
    [os.kill(pid, signal.SIGSTOP) for pid in monitors]
    mounting = subprocess.Popen([helper, cluster.folder / "cluster", path, "-o", "rw,_netdev"])
    time.sleep(2)
    children = map(int, Path(f"/proc/{mounting.pid}/task/{mounting.pid}/children").read_text().split())
    has_left = not path.is_mount() and any(os.getpgid(child) != os.getpgid(0) for child in children)
    [os.kill(pid, signal.SIGCONT) for pid in monitors]
    mounting.wait(40), subprocess.run(["umount", path]), path.is_mount() or cluster.undo.pop(), time.sleep(1)
    return not has_left, f"the process that is to mount has {'left' if has_left else 'kept'} its caller's group"


def at_the_limit_on_threads(cluster, a, wait, room=1):
    status, user = cluster.status(), {"user": 4321, "group": 4321}
    cluster.run(
        "credential", "issue", "limited", "--role", "server", "--out", kit := cluster.folder / "kit"
    ).check_returncode()
    subprocess.run(["chown", "-R", "4321", kit], check=True)
    cluster.binary = Path(shutil.copy(cluster.binary, cluster.folder))
    with (log := cluster.folder / "log").open("w") as errors:
        servers = [
            again(cluster, server, folder=kit, stderr=errors, **user) for server in status["standbys"] + status["ranks"]
        ]
    before = within(10, save, a / "before")
    time.sleep(12)  # Idle threads end.
    limit = lambda count: [
        subprocess.run(["prlimit", "--pid", str(it.pid), f"--nproc={count}:"], stderr=subprocess.DEVNULL, **user)
        for it in servers
    ]
    cluster.servers = servers
    limit(room), wait(30), limit(10000)
    dead = sum(it.poll() is not None for it in servers)
    return (
        dead == 0,
        f"fsync {before} before and {within(10, save, a / 'after')} after; {dead} of 4 servers died, saying {set(re.findall('OS can.*|pthread_create failed', log.read_text()))}",
    )


@case("G9")
@by_hand
@on(ceph_of_its_own)
def thread_limit_kills_the_servers(cluster, a, b):
    """The servers' user is at its limit on threads for a while, as under `ulimit -u` or TasksMax. Work may wait, but no server should crash."""
    return at_the_limit_on_threads(cluster, a, time.sleep)


@case("G9")
@by_hand
@on(ceph_of_its_own)
def thread_limit_and_an_outage_kill_the_servers(cluster, a, b):
    """The same, while the OSDs are silent, so that each server tries a new connection to Ceph."""
    osds = [int(path.read_text()) for path in cluster.ceph.glob("run/osd.*.pid")]

    def outage(seconds):
        (
            [os.kill(osd, signal.SIGSTOP) for osd in osds],
            time.sleep(seconds),
            [os.kill(osd, signal.SIGCONT) for osd in osds],
        )

    return at_the_limit_on_threads(cluster, a, outage)


@case("G9")
@by_hand
@on(ceph_of_its_own)
def room_for_threads_goes_just_after_it_was_tried(cluster, a, b):
    """The OSDs are silent. Each server finds room for the threads of a new connection to Ceph, and loses it a moment later."""
    osds = [int(path.read_text()) for path in cluster.ceph.glob("run/osd.*.pid")]

    def snatch(pid):
        become(4321)
        threads = lambda: os.stat(f"/proc/{pid}/task").st_nlink
        usual = threads()
        while threads() < usual + 24:
            pass
        resource.prlimit(pid, resource.RLIMIT_NPROC, (1, resource.prlimit(pid, resource.RLIMIT_NPROC)[1]))

    def outage(seconds):
        thieves = [multiprocessing.Process(target=snatch, args=[it.pid], daemon=True) for it in cluster.servers]
        [thief.start() for thief in thieves], [os.kill(osd, signal.SIGSTOP) for osd in osds], time.sleep(seconds)
        [thief.kill() for thief in thieves], [os.kill(osd, signal.SIGCONT) for osd in osds]

    return at_the_limit_on_threads(cluster, a, outage, room=10000)


@case("G36")
@by_hand
def call_hangs_after_its_mount_was_at_the_limit_on_threads(cluster, a, b):
    seen = mount_briefly_without_threads(cluster, lambda c: ((c / "d").mkdir(), save(c / "d/file"))[1])
    return seen == "worked", f"a mkdir and an fsync {seen}"


@case("G37")
@by_hand
def large_read_kills_a_mount_at_the_limit_on_threads(cluster, a, b):
    save(b / "large", data := os.urandom(10 * MIB))
    seen = mount_briefly_without_threads(cluster, lambda c: (c / "large").read_bytes() == data)
    return seen is True, f"reading it gave {seen}"


@case("G15")
@by_hand
def holder_whose_store_is_read_only(cluster, a, b):
    """The local store turns read-only for one standby, as a mount does after an error, and that standby gets a rank. Another should take it over."""
    status, store = cluster.status(), cluster.folder / "cluster/store"
    apart = ["unshare", "-m", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', store]
    [again(cluster, server, before=apart) for server in status["standbys"] + status["ranks"]]
    save(a / "before"), time.sleep(4)
    status, before = cluster.status(), epochs(cluster)
    next_holder = next(it["pid"] for it in status["standbys"] if it["following"] == 0)
    subprocess.run(["nsenter", "-m", "-t", str(next_holder), "mount", "-o", "remount,bind,ro", store], check=True)
    os.kill(status["ranks"][0]["pid"], signal.SIGKILL)
    said = within(60, save, a / "after")
    return said == "worked", f"fsync {said}, and the epochs went from {before} to {epochs(cluster)}"


def beside_a_holder_whose_calls_fail(cluster, a, calls):
    """Needs strace."""
    save(a / "before")
    before, holder = epochs(cluster), cluster.status()["ranks"][0]["pid"]
    tracer = subprocess.Popen(
        ["strace", "-fqqo/dev/null", f"-p{holder}", f"-etrace={calls}", f"-einject={calls}:error=EIO"]
    )
    time.sleep(0.5)
    said = within(60, save, a / "after")
    tracer.kill()
    return said == "worked" and epochs(
        cluster
    ) != before, f"fsync {said}, and the epochs went from {before} to {epochs(cluster)}"


@case("G40")
def holder_whose_writes_fail_at_once(cluster, a, b):
    """Every write to the local store fails for one holder alone. A standby should take over."""
    return beside_a_holder_whose_calls_fail(cluster, a, "pwrite64,pwritev")


@case("G40")
def holder_whose_renames_fail_at_once(cluster, a, b):
    """The same, but it is the renames that commit those writes."""
    return beside_a_holder_whose_calls_fail(cluster, a, "rename,renameat,renameat2")


@case("G42")
def drain_is_told_that_its_rank_does_not_exist(cluster, a, b):
    """The monitors restart during a drain, and are slow to read the map. The command should go on waiting. Needs strace."""
    status = cluster.status()
    servers = [it["pid"] for it in status["ranks"] + status["standbys"]]
    drain = subprocess.Popen(
        [*cluster.command, "rank", "drain", "1"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )
    assert "Draining" in drain.stderr.readline()
    [os.kill(pid, signal.SIGSTOP) for pid in servers]
    slowly = ["strace", "-fqqo/dev/null", "-etrace=pread64", "-einject=pread64:delay_enter=400ms"]
    monitors = [int((cluster.folder / f"cluster/run/{name}.pid").read_text().split()[0]) for name in "abc"]
    commands = [Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] for pid in monitors]
    [os.kill(pid, signal.SIGKILL) for pid in monitors], time.sleep(0.5)
    slow = [subprocess.Popen([*slowly, *words], stderr=subprocess.DEVNULL, process_group=0) for words in commands]
    time.sleep(15)
    ended = drain.poll()
    [os.killpg(it.pid, signal.SIGKILL) for it in slow], [os.kill(pid, signal.SIGCONT) for pid in servers], drain.kill()
    return ended is None, "it still waits" if ended is None else f"it said {drain.stderr.read().splitlines()[-1]!r}"


@case("G23")
@on(lambda _: ["--standbys", 3])
def request_that_gets_each_holder_killed(cluster, a, b):
    """One request ends each holder without a word, as the kernel does for lack of memory. It must be put off, and named."""
    return beside_a_request_that_is_put_off(cluster, a, b, "RANKFS_DIE_AT")


def beside_a_request_that_is_put_off(cluster, a, b, crash):
    servers, mover = send_a_fatal_request(cluster, a, crash)
    is_named = soon(lambda: "holders have stalled or died in" in str(cluster.status()))
    said = within(10, save, b / "bystander")
    mover.kill()
    return (
        is_named and said == "worked",
        f"{deaths(servers)} of 5 servers died, the status names it: {is_named}, and another job's fsync {said}",
    )


@case("G23")
@expected_to_fail
@by_hand
def request_that_gets_holders_killed_costs_only_two(cluster, a, b):
    """Nothing starts the servers again."""
    servers, mover = send_a_fatal_request(cluster, a, "RANKFS_DIE_AT")
    assert soon(lambda: deaths(servers) >= 2)
    is_well = not soon(lambda: deaths(servers) > 2)
    mover.kill()
    return is_well, f"{deaths(servers)} of 4 servers died"


@case("G23")
@by_hand
def request_that_overflows_each_holders_stack(cluster, a, b):
    """It should cost two servers, and then fail."""
    return beside_a_fatal_request(cluster, a, b, "RANKFS_OVERFLOW_AT")


@case("G23")
@by_hand
@on(lambda _: ["--standbys", 3])
def request_that_uses_up_each_holders_memory(cluster, a, b):
    """Each dies within a second."""
    return beside_a_request_that_is_put_off(cluster, a, b, "RANKFS_BLOAT_AT")


@case("G32")
def server_ignores_the_signal_to_abort(cluster, a, b):
    """An administrator wants a core dump of a server, or a supervisor has given up on it."""
    server = again(cluster, cluster.status()["standbys"][0])
    time.sleep(3), server.send_signal(signal.SIGABRT)
    try:
        return server.wait(20) == -signal.SIGABRT, f"it ended with {server.returncode}"
    except subprocess.TimeoutExpired:
        return False, "it still runs after 20 s"


def send_a_fatal_request(cluster, a, crash):
    """Only a debug build has the planted crashes. Returns the servers' processes and the sender's."""
    status, fatal = cluster.status(), {**os.environ, crash: "rank: refuses a rename that would make a cycle"}
    servers = [again(cluster, server, env=fatal) for server in status["standbys"] + status["ranks"]]
    (a / "outer/inner").mkdir(parents=True), sync(a / "outer/inner")
    words = ["fs", "mv", "/outer", "/outer/inner/outer"]
    return servers, subprocess.Popen([*cluster.command, *words], stderr=subprocess.DEVNULL)


def deaths(servers):
    return sum(it.poll() is not None for it in servers)


def beside_a_fatal_request(cluster, a, b, crash):
    servers, mover = send_a_fatal_request(cluster, a, crash)
    soon(lambda: mover.poll() is not None, 15), mover.kill()
    said = within(10, save, b / "bystander")
    return said == "worked", f"{deaths(servers)} of 4 servers died, and another job's fsync {said}"


@case("G50")
@on(lambda _: ["--standbys", 1])
def handover_that_is_called_off_waits_on(cluster, a, b):
    """The only standby hangs and then dies, while it should catch up with a rank. The command must not wait out its two minutes."""
    (standby,) = cluster.status()["standbys"]
    os.kill(standby["pid"], signal.SIGSTOP)
    threading.Timer(0.7, os.kill, [standby["pid"], signal.SIGKILL]).start()
    said = cluster.run("rank", "handover", int(standby["following"] == 0), timeout=300).stderr
    return "gave up" not in said, said.partition("\n")[0]


def children_of(parent):
    found = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            if int(stat.read_text().rpartition(")")[2].split()[1]) == parent:
                found.append(int(stat.parent.name))
    return found


@case("G43")
def interrupted_up_leaves_an_unrecorded_daemon(cluster, a, b):
    """A pipe in the place of a monitor's record holds `up` after it has started that monitor, and there it is killed."""
    cluster.unmount(), cluster.run("down").check_returncode()
    record = cluster.folder / "cluster/run/a.pid"
    record.unlink(), os.mkfifo(record)
    up, until = subprocess.Popen([*cluster.command, "up"]), time.monotonic() + 60
    record.write_text("")
    while not (started := children_of(up.pid)):
        assert time.monotonic() < until, "no monitor was started"
        time.sleep(0.05)
    monitor = os.pidfd_open(started[0])
    up.kill(), up.wait(), record.unlink()
    if not select.select([monitor], [], [], 30)[0]:
        said = cluster.run("up").stderr
        signal.pidfd_send_signal(monitor, signal.SIGKILL)
        return False, f"the monitor runs on, and the next `up` says {said!r}"
    second = cluster.run("up")
    return second.returncode == 0, second.stderr or "the next `up` worked"


@case("G44")
def administrator_cannot_list_snapshots(cluster, a, b):
    """The folder has no client's credential, like one that `rankfs init` has made."""
    cluster.run("snapshot", "create", "kept").check_returncode()
    (credential,) = (cluster.folder / "cluster/credentials").glob("client.*")
    credential.unlink()
    listed = cluster.run("snapshot", "list")
    return "kept" in listed.stdout, listed.stderr or "it was listed"


@case("F24")
def failed_backup_leaves_its_disk_full(cluster, a, b):
    """The second backup does not fit. The folder must be as the first left it, and that must still be whole."""
    disk = cluster.folder / "disk"
    disk.mkdir(), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600k", "backups", disk], check=True)
    cluster.undo.append(["umount", "-l", disk])
    contents = lambda: {path.name: path.read_bytes() for path in disk.iterdir()}
    cluster.run("backup", "--metadata-only", disk).check_returncode()
    before = contents()
    cluster.run("import", "/large", "--generate", 100_000).check_returncode()
    said = cluster.run("backup", "--metadata-only", disk).stderr
    assert "No space left" in said, said
    return contents() == before, f"it had {len(before)} files, and has {len(contents())}"
