"""Backups to a real S3 server: Ceph's gateway, on the case's own loopback."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess

from library.backups import IN_A_BLOCK, as_copied, differences, discard, refused, snapshots, two_trees
from library.ceph import own_ceph, tool
from library.commands import run
from library.releases import describe
from library.rig import Cluster, case, on
from library.waiting import wait_until

PORT, ACCESS, SECRET, PLACE = 7480, "test-access", "test-secret", "s3://backups/site/rankfs"
SIGNED = ["curl", "-sSf", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{ACCESS}:{SECRET}"]


def request(method, path):
    words = ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", method, f"http://127.0.0.1:{PORT}/{path}"]
    return subprocess.run([*SIGNED, *words], capture_output=True, check=True).stdout


def is_listening():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", PORT)) == 0


@contextlib.contextmanager
def gateway(cluster):
    few_groups = ["--osd_pool_default_pg_num=1", "--osd_pool_default_pgp_num=1"]
    tool(cluster, "ceph", "config", "set", "global", "osd_pool_default_pg_num", 1)
    command = ["radosgw", "-f", "--conf", cluster.ceph / "ceph.conf", "-n", "client.admin", *few_groups]
    server = subprocess.Popen([*command, f"--rgw-frontends=beast endpoint=127.0.0.1:{PORT}"], stderr=subprocess.DEVNULL)
    try:
        wait_until(is_listening, "the gateway listens")
        user = ["--uid", "test", "--display-name", "test", "--access-key", ACCESS, "--secret", SECRET]
        tool(cluster, "radosgw-admin", "user", "create", *user)
        for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
            del os.environ[name]
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{PORT}"
        os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"] = ACCESS, SECRET
        request("PUT", "backups")
        yield
    finally:
        server.kill(), server.wait()


def keys():
    return [part.split(b"<")[0].decode() for part in request("GET", "backups").split(b"<Key>")[1:]]


def blocks():
    return [key for key in keys() if "/blocks/" in key]


@case("A2660")
@on(own_ceph())
def a_backup_in_s3_shows_nothing_outlasts_a_kill_and_restores_into_a_new_cluster(cluster, a, _):
    with gateway(cluster):
        two_trees(cluster, a)
        (a / "tree/passing").write_bytes(os.urandom(IN_A_BLOCK))
        key, copy = cluster.folder / "cluster/backup.key", cluster.folder / "copy.key"
        assert "NoSuchBucket" in refused(cluster, "backup", "s3://absent") and not key.exists()
        slow = subprocess.Popen([*cluster.command, "backup", PLACE, "--rate", "256K"])
        wait_until(blocks, "it has copied a block")
        slow.send_signal(signal.SIGSTOP), shutil.copy(key, copy)
        assert "another backup" in refused(cluster, "backup", PLACE)
        slow.kill(), slow.wait()
        assert "was killed there" in refused(cluster, "backup", PLACE, "--key", copy)
        assert "off the site" in run(cluster, "backup", PLACE)
        before = blocks()
        discard(a / "tree/passing"), run(cluster, "backup", PLACE, "--keep", 1, "--key", copy)
        assert len(set(before) - set(blocks())) == 1 and not snapshots(cluster)
        assert not any(
            word in request("GET", f"backups/{it}") for it in keys() for word in (b"second-name", b"rankfs backup")
        )

        key.write_text("0" * 64)
        assert "is not the key" in refused(cluster, "backup", PLACE)
        key.unlink()
        assert "cannot read the key" in refused(cluster, "backup", PLACE) and not key.exists()
        request("DELETE", f"backups/{(lost := blocks()[0])}")
        assert lost in refused(cluster, "backup", PLACE, "--verify", "--key", copy)
        run(cluster, "backup", PLACE, "--key", copy), run(cluster, "backup", PLACE, "--verify", "--key", copy)

        expected = describe(a / "tree")
        run(cluster, "backup", PLACE, "--key", copy, "--fetch", "/tree", "--to", cluster.folder / "fetched")
        assert as_copied(describe(cluster.folder / "fetched")) == as_copied(expected)
        (cluster.folder / "new").mkdir()
        new = Cluster(cluster.binary, cluster.folder / "new")
        try:
            run(new, "up", "--ranks", 2), run(new, "down")
            run(new, "restore", PLACE, "--key", copy, "--yes"), run(new, "up"), run(new, "check")
            wrong = differences(expected, describe(new.mount("a") / "tree"))
        finally:
            new.close()
    return not wrong, wrong or "all was read back"
