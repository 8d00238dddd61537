"""The checks that an overlay makes for itself."""

import subprocess

from library.commands import must
from library.mounts import mount_with
from library.rig import become, case
from library.users import OWNER, STRANGER, shell

OVERLAY = """mount -t tmpfs none {0} && cd {0} && mkdir upper work merged &&
mount -t overlay -o lowerdir={1},upperdir=upper,workdir=work,userxattr none merged && echo mounted
ls merged; cat merged/key"""


@case("H3206")
def an_overlay_does_not_open_a_closed_directory_of_a_sealed_mount(cluster, a, _b):
    shell(
        a,
        f"mkdir -p tools/closed; cd tools; echo secret > closed/key; chmod 750 closed; setfacl -m u:{OWNER}:rx closed",
    )
    must(cluster, "seal", a / "tools"), (cluster.folder / "scratch").mkdir()
    script = OVERLAY.format(
        cluster.folder / "scratch", mount_with(cluster, "tools", "sealed", "root=/tools") / "closed"
    )

    def through_an_overlay(user):
        command = ["unshare", "-Urm", "sh", "-c", script]
        return subprocess.run(command, preexec_fn=lambda: become(user), capture_output=True, check=False).stdout.split()

    seen = through_an_overlay(OWNER), through_an_overlay(STRANGER)
    return seen == ([b"mounted", b"key", b"secret"], [b"mounted"]), seen
