"""Removals and imports of root's take only what is still at its path, and as it was judged, whatever users do meanwhile."""

import contextlib
import fcntl
import os
import signal
import stat
import subprocess

from library.commands import LISTING, imports, names, run
from library.rig import MIB, case, expected_to_fail, staged, sync


@contextlib.contextmanager
def paused_once(cluster, has_begun, *words):
    """Runs a command, which stands still for the length of the block."""
    command = subprocess.Popen(
        [*cluster.command, *map(str, words)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    while not has_begun():
        staged(command.poll() is None, "the command was too quick")
    command.send_signal(signal.SIGSTOP)
    try:
        yield command
    finally:
        command.send_signal(signal.SIGCONT)
        command.wait(180)


def removal_beside_a_move(cluster, node, moved):
    for name in ("scratch/a", "scratch/b/below", "home"):
        (node / name).mkdir(parents=True)
    (node / "scratch/b/below/thesis").write_text("the only copy")
    listing = cluster.folder / "listing"
    rows = (f"f 644 0 0 0 1.0 1 1 {number + 2} f{number:05}\0\0" for number in range(20_000))
    listing.write_text("d 755 0 0 0 1.0 2 1 1 \0\0" + "".join(rows))
    run(cluster, "import", "/scratch/a/many", "--listing", listing)
    with paused_once(cluster, lambda: not (node / "scratch/a/many/f00000").exists(), "fs", "rm", "-r", ":/scratch"):
        os.rename(node / "scratch" / moved, node / "home/saved")
        staged((node / ("home/saved" if moved == "a" else "scratch/a") / "many/f19999").exists(), "it was too quick")
        saved = names(node / "home")
    lost = set(saved) - set(names(node / "home"))
    is_rest_gone = not (node / "scratch").exists()
    return not lost and is_rest_gone, f"{len(lost)} of {len(saved)} names were lost; the rest has gone: {is_rest_gone}"


@case("A3300")
def fs_rm_leaves_a_directory_that_was_moved_away_before_its_turn(cluster, a, _):
    return removal_beside_a_move(cluster, a, "b")


@case("A3300")
def fs_rm_leaves_the_rest_of_a_directory_that_is_moved_away_in_its_turn(cluster, a, _):
    return removal_beside_a_move(cluster, a, "a")


def imported_and_then_rewritten(cluster):
    (file := cluster.folder / "source/results/table").parent.mkdir(parents=True)
    file.write_text("as published"), file.chmod(0o644)
    imports(cluster, cluster.folder / "source", path="/lab")
    file.write_bytes(os.urandom(MIB) * 48)


def second_import_beside(cluster, node, act, *options):
    """The user acts while the new contents are being copied. Returns the import's status."""
    imported_and_then_rewritten(cluster)
    words = ["import", ":/lab", "--tree", cluster.folder / "source", *options]
    with paused_once(cluster, lambda: any(node.glob("lab/.rankfs-import-*/*")), *words) as command:
        staged((node / "lab/results/table").stat().st_size < MIB, "the copying was too quick")
        act(node / "lab/results/table")
    return command.returncode


def import_beside_a_move(cluster, node, *options):
    status = second_import_beside(cluster, node, lambda file: file.parent.rename(node / "saved"), *options)
    size = (node / "saved/table").stat().st_size
    return status == 1 and size < MIB, f"it exited with {status}, and the saved file has {size} bytes"


@case("A3302")
def an_import_replaces_nothing_in_a_directory_that_was_moved_away(cluster, a, _):
    return import_beside_a_move(cluster, a)


@case("A3302")
def nor_does_an_import_that_overwrites_replace_what_was_moved_away(cluster, a, _):
    return import_beside_a_move(cluster, a, "--overwrite")


@case("A3302")
def an_import_opens_no_directory_that_was_moved_away(cluster, a, _):
    directories = [cluster.folder / f"source/results/{number}" for number in range(1500)]
    for directory in directories:
        directory.mkdir(0o700, parents=True)
    imports(cluster, cluster.folder / "source", path="/lab")
    for directory in directories:
        directory.chmod(0o777)

    def opened(top):
        return sum(it.stat().st_mode & 0o777 == 0o777 for it in top.iterdir())

    first = a / "lab/results" / os.listdir(cluster.folder / "source/results")[0]
    with paused_once(
        cluster, lambda: first.stat().st_mode & 0o7, "import", ":/lab", "--tree", cluster.folder / "source"
    ):
        (a / "lab/results").rename(a / "saved")
        staged((before := opened(a / "saved")) < 1000, "it was too quick")
    # Those that it had already looked at, and was about to change, are the rest of H3308.
    return (later := opened(a / "saved") - before) <= 64, f"{later} were opened after the move"


@case("A3300")
def fs_rm_works_within_a_confined_credentials_path(cluster, a, _):
    (a / "labs/one/scratch/run").mkdir(parents=True), (a / "labs/one/scratch/run/out").touch()
    run(cluster, "credential", "issue", "lab", "--path", "/labs/one", "--out", cluster.folder / "lab")
    words = [cluster.binary, "--cluster", cluster.folder / "lab", "fs", "rm", "-r", ":/labs/one/scratch"]
    done = subprocess.run(words, check=False, capture_output=True, text=True)
    return not done.returncode and not os.listdir(a / "labs/one"), f"it exited with {done.returncode}: {done.stderr}"


@case("H3308")
def an_import_undoes_no_chmod_that_is_made_while_it_copies(cluster, a, _):
    status = second_import_beside(cluster, a, lambda file: file.chmod(0o600))
    mode = stat.S_IMODE((a / "lab/results/table").stat().st_mode)
    return (status, mode) == (1, 0o600), f"it exited with {status}, and the mode is {mode:o}"


@case("H3308")
def an_import_undoes_no_attribute_that_is_set_while_it_copies(cluster, a, _):
    status = second_import_beside(cluster, a, lambda file: os.setxattr(file, "user.sample", b"NA12878"))
    found = os.listxattr(a / "lab/results/table")
    return (status, found) == (1, ["user.sample"]), f"it exited with {status}, and the file has {found}"


@case("A3303")
def an_import_spares_an_open_file_that_a_listing_has_brought(cluster, a, b):
    (
        (source := cluster.folder / "source").mkdir(),
        (source / "state").write_text("old"),
        (source / "idle").write_text("old"),
    )
    (listing := cluster.folder / "listing").write_bytes(subprocess.check_output(["find", source, "-printf", LISTING]))
    run(cluster, "import", "/lab", "--listing", listing)
    with open(os.open(a / "lab/state", os.O_WRONLY), "w") as job:
        fcntl.flock(job, fcntl.LOCK_EX)
        totals, _ = imports(cluster, source, path="/lab")
        job.truncate(0), job.write("the job's result")
    found = [(b / "lab" / name).read_text() for name in ("state", "idle")]
    return found == ["the job's result", "old"] and totals["failed"] == 1, f"{found}; {totals}"


@case("H3307")
def an_import_gives_no_file_the_rights_of_its_former_link(cluster, a, _):
    """The name that has been parted from the other lies higher up, and so is met first."""
    source, archived = cluster.folder / "source", "a/b/c/d/e/f/g/h/i/j/sample.bam"
    (source / archived).parent.mkdir(parents=True), (source / archived).write_text("reads")
    (source / archived).chmod(0o440), os.link(source / archived, source / "shared.bam")
    imports(cluster, source, path="/lab")
    script = "cp -p shared.bam new && mv new shared.bam && chown 2000:2000 shared.bam && chmod 664 shared.bam"
    subprocess.run(["sh", "-c", script], cwd=source, check=True)
    totals, _ = imports(cluster, source, path="/lab")
    found = [(a / "lab" / name).stat() for name in (archived, "shared.bam")]
    rights = [f"{it.st_uid}:{stat.S_IMODE(it.st_mode):o}" for it in found]
    return rights == ["0:440", "2000:664"] and not totals["failed"], f"{rights}; {totals}"


@case("A3309")
def a_removed_name_stays_away_after_a_run_at_which_the_source_lacked_it(cluster, a, _):
    (source := cluster.folder / "source/volume").mkdir(parents=True), (source / "withdrawn").write_text("consent")
    imports(cluster, source.parent, path="/lab")
    (a / "lab/volume/withdrawn").unlink(), sync(a / "lab/volume")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", source], check=True)
    try:
        imports(cluster, source.parent, path="/lab")
    finally:
        subprocess.run(["umount", source], check=True)
    imports(cluster, source.parent, path="/lab")
    return not os.listdir(a / "lab/volume"), f"it has {os.listdir(a / 'lab/volume')}"


def import_after_a_listing(cluster, node, act):
    (source := cluster.folder / "source").mkdir()
    for name, text in {"touched": "private", "empty": "", "untouched": "public"}.items():
        (source / name).write_text(text), (source / name).chmod(0o644)
    (listing := cluster.folder / "listing").write_bytes(subprocess.check_output(["find", source, "-printf", LISTING]))
    run(cluster, "import", "/lab", "--listing", listing)
    act(node / "lab/touched"), act(node / "lab/empty")
    imports(cluster, source, path="/lab")
    assert (node / "lab/untouched").read_text() == "public"
    return {path.name: f"{stat.S_IMODE(path.stat().st_mode):o}" for path in (node / "lab").iterdir()}


@case("H3320")
def an_import_after_a_listing_undoes_no_chmod(cluster, a, _):
    modes = import_after_a_listing(cluster, a, lambda file: (file.chmod(0o600), file.touch()))
    return modes == {"touched": "600", "empty": "600", "untouched": "644"}, str(modes)


@case("H3320")
@expected_to_fail
def an_import_after_a_listing_brings_back_no_removed_name(cluster, a, _):
    found = list(import_after_a_listing(cluster, a, os.unlink))
    return found == ["untouched"], str(found)
