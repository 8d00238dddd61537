"""Imports that meet what users have done since the last one, and copiers that an import or a mount misleads."""

import os
import subprocess
import time

from atimes import A_WHILE, LONG_AGO, aged, atime
from moving_in import LISTING, differences, imports
from rig import case, expected_to_fail

OWNER, NEIGHBOUR = 2001, 2002


def shell(script, folder, user=0):
    # A file's times move only with the kernel's tick.
    time.sleep(0.05)
    subprocess.run(["sh", "-ec", script], cwd=folder, user=user, check=True)
    time.sleep(0.05)


def source_with(cluster, script):
    source = cluster.folder / "source"
    source.mkdir()
    shell(script, source)
    return source


def can_read(user, path):
    return subprocess.run(["cat", path], user=user, group=user, capture_output=True, check=False).returncode == 0


@case("H360")
def a_second_import_opens_no_directory_that_was_renamed_into_place(cluster, a, b):
    """Three private directories are renamed: to the neighbour's name, to a public name, and to a public name in the source."""
    source = source_with(
        cluster,
        f"""for top in given opened source; do
            mkdir -p $top/private $top/other
            echo secret > $top/private/secret
            chmod 700 $top/private
            chown -R {OWNER} $top
            chown {NEIGHBOUR} $top
        done
        chown {NEIGHBOUR} given/other""",
    )
    imports(cluster, source)
    shell("mv -T given/private given/other; mv -T opened/private opened/other", a / "new", NEIGHBOUR)
    shell("mv source/private source/aside; mv source/other source/private", source, NEIGHBOUR)
    totals = imports(cluster, source)[0]
    open_to_him = [path for path in (b / "new").rglob("secret") if can_read(NEIGHBOUR, path)]
    imports(cluster, source, "--overwrite")
    wrong = [line for line in differences(source, b / "new") if not line.startswith("*deleting")]
    well = not open_to_him and totals["failed"] == 3 and not wrong
    return well, f"the neighbour can read {open_to_him}; {totals}; after --overwrite, {wrong}"


@case("H360")
def a_second_import_opens_the_directories_that_their_owners_have(cluster, a, b):
    source = source_with(cluster, "mkdir given opened; touch given/f opened/f; chmod 700 . given opened")
    imports(cluster, source)
    shell(f"chmod 755 . opened; chown {OWNER} given", source)
    totals, wrong = imports(cluster, source)[0], differences(source, b / "new")
    listed = os.listxattr(b / "new/given")
    return not (totals["failed"] or wrong or listed), f"{totals}; rsync would change {wrong}; attributes: {listed}"


@case("H360")
def an_import_does_not_open_a_top_that_holds_other_files(cluster, a, b):
    source = source_with(cluster, "chmod 755 .")
    shell("mkdir -m 700 new; echo secret > new/secret", a)
    result = cluster.run("import", "/new", "--tree", source)
    well = result.returncode != 0 and not can_read(NEIGHBOUR, b / "new/secret")
    return well and os.listdir(b / "new") == ["secret"], f"it said {result.stderr!r}"


@case("A360")
def a_second_import_spares_files_that_were_renamed_into_place(cluster, a, b):
    """An editor saves one, whose source is then frozen. The other is older than its source. A third changes only there."""
    aged(cluster.folder / "older")
    source = source_with(cluster, "for name in saved moved reverted; do echo old > $name; done")
    imports(cluster, source)
    shell(f"sed -i s/old/contents/ saved; cp -p {cluster.folder}/older moved", a / "new")
    shell("chmod a-w saved; cp -p ../older reverted", source)
    totals = imports(cluster, source)[0]
    found = {path.name: path.read_text().strip() for path in (b / "new").iterdir()}
    return set(found.values()) == {"contents"} and totals["failed"] == 2, f"the files hold {found}; {totals}"


@case("A360")
@expected_to_fail
def a_second_import_spares_a_file_that_was_saved_on_both_sides(cluster, a, b):
    source = source_with(cluster, "echo old > f")
    imports(cluster, source)
    shell("sed -i s/old/here/ f", a / "new")
    shell("sed -i s/old/there/ f", source)
    imports(cluster, source)
    found = (b / "new/f").read_text()
    return found == "here\n", f"the file holds {found!r}"


@case("A361")
@expected_to_fail
def rsync_by_size_does_not_skip_a_file_without_contents(cluster, a, b):
    source, listing = source_with(cluster, "echo the only copy > f"), cluster.folder / "listing"
    subprocess.run(["find", source, "-fprintf", listing, LISTING], check=True)
    cluster.run("import", "/new", "--listing", listing).check_returncode()
    subprocess.run(["rsync", "-a", "--size-only", "--remove-source-files", f"{source}/", a / "new"], check=False)
    left = [path for path in (source / "f", b / "new/f") if can_read(0, path)]
    return bool(left), f"the copies that can be read: {left}"


@case("C360")
@expected_to_fail
def an_opening_that_reads_nothing_moves_no_atime(cluster, a, b):
    aged(a / "f")
    os.close(os.open(a / "f", os.O_RDONLY))
    time.sleep(A_WHILE)
    return atime(b / "f") == LONG_AGO, f"its atime is {atime(b / 'f')}"
