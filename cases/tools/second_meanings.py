"""An error or a second meaning is never an answer, and two orders at once act as one after the other."""

import json
import os
import subprocess
from pathlib import Path

from library.commands import names, run
from library.mounts import mount_with
from library.rig import case, fails


def contents_in(top):
    return sorted(path.read_text() for path in top.rglob("*") if path.is_file() and not path.is_symlink())


@case("A3301")
def fs_mv_replaces_no_link_that_it_may_not_follow(cluster, a, _):
    (
        (a / "project/real").mkdir(parents=True),
        (a / "project/results").symlink_to("real"),
        os.chown(a / "project", 1000, 1000),
    )
    for name in "xy":
        (a / name).write_text(name)
    statuses = [cluster.run("fs", "mv", f":/{name}", ":/project/results").returncode for name in "xy"]
    return all(statuses) and contents_in(a) == ["x", "y"], f"they exited with {statuses}, and left {names(a)}"


@case("A3304")
def fs_mv_refuses_what_mv_refuses(cluster, a, _):
    """The same moves are made on a local disk by mv(1)."""
    moves = [("one/out", "two/out", "all"), ("link", "file"), ("file", "twin"), ("file", "file"), ("file", "link")]
    differences = []
    for number, words in enumerate(moves):
        results = []
        for top, command in (cluster.folder / str(number), ["mv"]), (a / str(number), [*cluster.command, "fs", "mv"]):
            for name in ("one", "two", "all"):
                (top / name).mkdir(parents=True)
            for name in ("one/out", "two/out", "file"):
                (top / name).write_text(name)
            (top / "link").symlink_to("file"), os.link(top / "file", top / "twin")
            status = subprocess.run([*command, *words], cwd=top, check=False, capture_output=True).returncode
            results.append((status, names(top), contents_in(top)))
        differences += [(words, results)] * (results[0] != results[1])
    return not differences, f"differences: {differences}"


@case("A3304")
def fs_mv_destroys_nothing_by_a_link_that_leads_through_a_mount(cluster, a, _):
    (a / "real").mkdir(), (a / "results").symlink_to(a / "real"), (a / "latest").symlink_to(a / "x")
    for name in "xy":
        (a / name).write_text(name)
    moves = [(a / "latest", a / "x"), (":/x", ":/results"), (":/y", ":/results")]
    statuses = [cluster.run("fs", "mv", *words).returncode for words in moves]
    return all(statuses) and contents_in(a) == ["x", "y"], f"they exited with {statuses}, and left {names(a)}"


@case("D3305")
def seal_refuses_a_path_with_two_meanings_in_an_administrators_folder(cluster, a, _):
    trees = [a / "v1", Path(f"{a}{a}/v1")]
    for tree in trees:
        tree.mkdir(parents=True), (tree / "tool").touch(), run(cluster, "seal", f":/{tree.relative_to(a)}")
    run(cluster, "credential", "issue", "operator", "--role", "admin", "--out", cluster.folder / "admin")
    words = [cluster.binary, "--cluster", cluster.folder / "admin", "seal", "--remove", trees[0]]
    said = subprocess.run(words, check=False, capture_output=True, text=True).stderr
    return "two places" in said and all((tree / "tool").exists() for tree in trees), said


@case("A3306")
def a_purge_takes_no_users_name_for_anothers_id(cluster, a, _):
    users = cluster.folder / "passwd"
    users.write_text(Path("/etc/passwd").read_text() + "20417:x:5001:100::/:/bin/sh\n")
    for name, uid in ("students", 5001), ("others", 20417):
        (a / name).touch(), os.chown(a / name, uid, 100)

    def find(*words):
        script = f'mount --bind {users} /etc/passwd && exec "$@"'
        command = ["unshare", "--mount", "sh", "-c", script, "sh", *cluster.command, "find", ":/", "--user", *words]
        return subprocess.run(command, check=False, capture_output=True, text=True)

    refused, found = find("20417", "--delete"), [find(uid).stdout.split() for uid in ("+5001", "+20417", "5001")]
    is_right = "+5001" in refused.stderr and found == [["/students"], ["/others"], ["/students"]]
    return is_right and names(a) == ["others", "students"], f"{refused.stderr}; by id: {found}"


@case("H3312")
def a_name_that_no_credential_can_have_is_not_said_to_be_revoked(cluster, *_):
    run(cluster, "credential", "issue", "operator", "--role", "admin", "--out", cluster.folder / "admin")
    revoke = [cluster.binary, "--cluster", cluster.folder / "admin", "credential", "revoke"]
    done = {
        name: subprocess.run([*revoke, name], check=False, capture_output=True, text=True)
        for name in ("lab/", "a,b", "Lab")
    }
    is_right = done["lab/"].returncode and done["a,b"].returncode and "check the spelling" in done["Lab"].stderr
    return is_right, str({name: it.stderr for name, it in done.items()})


def at_once(cluster, *commands):
    started = [subprocess.Popen([*cluster.command, *words], stdout=subprocess.DEVNULL) for words in commands]
    assert [it.wait(120) for it in started] == [0] * len(started)


@case("E3310")
def first_quotas_that_are_set_at_once_all_bind(cluster, a, _):
    unbound = []
    for tree in map(str, range(6)):
        (a / tree).mkdir(), (a / tree / "first").touch()
        others = [["quota", "set", f":/{tree}", "--user", str(uid), "--files", "9"] for uid in range(1000, 1003)]
        at_once(cluster, ["quota", "set", f":/{tree}", "--files", "1"], *others)
        unbound += [tree] * (not fails((a / tree / "second").touch))
    return not unbound, f"trees whose quota binds nobody: {unbound}"


@case("E3311")
def limits_that_are_set_at_once_both_stay(cluster, a, _):
    (a / "lab").mkdir(), run(cluster, "quota", "set", "/lab", "--bytes", "1G", "--files", 1)
    undone = []
    for limit in range(5000, 5012):
        at_once(cluster, *(["quota", "set", ":/lab", which, str(limit)] for which in ("--bytes", "--files")))
        [quota] = json.loads(run(cluster, "quota", "list", "--json"))["quotas"]
        undone += [limit] * ((quota["max_bytes"], quota["max_files"]) != (limit, limit))
    return not undone, f"{len(undone)} of 12 pairs lost a limit"


@case("G3321")
def nosymfollow_is_taken_and_holds_through_a_remount(cluster, a, _):
    (a / "file").touch(), (a / "link").symlink_to("file")
    node = mount_with(cluster, "c", "nosymfollow")
    run(cluster, "mount", node, "-o", "remount,noexec")
    is_right = fails((node / "link").read_text) and os.readlink(node / "link") == "file"
    return is_right and (node / "file").read_text() == "", "a link was not followed"


@case("G3321")
def the_rate_of_a_purge_is_read_like_any_count(cluster, a, _):
    (a / "file").touch()
    refused = cluster.run("find", "/", "--type", "file", "--delete", "--rate", "0").returncode
    removed = run(cluster, "find", "/", "--type", "file", "--delete", "--rate", "5k").split()
    return refused and removed == ["/file"], f"0 gave {refused}, and 5k removed {removed}"
