"""Quotas, as administrators and jobs meet them."""

import errno
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request

from library.commands import issue, must
from library.damage import damage, stored
from library.mounts import mount_with
from library.releases import FIXTURES, SHAPE, unpack
from library.rig import MIB, case, create, on


def error_of(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def eventually(condition):
    give_up_at = time.monotonic() + 60
    while not condition():
        if time.monotonic() > give_up_at:
            return False
        time.sleep(0.1)
    return True


def usage(cluster, path, *whose):
    quota = json.loads(must(cluster, "quota", "show", path, *whose, "--json"))["quotas"][0]
    return quota["bytes"], quota["files"]


def walked(top):
    """For trees without holes."""
    sizes = {path.lstat().st_ino: 0 if path.is_dir() else path.lstat().st_size for path in [top, *top.rglob("*")]}
    return sum(sizes.values()), len(sizes)


def fill(file):
    """Writes 10 MiB a second at most, and returns what was accepted and the error that followed."""
    accepted = bytearray()
    for _ in range(2400):
        piece = os.urandom(MIB // 4)
        if error := error_of(os.write, file, piece):
            return accepted, error
        accepted += piece
        time.sleep(0.025)
    return accepted, None


@case("275")
def a_quota_refuses_at_write_and_drops_no_accepted_byte(cluster, a, b):
    (a / "p/far").mkdir(parents=True)
    must(cluster, "pin", "/p/far", 1)
    must(cluster, "quota", "set", "/p", "--bytes", "8M")
    file = create(a / "p/big")
    accepted, error = fill(file)
    os.pwrite(file, accepted[:10], 0), os.fsync(file), os.close(file)
    must(cluster, "quota", "list"), must(cluster, "quota", "list")
    far = create(b / "p/far/small")
    seen = [
        error,
        (b / "p/big").read_bytes() == accepted,
        usage(cluster, "/p") == (len(accepted), 4),
        error_of(os.write, far, b"x"),
        error_of(os.posix_fallocate, far, 0, MIB),
        error_of(os.ftruncate, far, MIB),
        error_of((b / "outside").write_bytes, b"x"),
        error_of((b / "p/big").unlink),
        eventually(lambda: error_of(os.write, far, b"x") is None),
    ]
    expected = ["EDQUOT", True, True, "EDQUOT", "EDQUOT", "EDQUOT", None, None, True]
    return seen == expected and len(accepted) >= 8 * MIB, f"{seen}, after {len(accepted) / MIB} MiB"


@case("275")
def users_see_their_own_quotas_without_a_credential(cluster, a, b):
    (a / "p").mkdir(), (a / "p").chmod(0o777)
    must(cluster, "quota", "set", "/p", "--user", 1234, "--files", 3)
    must(cluster, "quota", "set", "/p", "--group", 77, "--bytes", "1G")
    must(cluster, "quota", "set", "/p", "--user", 999, "--files", 5)
    program = shutil.copy(cluster.binary, cluster.folder / "program")

    def as_user(*words):
        ids = {"user": 1234, "group": 1234, "extra_groups": [77]}
        return subprocess.run(words, cwd=b / "p", capture_output=True, check=False, **ids)

    refusal = as_user("touch", *"abcd").stderr
    (a / "p/roots").touch()
    shown = json.loads(as_user(program, "quota", "show", "--json").stdout)["quotas"]
    seen = [(it["user"], it["group"], it["files"], it["max_files"]) for it in shown]
    expected = [(None, None, 5, None), (1234, None, 3, 3), (None, 77, 0, None), (None, 1234, 3, None)]
    is_refused = refusal.count(b"quota exceeded") == 1 and error_of(os.chown, a / "p/roots", 1234, 0) == "EDQUOT"
    return seen == expected and is_refused, f"{seen}, {refusal}"


@case("275")
def df_and_status_and_the_metrics_show_a_quota(cluster, a, b):
    (a / "p/inner").mkdir(parents=True)
    (a / "p/inner/f").write_bytes(os.urandom(19 * MIB))
    must(cluster, "quota", "set", "/", "--bytes", "1G")
    must(cluster, "quota", "set", "/p/", "--bytes", "20M", "--files", "1k")
    inside, root = os.statvfs(b / "p/inner"), os.statvfs(b)
    seen = [inside.f_blocks * inside.f_frsize, inside.f_bavail * inside.f_frsize, inside.f_files, inside.f_ffree]
    seen.append(root.f_blocks * root.f_frsize)
    seen.append(eventually(lambda: "0 full and 1 nearly full" in must(cluster, "status")))
    metrics = cluster.status()["web"] + "/metrics"
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    seen.append(eventually(lambda: b'owner="all"} 0.95' in direct.open(metrics).read()))
    seen.append(error_of(os.rename, a / "p/inner", a / "inner"))
    must(cluster, "quota", "remove", "/p")
    seen += [os.statvfs(b / "p").f_blocks == root.f_blocks, error_of(os.rename, a / "p/inner", a / "inner")]
    return seen == [20 * MIB, MIB, 1000, 997, 1 << 30, True, True, "EXDEV", True, None], seen


@case("275")
def usage_is_exact_after_imports_seals_takeovers_and_a_restore(cluster, a, b):
    source = cluster.folder / "source"
    for top in (a / "p/env", a / "p/gone", source):
        for number in range(60):
            (top / str(number % 7)).mkdir(parents=True, exist_ok=True)
            (top / str(number % 7) / f"f{number}").write_bytes(os.urandom(number * 2000))
        os.link(top / "1/f1", top / "2/twice")
    must(cluster, "pin", "/p/env/1", 1)
    must(cluster, "seal", "/p/env")
    must(cluster, "quota", "set", "/p", "--files", "1M")
    must(cluster, "seal", "/p/gone"), must(cluster, "seal", "--remove", "/p/gone")
    must(cluster, "import", "/p/imported", "--tree", source)
    for rank in cluster.status()["ranks"]:
        os.kill(rank["pid"], signal.SIGKILL)
    must(cluster, "pin", "/p/imported", 1)
    expected = walked(b / "p")
    seen = [eventually(lambda: usage(cluster, "/p") == expected)]
    must(cluster, "check"), must(cluster, "backup", cluster.folder / "backup")
    must(cluster, "import", "/p/generated", "--generate", 3000)
    seen.append(eventually(lambda: usage(cluster, "/p")[1] == walked(b / "p")[1]))
    cluster.unmount(), must(cluster, "down")
    must(cluster, "restore", cluster.folder / "backup"), must(cluster, "up")
    seen.append(usage(cluster, "/p") == expected)
    return all(seen), f"{seen}: {usage(cluster, '/p')}, and a walk found {expected}"


@case("275")
@on(lambda cluster: unpack(cluster, FIXTURES[0]) or SHAPE)
def an_upgraded_store_gets_its_counts(cluster, a, b):
    must(cluster, "quota", "set", "/", "--files", "1M")
    counted, found = usage(cluster, "/")[1], len({path.lstat().st_ino for path in [a, *a.rglob("*")]})
    must(cluster, "check")
    return counted == found, f"{counted} files are counted, of {found}"


@case("275")
def bad_arguments_to_quota_get_clear_errors_and_change_nothing(cluster, a, b):
    (a / "p").mkdir(), (a / "file").touch()
    wrong = []
    for words, message in [
        ("set /p", "--bytes"),
        ("set /p --bytes lots", "such as"),
        ("set /p --bytes 99999999999T", "below"),
        ("set /p --files 0", "`none`"),
        ("set /p --user no-such-user --files 1", "no such user"),
        ("set /p --user 1 --group 1 --files 1", "cannot be used with"),
        ("set /file --files 1", "not a directory"),
        ("set /missing --files 1", "no such file"),
        ("set p --files 1", "starting with /"),
        ("remove /p", "no quota"),
        ("recount /p", "no quota"),
    ]:
        done = cluster.run("quota", *words.split())
        wrong += [(words, done.stderr)] * (done.returncode == 0 or message not in done.stderr)
    must(cluster, "quota", "set", "/p", "--user", "root", "--files", 5)
    wrong += ["another user's removal"] * (cluster.run("quota", "remove", "/p", "--user", 7).returncode == 0)
    (a / "p").rmdir()
    wrong += ["a deleted top"] * ("deleted" not in must(cluster, "quota", "list"))
    must(cluster, "quota", "remove", "/p", "--all")
    return not wrong and json.loads(must(cluster, "quota", "list", "--json"))["quotas"] == [], wrong


@case("275")
def a_tree_whose_quota_a_repair_has_lost_can_be_freed(cluster, a, b):
    (a / "p/inner").mkdir(parents=True)
    must(cluster, "quota", "set", "/p", "--files", 5), must(cluster, "snapshot", "create", "checkpoint")
    cluster.unmount(), must(cluster, "down")
    damage(stored(cluster, "rank.0.ledger.*")[-1], "missing")
    must(cluster, "repair", "--yes"), must(cluster, "up")
    must(cluster, "quota", "remove", "/p"), must(cluster, "fs", "mv", "/p/inner", "/inner")
    return cluster.run("check").returncode == 0, "the directory has left the tree"


@case("H580")
def a_linked_file_tells_a_confined_mount_of_no_other_tree(cluster, a, b):
    for tree in "lab", "laboratory":
        (a / tree).mkdir(), (a / tree / "own").touch()
        must(cluster, "quota", "set", f"/{tree}", "--files", 100)
    os.link(a / "laboratory/own", a / "lab/linked")
    issue(cluster, "lab", "--path", "/lab")
    lab = mount_with(cluster, "confined", folder=cluster.folder / "lab")

    def trees(path):
        return {quota["tree"]["path"] for quota in json.loads(os.getxattr(path, "system.rankfs.quotas"))}

    seen = [trees(path) for path in (a / "lab/linked", lab / "linked", lab / "own")]
    return seen == [{"/laboratory"}, set(), {"/lab"}], seen
