"""The commands of `rankfs`, as cases run them."""

import base64
import json
import os
import signal
import subprocess
from pathlib import Path

from library.rig import sync


def run(cluster, *words):
    done = cluster.run(*words)
    assert done.returncode == 0, f"{words}: {done.stdout[-1500:]}{done.stderr[-1500:]}"
    return done.stdout


def must(cluster, *words):
    done = cluster.run(*words)
    assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
    return done.stdout


def says(cluster):
    return sorted({warning["code"] for warning in cluster.status()["warnings"]}) or "healthy"


def pinned(cluster, mount, name, rank):
    (mount / name).mkdir()
    cluster.run("pin", f"/{name}", rank).check_returncode()


def prepared(cluster, *words):
    """Returns what runs the command. To start it only then would hang, if this process has a file open on a paused mount."""
    script = ["sh", "-c", 'read -r go && exec "$@"', "sh", *cluster.command, *map(str, words)]
    process = subprocess.Popen(script, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)

    def run():
        process.communicate(b"go\n", timeout=120)
        assert process.returncode == 0, words

    return run


def issue(cluster, name, *limits):
    cluster.run("credential", "issue", name, "--out", cluster.folder / name, *limits).check_returncode()
    # OpenSSL reads only the first version of PKCS #8.
    key = base64.b64decode(
        (cluster.folder / name / "credentials/client.pem").read_text().split("PRIVATE KEY-----")[1].split("-----")[0]
    )
    key = base64.b64encode(bytes.fromhex("302e020100300506032b657004220420") + key[16:48]).decode()
    (cluster.folder / name / "key.pem").write_text(f"-----BEGIN PRIVATE KEY-----\n{key}\n-----END PRIVATE KEY-----\n")


def client_of(cluster, mount):
    lines = cluster.run("client", "list").stdout.splitlines()
    return next(line.split()[0] for line in lines if f"pid {cluster.mounts[mount].pid} " in line)


def evict(cluster, mount):
    for client in {
        line.split()[0]
        for line in cluster.run("client", "list").stdout.splitlines()
        if f"pid {cluster.mounts[mount].pid} " in line
    }:
        cluster.run("client", "evict", client).check_returncode()


def project_in(cluster, mount):
    (mount / "project").mkdir(), run(cluster, "quota", "set", "/project", "--bytes", "4M")
    return mount / "project"


def shell(cluster, script, cwd=None):
    """Runs a script in which `rankfs` is the command, and `refused WORDS...` asserts that it fails. It returns the output."""
    prelude = (
        f"command=({' '.join(map(str, cluster.command))})\n"
        'rankfs() { "${command[@]}" "$@"; }\n'
        'refused() { if "${command[@]}" "$@" 2>&1; then echo "not refused: $*" >&2; exit 1; fi; }\n'
    )
    done = subprocess.run(
        ["bash", "-euo", "pipefail", "-xc", prelude + script],
        cwd=cwd or cluster.folder,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=300,
        check=False,
    )
    assert done.returncode == 0, done.stdout[-1500:] + done.stderr[-1500:]
    return done.stdout


def names(top):
    return sorted(str(path.relative_to(top)) for path in top.rglob("*"))


def snapshot(cluster, *words):
    cluster.run("snapshot", *words).check_returncode()


LISTING = r"%y %m %U %G %s %T@ %n %D %i %P\0%l\0"


def differences(source, copy):
    """What rsync would change."""
    words = ["rsync", "-aHAXScni", "--delete", "--modify-window=-1", f"{source}/", f"{copy}/"]
    found = subprocess.run(words, check=False, capture_output=True, text=True, errors="replace")
    return (found.stdout + found.stderr).splitlines()


def imports(cluster, source, *more, path="/new"):
    """The totals, and the complaints."""
    result = cluster.run("import", path, "--tree", source, "--json", *more)
    totals = json.loads(result.stdout)
    assert (result.returncode == 0) == (totals["failed"] == 0), result.stderr
    return totals, result.stderr


LONG_AGO = (1e9, 1e9)


def make_old(*paths):
    for path in paths:
        path.write_text("data"), os.utime(path, LONG_AGO)
    sync(paths[0].parent)


def purge(cluster, top="/", age="30d"):
    return sorted(run(cluster, "find", top, "--unused-for", age, "--unchanged-for", "0s", "--delete").split())


def hold_too_late(cluster, file, silent, *words):
    """Holds a file by O_PATH once its node has told the command that it uses none. The silent node keeps that waiting.

    Returns a path to the descriptor, and the command's status and output.
    """
    # A node that is short of time answers late, or spares more than it must.
    for _ in range(10):
        os.listdir(file.parent), os.listdir(silent), cluster.mounts[silent].send_signal(signal.SIGSTOP)
        command = subprocess.Popen(
            [*cluster.command, *words], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        assert any("to say what it has open" in line for line in command.stderr)
        held, number = os.open(file, os.O_PATH), file.stat().st_ino
        cluster.mounts[silent].send_signal(signal.SIGCONT)
        output = command.communicate()[0]
        if not file.exists() or file.stat().st_ino != number:
            return Path(f"/proc/self/fd/{held}"), command.returncode, output
        os.close(held)
    raise AssertionError("the file was spared each time")
