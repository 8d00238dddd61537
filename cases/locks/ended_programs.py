"""A program that has ended keeps nobody from writing its file."""

import errno
import os
import shutil
import signal
import subprocess
import threading
import time

from library.rig import case, sync


@case("C1516")
def an_ended_program_of_a_silent_node_is_not_busy(cluster, a, b):
    """One writer is refused while it runs. It ends as its mount pauses, so the next may wait, but must get in."""

    def error_of_writer():
        try:
            os.close(os.open(b / "program", os.O_WRONLY))
        except OSError as error:
            return error.errno

    shutil.copy(shutil.which("cat"), a / "program")
    sync(a / "program")
    program = subprocess.Popen([a / "program"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    program.stdin.write(b"x")
    program.stdout.read(1)
    assert error_of_writer() == errno.ETXTBSY
    cluster.mounts[a].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    threading.Timer(6, cluster.mounts[a].send_signal, [signal.SIGCONT]).start()
    program.kill()
    program.wait()
    return (error := error_of_writer()) is None, f"once it had been reaped, a writer got the error {error}"
