"""A second import brings what the source has gained, and undoes nothing that users have done to the copy."""

import ctypes
import json
import os
import signal
import subprocess

from library.commands import names, shell
from library.rig import case, expected_to_fail, staged
from library.syscalls import LIBC, checked
from library.waiting import soon

FIRST_RUN = """mkdir -p old/{dir/deep,other}; for name in f g h dir/f dir/deep/f other/f; do echo $name > old/$name; done
    ln -s f old/link; mkfifo old/pipe; ln old/h old/other/h; rankfs import /lab --tree old >&2
    """
LOOK = "find lab -mindepth 1 \\( -type d -printf '%p %m %U\\n' -o -printf '%p %y %m %U %s %T@ %n\\n' \\) | sort; getfattr -Rhd lab"


def run_again(cluster, *words):
    done = cluster.run("import", "/lab", "--tree", cluster.folder / "old", "--json", *words)
    totals = json.loads(done.stdout)
    assert bool(done.returncode) == bool(totals["failed"]), done.stderr
    return totals


@case("A2373")
def a_second_import_undoes_nothing_that_users_have_done(cluster, a, _):
    work = """cd a/lab; chmod 700 . other; chmod 600 h; chown 1234 other/f; touch -d 2020-01-01 g; rm link; mv pipe tube
        setfattr -n user.checked -v yes other/f; mv dir renamed; rm f"""
    shell(cluster, FIRST_RUN + work)
    before = shell(cluster, LOOK, a)
    runs = [run_again(cluster, *words) for words in ([], [], ["--checksum"])]
    is_well = all((it["copied"], it["kept"], it["failed"]) == (0, 8, 0) for it in runs)
    return is_well and shell(cluster, LOOK, a) == before and (a / "lab").stat().st_mode & 0o777 == 0o700, str(runs)


@case("A2373")
def what_the_source_gains_arrives_beside_users_changes(cluster, a, _):
    work = """chmod 700 a/lab/dir; rm a/lab/dir/f; rm -r a/lab/other; chmod 600 a/lab/f
        echo new > old/dir/new; echo newer > old/g; chmod 640 old/dir/deep/f; chmod 750 old/dir/deep; ln old/f elsewhere"""
    shell(cluster, FIRST_RUN + work)
    totals = run_again(cluster)
    seen = shell(
        cluster, "cat dir/new g; stat -c %a dir dir/deep dir/deep/f f; ls dir; ls -d o* || true", a / "lab"
    ).split()
    expected = "new newer 700 750 640 600 deep new"
    return seen == expected.split() and not totals["failed"], f"{seen}, {totals}"


@case("A2373")
def what_has_changed_on_both_sides_is_reported_and_left(cluster, a, _):
    work = """cd a/lab; rm f; chmod 600 g; mv dir renamed; chmod 700 other; cd ../../old
        echo new >> f; echo new >> g; echo new > dir/deep/new; chmod 775 other"""
    shell(cluster, FIRST_RUN + work)
    before = shell(cluster, LOOK, a)
    failures = [run_again(cluster)["failed"] for _ in range(2)]
    is_left = shell(cluster, LOOK, a) == before
    shell(cluster, "mv a/lab/g a/lab/mine; cp -a old/g a/lab/g")
    failures.append(run_again(cluster)["failed"])
    failures.append(run_again(cluster, "--overwrite")["failed"])
    missing = set(names(cluster.folder / "old")) - set(names(a / "lab"))
    return is_left and failures == [4, 4, 3, 0] and not missing, f"{failures}; missing: {missing}"


@case("A2373")
def a_file_that_has_been_reported_does_not_come_back_once_a_user_renames_it(cluster, a, _):
    shell(cluster, FIRST_RUN + "echo more >> a/lab/f")
    first = run_again(cluster)
    (a / "lab/f").rename(a / "lab/mine")
    second = run_again(cluster)
    return (first["failed"], second["kept"]) == (1, 1) and not (a / "lab/f").exists(), f"{first}, {second}"


@case("A2373")
def a_large_directory_has_its_record_in_the_pool(cluster, a, _):
    shell(cluster, "mkdir old; touch old/{1..1500}; rankfs import /lab --tree old; rm a/lab/{1..5}; touch old/new")
    totals = run_again(cluster)
    shell(cluster, "rankfs check")
    [record] = (cluster.folder / "cluster/store").rglob("import.*")
    record.unlink()
    said = shell(cluster, "refused import /lab --tree old")
    is_well = (totals["copied"], totals["kept"]) == (1, 5) and len(names(a / "lab")) == 1496
    return is_well and "cannot be read" in said and run_again(cluster, "--overwrite")["copied"] == 5, f"{totals} {said}"


@case("A2373")
@expected_to_fail
def a_second_import_brings_back_nothing_that_a_killed_one_had_brought(cluster, a, _):
    """fanotify keeps the first run from opening one file, and so from ending."""
    may_refuse, before_an_opening, add = 4 | 1, ctypes.c_uint64(0x10000), 1
    shell(cluster, "mkdir -p old/dir; echo f > old/f; echo held > old/dir/held")
    with open(LIBC.fanotify_init(may_refuse, os.O_RDONLY), "rb", 0) as gate:
        checked(LIBC.fanotify_mark(gate.fileno(), add, before_an_opening, -1, bytes(cluster.folder / "old/dir/held")))
        with subprocess.Popen([*cluster.command, "import", "/lab", "--tree", cluster.folder / "old"]) as first:
            soon((a / "lab/f").exists)
            first.kill()
    staged(first.returncode == -signal.SIGKILL, "it was not killed half way")
    (a / "lab/f").unlink()
    run_again(cluster)
    return not (is_back := (a / "lab/f").exists()), f"the removed name is back: {is_back}"
