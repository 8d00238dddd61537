"""`systemctl reload` of a mount from fstab, which runs `mount -o remount` with the options of its line."""

import shutil
import subprocess

from library.commands import run
from library.mounts import mount_with
from library.rig import case


@case("G3316")
def a_reload_replaces_a_mount_that_can_never_be_written(cluster, a, _):
    """mount(8) adds `rw` to a line that lacks `ro`."""
    (a / "software").mkdir(), run(cluster, "seal", "/software"), run(cluster, "snapshot", "create", "monday")
    lines = {
        mount_with(cluster, f"m{at}", it): it for at, it in enumerate(["root=/software,sealed", "snapshot=monday"])
    }
    (fstab := cluster.folder / "fstab").write_text(
        "".join(f"none {path} rankfs {it} 0 0\n" for path, it in lines.items())
    )
    newer, said = shutil.copy(cluster.binary, cluster.folder), []
    for path, options in lines.items():
        words = ["env", f"LIBMOUNT_FSTAB={fstab}", newer, "mount", path, "-o", f"remount,rw,{options}"]
        said.append(
            subprocess.run(words, check=False, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
        )
    return all("is now served" in it for it in said), str(said)
