"""Backups to an S3 server that answers late, not at all, or for want of room."""

import os
import threading
import time

from library.backups import IN_A_BLOCK
from library.rig import case, staged
from library.s3 import PLACE, Bucket, error
from library.waiting import wait_until


def flipped(data):
    return data[:100] + bytes([data[100] ^ 1]) + data[101:]


@case("F3155")
def a_deletion_that_had_no_answer_cannot_hit_what_is_copied_again(cluster, a, _):
    """The bucket is full, so a backup deletes what it has copied. A gateway carries each deletion out again, much later."""
    bucket, late = Bucket(), []
    bucket.must(cluster.command, "backup", PLACE)
    for number in range(4):
        (a / str(number)).write_bytes(os.urandom(IN_A_BLOCK))

    def keep_the_first_try(request):
        if request.method == "DELETE" and "/rank." in request.key and all(it.key != request.key for it in late):
            late.append(request)
            return error(504, "GatewayTimeout")

    bucket.quota, bucket.before = sum(map(len, bucket.objects.values())) + 2 * IN_A_BLOCK, keep_the_first_try
    assert "QuotaExceeded" in bucket.run(cluster.command, "backup", PLACE)[1]
    bucket.quota, bucket.before = 1 << 60, lambda _: None
    bucket.must(cluster.command, "backup", PLACE, "--keep", 1)
    staged(any(request.key in bucket.objects for request in late), "no deleted file was copied again")
    [bucket.carry_out(request) for request in late]
    status, said = bucket.run(cluster.command, "backup", PLACE, "--verify")
    return status == 0, said


@case("F3154")
def a_running_backup_leaves_the_note_of_damage_for_the_next(cluster, a, _):
    bucket, is_copying, may_go_on = Bucket(), threading.Event(), threading.Event()
    (a / "old").write_bytes(os.urandom(IN_A_BLOCK)), bucket.must(cluster.command, "backup", PLACE)
    (rotten,) = bucket.keys("/blocks/")
    bucket.objects[rotten] = flipped(bucket.objects[rotten])
    (a / "new").write_bytes(os.urandom(IN_A_BLOCK))

    def hold(request):
        if request.method == "PUT" and "/blocks/" in request.key:
            is_copying.set(), may_go_on.wait()

    bucket.before = hold
    daily = bucket.start(cluster.command, "backup", PLACE)
    wait_until(is_copying.is_set, "the backup copies a block")
    assert "is damaged" in bucket.run(cluster.command, "backup", PLACE, "--verify")[1]
    may_go_on.set()
    assert daily.wait() == 0
    bucket.must(cluster.command, "backup", PLACE)
    status, said = bucket.run(cluster.command, "backup", PLACE, "--verify")
    return status == 0, said


@case("F3162")
def a_bucket_whose_quota_has_been_lowered_is_freed_by_keeping_fewer(cluster, a, _):
    bucket = Bucket()
    for _ in range(4):
        (a / "scratch").write_bytes(os.urandom(500_000)), bucket.must(cluster.command, "backup", PLACE)
    (a / "scratch").write_bytes(os.urandom(500_000))
    bucket.quota = 1_500_000
    status, said = bucket.run(cluster.command, "backup", PLACE, "--keep", 1)
    bucket.must(cluster.command, "backup", PLACE, "--verify")
    return status == 0 and len(bucket.keys("/blocks/")) == 1, said


@case("F3165")
def a_silent_server_holds_a_command_for_less_than_a_minute(cluster, *_):
    (bucket := Bucket()).before = lambda _: time.sleep(1000)
    began, command = time.monotonic(), bucket.start(cluster.command, "backup", PLACE, "--list")
    said = command.communicate(timeout=100)[0]
    return command.returncode == 1 and time.monotonic() - began > 30, said


@case("F3165")
def no_request_goes_to_a_proxy_that_the_environment_names(cluster, *_):
    bucket, proxy, connections = Bucket(), Bucket(), []
    proxy.server.verify_request = lambda *_: connections.append(True)
    bucket.environment |= {name: proxy.address for name in ("HTTPS_PROXY", "HTTP_PROXY", "ALL_PROXY")}
    bucket.environment |= {"NO_PROXY": "", "no_proxy": ""}
    status, said = bucket.run(cluster.command, "backup", PLACE)
    return status == 0 and not connections, said


@case("F3152")
def a_balancers_404_is_no_proof_that_the_backup_lacks_a_file(cluster, a, _):
    bucket = Bucket()
    (a / "file").write_bytes(os.urandom(IN_A_BLOCK)), bucket.must(cluster.command, "backup", PLACE)
    bucket.before = lambda request: (404, b"<html>no route</html>") if "/blocks/" in request.key else None
    status, said = bucket.run(cluster.command, "backup", PLACE, "--verify")
    return status == 1 and "is damaged" not in said, said


@case("F3152")
def a_pack_that_the_destination_loses_is_not_blamed_on_the_pool(cluster, a, _):
    (bucket := Bucket()).before = lambda it: (200, b"") if it.method == "PUT" and "/packs/" in it.key else None
    (a / "small").write_bytes(os.urandom(3000))
    status, said = bucket.run(cluster.command, "backup", PLACE)
    return status == 1 and "after it had been copied" in said, said
