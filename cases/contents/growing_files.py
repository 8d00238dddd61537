"""Reading at the end of a file that is growing."""

import multiprocessing
import os
import subprocess
import time
from pathlib import Path

from library.rig import Cluster, case, expected_to_fail, staged

Verdict = tuple[bool, str]
RECORD = b"x" * 99 + b"\n"


@case("B2540")
def reading_back_a_new_record_waits_for_no_timer(cluster: Cluster, a: Path, b: Path) -> Verdict:
    """The timers took 3 ms at the very least. Only the quickest count, so that a busy machine does not."""
    file, seconds = os.open(a / "records", os.O_RDWR | os.O_CREAT), []
    for offset in range(0, 1000 * len(RECORD), len(RECORD)):
        os.pwrite(file, RECORD, offset)
        began = time.monotonic()
        assert os.pread(file, len(RECORD), offset) == RECORD
        seconds.append(time.monotonic() - began)
    os.close(file)
    quick = sum(took < 0.003 for took in seconds)
    return quick >= 100, f"{quick} of 1,000 reads took under 3 ms"


def read_a_busy_log(cluster: Cluster, a: Path, b: Path, delay: str, patience: str) -> Verdict:
    def append() -> None:
        log = os.open(a / "log", os.O_WRONLY | os.O_APPEND)
        while True:
            os.write(log, RECORD)
            time.sleep(0.002)

    # Made elsewhere, so that each line is committed by itself.
    (b / "log").write_bytes(RECORD)
    slowly = ["strace", "-fqqo/dev/null", "-etrace=sendto", f"-einject=sendto:delay_enter={delay}"]
    tracer = subprocess.Popen([*slowly, f"-p{cluster.mounts[b].pid}"])
    writer = multiprocessing.Process(target=append)
    writer.start()
    try:
        while (b / "log").stat().st_size < 50 * len(RECORD):
            time.sleep(0.05)
        staged(tracer.poll() is None, "the reader's mount is slowed")
        read = subprocess.run(["timeout", "-sKILL", patience, "cat", b / "log"], stdout=subprocess.PIPE, check=False)
    finally:
        writer.kill()
        tracer.terminate()
        tracer.wait()
    lines = len(read.stdout) // len(RECORD)
    is_whole = read.stdout == RECORD * lines and lines >= 50
    return read.returncode == 0 and is_whole, f"cat ended with {read.returncode} after {lines} lines"


@case("B2541")
def a_distant_reader_reaches_the_end_of_a_busy_log(cluster: Cluster, a: Path, b: Path) -> Verdict:
    return read_a_busy_log(cluster, a, b, "30ms", "120")


@case("B2541")
@expected_to_fail
def so_does_one_that_is_five_times_as_far(cluster: Cluster, a: Path, b: Path) -> Verdict:
    return read_a_busy_log(cluster, a, b, "150ms", "15")
