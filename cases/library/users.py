"""Ordinary users, and work as one of them."""

import errno
import multiprocessing
import os
import subprocess

from library.rig import become

STRANGER, OWNER = 1234, 1235


def result_of(uid, work, *arguments, patience=60):
    """Runs work in another process as that user. Gives what it returns, or the name of its error."""
    ours, theirs = multiprocessing.Pipe()

    def run():
        become(uid)
        try:
            theirs.send(work(*arguments))
        except OSError as error:
            theirs.send(errno.errorcode[error.errno])

    process = multiprocessing.Process(target=run)
    process.start()
    result = ours.recv() if ours.poll(patience) else "no answer"
    process.kill()
    return result


ALICE, BOB = 1234, 1235


def shell(folder, script, user=0):
    """Stops at the first line that fails. `refused WORDS COMMAND...` must fail with those words."""
    prelude = 'refused() { w=$1; shift; if said=$("$@" 2>&1); then false; else [[ $said == *"$w"* ]]; fi; }\n'
    done = subprocess.run(
        ["bash", "-exc", prelude + script],
        cwd=folder,
        capture_output=True,
        text=True,
        timeout=300,
        check=False,
        env={**os.environ, "LC_ALL": "C"},
        preexec_fn=lambda: become(user),
    )
    assert done.returncode == 0, done.stderr[-1500:]
