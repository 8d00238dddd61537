"""Replacing a mount whose kernel knows many inodes."""

import multiprocessing
import os
import re
import time

from library.mounts import ask
from library.rig import by_hand, case

INODES, OPEN_FILES, JOBS = 500_000, 10_000, 8


def make(top):
    for n in range(INODES // JOBS):
        if n % 1000 == 0:
            (folder := top / f"run{n}").mkdir(parents=True)
        os.mknod(folder / f"sample-{n:06}.vcf.gz")


@by_hand
@case("G2640")
def a_mount_with_half_a_million_inodes_is_replaced_within_two_seconds(cluster, a, b):
    with multiprocessing.Pool(JOBS) as pool:
        pool.map(make, [a / str(job) for job in range(JOBS)])
    names = [a / f"0/run{n - n % 1000}/sample-{n:06}.vcf.gz" for n in range(OPEN_FILES)]
    for name in names:
        name.write_text(name.name)
    files = [os.open(name, os.O_RDWR) for name in names]
    pauses, first_calls = [], []
    for _ in range(3):
        assert all(os.pread(file, 99, 0).decode() == name.name for file, name in zip(files, names))
        said = ask(cluster, a, "--within", 20).communicate()[0]
        began = time.monotonic()
        names[0].stat()
        first_calls.append(round(time.monotonic() - began, 3))
        pauses.append(float(re.search(r"held up for ([\d.]+) s", said)[1]))
    worst = max(map(sum, zip(pauses, first_calls)))
    return worst < 2, f"calls were held up for {pauses} s, and the first one afterwards took {first_calls}"
