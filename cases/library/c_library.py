"""Callers of `librankfs.so`."""

import ctypes
import subprocess
from pathlib import Path


def connect(cluster):
    library, fs = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")), ctypes.c_void_p()
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    return library, fs


HEADER = Path(__file__).resolve().parents[2] / "include/rankfs.h"
INCLUDES = ["assert.h", "fcntl.h", "unistd.h", "sys/wait.h", "thread", "filesystem", "fstream", HEADER]
# It stands for `rankfs_connect` at a time when Ceph cannot be reached, so that the first write must start librados.
CONNECT_WITHOUT_CEPH = r"""
static int connect_without_ceph(std::string cluster, struct rankfs **fs) {
    std::filesystem::rename(cluster + "/ceph/ceph.conf", cluster + "/ceph/away");
    int status = rankfs_connect(cluster.c_str(), 0, fs);
    std::filesystem::rename(cluster + "/ceph/away", cluster + "/ceph/ceph.conf");
    return status;
}
"""


def build_program(cluster, source):
    path, folder = cluster.folder / "program", cluster.binary.parent
    words = ["g++", "-pthread", "-xc++", "-", "-o", path, f"-L{folder}", "-lrankfs", f"-Wl,-rpath,{folder}"]
    subprocess.run(words, input="".join(f'#include "{it}"\n' for it in INCLUDES) + source, text=True, check=True)
    return path


def run_program(cluster, source):
    path = build_program(cluster, source)
    return subprocess.run([path, cluster.folder / "cluster"], timeout=200, cwd=cluster.folder, check=False).returncode
