"""Programs that run from a mount."""

import os
import shutil
import subprocess

from library.syscalls import done_or_error


def start(program):
    """It runs until its input ends. `Popen` returns only once it has been started."""
    return subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def install(path):
    shutil.copy("/bin/cat", path)


def is_unharmed(job):
    return job.communicate(b"alive")[0] == b"alive" and job.returncode == 0


def open_to_write(path, flags=0):
    return done_or_error(lambda: os.close(os.open(path, os.O_WRONLY | flags)))
