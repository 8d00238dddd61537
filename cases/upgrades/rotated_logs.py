"""A mount's log, through a rotation and a replacement."""

import os
import shutil
import subprocess

from library.mounts import PATIENT, ask, mount_with_options
from library.rig import case, expected_to_fail, staged
from library.waiting import soon


@case("G3413")
@expected_to_fail
def a_mount_that_is_replaced_after_a_rotation_writes_to_the_new_log(cluster, *_):
    """The mount is made to log by a replacement that it must refuse, since that program lies on the mount itself."""
    node, log = mount_with_options(cluster, "node"), cluster.folder / "cluster/logs/mount.log"
    unfit = shutil.copy(cluster.binary, node / "rankfs")
    log.rename(f"{log}.1"), log.touch(), os.unlink(f"{log}.1")
    said = (asker := ask(cluster, node, *PATIENT)).communicate()[0]
    staged(asker.returncode == 0, said)
    said = subprocess.run([unfit, "mount", "--replace", node], capture_output=True, text=True, check=False).stderr
    staged("this very mount" in said, said)
    is_logged = soon(lambda: "has not been replaced" in log.read_text(), 5)
    return is_logged, f"the refusal is {'' if is_logged else 'not '}in mount.log, which has {log.stat().st_size} bytes"
