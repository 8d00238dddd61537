"""Imports that meet what users have done since the last one, and copiers that an import or a mount misleads."""

import os
import subprocess
import time

from library.commands import LISTING, differences, imports
from library.files import A_WHILE, LONG_AGO, aged, atime, has_moved
from library.rig import case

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
def a_second_import_spares_a_file_that_was_saved_on_both_sides(cluster, a, b):
    source = source_with(cluster, "echo old > f")
    imports(cluster, source)
    shell("sed -i s/old/here/ f", a / "new")
    shell("sed -i s/old/there/ f", source)
    imports(cluster, source)
    found = (b / "new/f").read_text()
    return found == "here\n", f"the file holds {found!r}"


@case("A360")
def a_second_import_replaces_exactly_the_files_that_nobody_has_changed_here(cluster, a, b):
    """Every source changes. No time tells which copies have changed too."""
    spared = ["same-time", "emptied", "moved-to", "linked-to", "link", "both1", "both2", "other/f"]
    spared += ["chmodded", "moved-from"]
    replaced = ["older", "pair1", "pair2", "crowded", "empty"]
    source = source_with(
        cluster,
        """mkdir dir other; ln -s old link; touch empty
        for name in same-time emptied moved-from moved-to linked-to both1 older chmodded pair1 dir/f other/f; do
            echo $name > $name
        done
        ln both1 both2; ln pair1 pair2""",
    )
    with open(source / "crowded", "wb") as file:
        for run in range(3000):
            os.pwrite(file.fileno(), b"x" * 4096, run * 8192)
    imports(cluster, source)
    shell(
        f"""echo SAME-TIME 1<> same-time; touch -r {source}/same-time same-time; : > emptied; echo more >> both2
        mv moved-from moved-to; ln -f pair1 linked-to; ln -sfn here link; chmod 600 chmodded
        rm -r other; mv dir other""",
        a / "new",
    )
    shell(f"for name in {' '.join(spared + replaced)}; do rm $name; echo there > $name; done", source)
    shell("touch -d 2001-01-01 older", source)
    totals = imports(cluster, source)[0]
    copies = {name: b / "new" / name for name in spared + replaced}
    new = [name for name, copy in copies.items() if copy.exists() and copy.read_bytes() == b"there\n"]
    return new == replaced and totals["failed"] == len(spared), f"it replaced {new}; {totals}"


@case("A360")
def a_second_import_reports_an_edit_that_kept_size_and_time(cluster, a, b):
    source = source_with(cluster, "echo old > f")
    imports(cluster, source)
    # A source that has changed in the last two seconds is compared anyway.
    shell(f"sleep 3; echo new 1<> f; touch -r {source}/f f", a / "new")
    totals = imports(cluster, source)[0]
    return totals["failed"] == 1 and (b / "new/f").read_text() == "new\n", str(totals)


@case("A361")
def rsync_by_size_does_not_skip_a_file_without_contents(cluster, a, b):
    source, listing, lost = source_with(cluster, ":"), cluster.folder / "listing", []
    for option in ["size-only", "append", "append-verify", "ignore-existing", "checksum", "inplace"]:
        shell("echo the only copy > f; printf 1 > one; printf 22 > two", source)
        subprocess.run(["find", source, "-fprintf", listing, LISTING], check=True)
        wanted = {path.name: path.read_bytes() for path in source.iterdir()}
        cluster.run("import", f"/{option}", "--listing", listing).check_returncode()
        subprocess.run(["rsync", "-a", f"--{option}", "--remove-source-files", f"{source}/", a / option], check=False)
        for name, contents in wanted.items():
            left = [path.read_bytes() for path in (source / name, b / option / name) if can_read(0, path)]
            if set(left) != {contents}:
                lost.append((option, name, left))
    return not lost, f"lost: {lost}"


@case("C360")
def an_opening_that_reads_nothing_moves_no_atime(cluster, a, b):
    aged(a / "f")
    os.close(os.open(a / "f", os.O_RDONLY))
    time.sleep(A_WHILE)
    return atime(b / "f") == LONG_AGO, f"its atime is {atime(b / 'f')}"


@case("C450")
def a_second_read_counts_after_another_node_has_set_the_atime_back(cluster, a, b):
    aged(a / "f")
    os.link(a / "f", a / "second")
    (b / "f").read_bytes()
    has_moved(a / "f")
    aged(a / "f")
    (b / "f").read_bytes()
    return has_moved(a / "f"), f"its atime is {atime(a / 'f')}"


@case("B480")
def a_new_file_keeps_its_last_byte_until_its_first_commit(cluster, a, b):
    wrong = []
    for number in range(40):
        path = a / str(number)
        writer = os.open(path, [os.O_WRONLY, os.O_RDWR][number % 2] | os.O_CREAT)
        os.pwrite(writer, b"x" * 1368, 0), os.pwrite(writer, b"y" * 200000, 4000000)
        os.pwrite(writer, b"z" * 14456, 8541568)
        for step, flags in enumerate([os.O_RDONLY, os.O_RDWR] * 2):
            if step == number // 2 % 4:
                os.fsync(writer)
            reader = os.open(path, flags)
            if (found := os.pread(reader, 1 << 20, 8541568)) != b"z" * 14456:
                wrong.append(found[-2:])
            os.fstat(reader), os.stat(path), os.close(reader)
        os.close(writer)
    return not wrong, f"{len(wrong)} of 160 reads were wrong, and ended in {set(wrong)}"
