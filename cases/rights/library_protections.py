"""Rules that the kernel applies to a mount's callers hold for the C library, which has no kernel in front of it."""

import errno
import os

from library.c_library import connect
from library.mounts import mount_with
from library.rig import become, case
from library.syscalls import bind
from library.users import ALICE, BOB, result_of, shell


def show_settings(cluster, **values):
    """To this case's programs only. The machine's own stay as they are."""
    for name, value in values.items():
        (cluster.folder / name).write_text(f"{value}\n"), bind(cluster.folder / name, f"/proc/sys/fs/protected_{name}")


def by_the_library(cluster, calls, groups=()):
    """What each gives to Bob."""
    shell(cluster.folder, "chmod -R a+rwX cluster")

    def work():
        become(BOB, groups)
        library, fs = connect(cluster)
        statuses = [getattr(library, f"rankfs_{name}")(fs, *arguments) for name, *arguments in calls]
        library.rankfs_disconnect(fs)
        return [errno.errorcode[-status] if status < 0 else "done" for status in statuses]

    return result_of(0, work)


@case("H3212")
def the_library_links_only_what_the_kernel_would(cluster, _a, b):
    shell(b, f"install -d -o {BOB} home; install -m 0 -o {BOB} /dev/null own; ln -s own link")
    shell(b, "for mode in 600 4777 666; do install -m $mode /dev/null $mode; done")
    calls = [("link", name, b"home/" + name) for name in (b"600", b"4777", b"link", b"666", b"own")]
    show_settings(cluster, hardlinks=1)
    seen = by_the_library(cluster, [*calls, ("link", b"600", b"home/own")])
    show_settings(cluster, hardlinks=0)
    seen += by_the_library(cluster, calls[:1])
    return seen == ["EPERM"] * 3 + ["done", "done", "EEXIST", "done"], seen


@case("H3212")
def the_library_falls_for_nothing_that_is_planted_in_a_sticky_directory(cluster, _a, b):
    shell(b, f"install -d -m 1777 tmp; install -d -o {BOB} home"), shell(b, "echo kept > home/file; touch tmp/own", BOB)
    shell(
        b, "ln -s ../home/file tmp/link; ln -s ../home tmp/way; echo kept > tmp/planted; chmod 666 tmp/planted", ALICE
    )
    making = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
    refused = [(b"tmp/link", os.O_WRONLY | os.O_TRUNC), (b"tmp/link", making), (b"tmp/planted", making)]
    allowed = [
        (b"tmp/way/file", os.O_RDONLY),
        (b"tmp/planted", os.O_WRONLY),
        (b"tmp/own", making),
        (b"tmp/new", making),
    ]
    show_settings(cluster, symlinks=1, regular=1)
    seen = by_the_library(cluster, [("open", *it, 0o644) for it in refused + allowed])
    seen += [(b / name).read_text() for name in ("home/file", "tmp/planted")]
    return seen == ["EACCES"] * 3 + ["done"] * 4 + ["kept\n"] * 2, seen


@case("H3213")
def two_groups_rights_do_not_add_up_to_changing_a_directory(cluster, _a, b):
    shell(b, "mkdir -m 755 shared; touch shared/result; setfacl -m group:2001:r-x,group:2002:rw- shared")
    calls = [
        ("mkdir", b"shared/mine", 0o755),
        ("unlink", b"shared/result"),
        ("rename", b"shared/result", b"shared/new"),
    ]
    seen, mount = by_the_library(cluster, calls, [2001, 2002]), mount_with(cluster, "plain", "noacl")
    seen.append(result_of(0, lambda: (become(BOB, [2001, 2002]), os.mkdir(mount / "shared/mine"))))
    return seen == ["EACCES"] * 4, seen
