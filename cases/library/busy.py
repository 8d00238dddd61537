"""Other jobs on the same node, which keep the kernel's locks taken."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from library.processes import end, start
from library.syscalls import outcome


def make_and_remove(folder: Path) -> None:
    name = folder / f".busy{os.getpid()}"
    while True:
        outcome(os.mknod, name), outcome(os.unlink, name)


def rename_between(one: Path, other: Path) -> None:
    here, there = (folder / f".busy{os.getpid()}" for folder in (one, other))
    here.touch()
    while True:
        outcome(os.rename, here, there), outcome(os.rename, there, here)


def start_neighbours(parent: Path | None, apart: Path | None) -> list:
    """Some hold the lock of `parent`. Others hold the mount's lock for renames, by moving files about below `apart`."""
    jobs = [start(make_and_remove, parent) for _ in range(3 * bool(parent))]
    if apart:
        ends = [apart / "one", apart / "other"]
        [folder.mkdir(parents=True) for folder in ends]
        jobs += [start(rename_between, *ends) for _ in range(3)]
    return jobs


@contextlib.contextmanager
def neighbours(parent: Path | None, apart: Path | None) -> Iterator[None]:
    jobs = start_neighbours(parent, apart)
    yield
    assert all(job.is_alive() for job in jobs), "a neighbour has failed"
    end(*jobs)
