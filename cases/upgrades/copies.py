"""A copy of a whole site, as one makes to rehearse an upgrade. It has the original's credentials and rank map."""

import re
import shutil
import subprocess
import time

from library.rig import Cluster, case


def copy_site(cluster):
    """With a store and addresses of its own."""
    shape = ["--ranks", 2, "--standbys", 2]
    cluster.unmount()
    cluster.run("down").check_returncode()
    shutil.copytree(cluster.folder / "cluster", cluster.folder / "copy/cluster")
    copy = Cluster(cluster.binary, cluster.folder / "copy")
    config = copy.folder / "cluster/rankfs.toml"
    text = config.read_text().replace(f"{cluster.folder}/cluster", f"{copy.folder}/cluster")
    config.write_text(re.sub(r"127\.0\.0\.1:", "127.0.0.2:", text))
    cluster.run("up", *shape).check_returncode()
    return copy


@case("G320")
def a_copied_sites_server_keeps_away_from_the_original(cluster, a, b):
    """It starts before its own monitors do. As the original's standby, it would serve a rank from the wrong store."""
    copy = copy_site(cluster)
    server = subprocess.Popen([*copy.command, "server", "--name", "copied", "--listen", "127.0.0.2:7100"])
    time.sleep(15)
    standbys = [standby["server"] for standby in cluster.status()["standbys"]]
    is_running = server.poll() is None
    server.kill()
    return is_running and "copied" not in standbys, f"the original's standbys are {standbys}"
