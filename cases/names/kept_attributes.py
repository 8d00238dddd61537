"""What a `statx` with `AT_STATX_DONT_SYNC` shows. `fuse-overlayfs` reads all attributes in that way."""

import os
import subprocess

from library.rig import case, expected_to_fail
from library.users import shell
from library.waiting import soon


def shown(cached, *paths, **more):
    words = ["stat", f"--cached={cached}", "--format=%h %s %.9Y %.9Z", *paths]
    return subprocess.check_output(words, text=True, **more).splitlines()


@case("C3210")
def statx_from_memory_shows_true_times_and_links(_cluster, a, b):
    shell(b, "mkdir -p dir/sub; echo text > file; ln -s file link")
    names = ["dir", "file", "link"]
    new = shown("always", *names, cwd=a) == shown("never", *names, cwd=b)
    shell(a, "touch dir/here"), shell(b, "touch dir/there; ln file second")
    changed = shown("always", *names, cwd=a) == shown("never", *names, cwd=b)
    return new and changed, (new, changed)


@case("C3210")
def so_it_does_for_a_busy_directory(_cluster, a, b):
    """Its name has been lent to the kernel, which takes a moment to give that back."""
    shell(b, "mkdir -p layer/modules; touch layer/file")
    for _ in range(2000):
        (a / "layer/modules").stat()
    shown("always", a / "layer/file"), (b / "layer/modules/new").touch()
    is_true = soon(lambda: shown("always", a / "layer/modules") == shown("never", b / "layer/modules"), 10)
    return is_true, shown("always", a / "layer/modules")


@case("C3210")
@expected_to_fail
def so_it_does_for_a_descriptor_that_only_names_its_file(_cluster, a, b):
    """That call sends no request at all, and the look-up before it cannot know of it."""
    (b / "file").touch()
    held = os.open(a / "file", os.O_PATH)
    kept = shown("always", "-L", f"/proc/self/fd/{held}", pass_fds=[held])
    return kept == shown("never", b / "file"), kept
