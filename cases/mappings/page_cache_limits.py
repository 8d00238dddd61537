"""What is left of the page cache's bugs. Each entry in the journal says why, and each case is expected to fail."""

import fcntl
import mmap
import multiprocessing
import os
import subprocess
import threading
import time

from library.mappings import writes_back_in_bulk
from library.mounts import helper_holder
from library.processes import end, start
from library.rig import MIB, by_hand, case, create, expected_to_fail, sync
from library.syscalls import copy_key, is_misread, kernels_size, secret_memory
from library.waiting import soon


def take_the_data_pool_away(cluster):
    """Reads of large files wait until the result is called."""
    pool, away = cluster.folder / "cluster/store/data", cluster.folder / "away"
    pool.rename(away)
    return lambda: away.rename(pool)


def truncate_beside_a_locked_page(cluster, a, b, load):
    """`load` has its page locked, and waits for the store. Its node's truncation has the file locked, and waits for that page.
    Returns how long another node's truncation then takes, and whether a `read` of that page goes wrong."""
    (b / "f").write_bytes(b"x" * MIB)
    sync(b / "f")
    os.truncate(b / "f", 3000)
    file = os.open(a / "f", os.O_RDONLY)
    bring_back = take_the_data_pool_away(cluster)
    loader = start(load, file)
    loader.join(1)
    reader = start(lambda: os._exit(is_misread(file, 3000)))
    reader.join(0.5)
    start(os.truncate, a / "f", 2000)
    assert soon(lambda: kernels_size(file) == 2000)
    began = time.monotonic()
    os.truncate(b / "f", 1000)
    took = time.monotonic() - began
    bring_back()
    reader.join()
    return took, reader.exitcode != 0


@case("B241")
@expected_to_fail
def a_truncation_does_not_wait_for_a_node_whose_own_waits_for_a_page(cluster, a, b):
    took, _ = truncate_beside_a_locked_page(cluster, a, b, lambda file: os.pread(file, 1, 0))
    return took < 0.7, f"it took {took:.2f} s"


@case("B380")
@expected_to_fail
def a_read_beside_a_fault_and_two_truncations_shows_no_zeros(cluster, a, b):
    """An error would kill the mapper, so its page is filled up with zeros."""
    _, is_wrong = truncate_beside_a_locked_page(
        cluster, a, b, lambda file: mmap.mmap(file, 3000, prot=mmap.PROT_READ)[0]
    )
    return not is_wrong, f"it failed or had zeros: {is_wrong}"


@case("B6")
@expected_to_fail
@by_hand
def followers_by_splice_get_no_zeros(cluster, a, b):
    """It is a race within the kernel, which most runs miss. The followers have a low priority, so that they are often preempted."""
    (a / "log").write_bytes(b"first line\n")
    until, zeros = time.monotonic() + 30, multiprocessing.Value("l", lock=False)

    def follow(file):
        os.nice(19)
        offset, (outlet, inlet) = 0, os.pipe()
        while True:
            # The last byte is read again, or the kernel would not even take its page.
            news = os.read(outlet, os.splice(file, inlet, 4096, offset))
            offset += len(news) - 1
            zeros.value += news.count(0)
            os.fstat(file)

    followers = [start(follow, os.open(b / "log", os.O_RDONLY)) for _ in range(16)]
    with open(a / "log", "ab", buffering=0) as log:
        while time.monotonic() < until and not zeros.value:
            log.write(b"a line of the log\n")
    end(*followers)
    return not zeros.value, f"{zeros.value} zeros were sent, which the file never had"


@case("B381")
@by_hand
def a_read_only_mount_shows_no_zeros_while_its_helper_is_stopped(cluster, a, b):
    """Only the helper's look-up can lower the size there, and a fill once gave up on that after 30 s."""
    (b / "f").write_bytes(b"x" * 3000)
    subprocess.run(["mount", "-i", "-o", "remount,ro", a], check=True)
    hold_helper = helper_holder(cluster, a, 100)
    file = os.open(a / "f", os.O_RDONLY)
    assert not is_misread(file, 3000)
    # This starts the helper.
    os.truncate(b / "f", 2000)
    assert not is_misread(file, 3000)
    hold_helper()
    # The kernel takes a short answer for the end of the file, unless it has heard of the inode meanwhile.
    watcher = start(lambda: all(iter((a / "f").stat, None)))
    os.truncate(b / "f", 1000)
    is_wrong = is_misread(file, 3000)
    end(watcher)
    return not is_wrong, f"it failed or had zeros: {is_wrong}"


@case("B21")
def a_direct_read_of_the_same_mount_into_a_mapping_outlives_anothers_change(cluster, a, b):
    (b / "input").write_bytes(b"i" * MIB)
    sync(b / "input")
    os.ftruncate(other := create(b / "output"), MIB + 1)
    source, mapping = os.open(a / "input", os.O_RDONLY | os.O_DIRECT), mmap.mmap(create(a / "output"), MIB)
    bring_back = take_the_data_pool_away(cluster)
    reading = threading.Thread(target=os.preadv, args=(source, [mapping], 0))
    reading.start()
    reading.join(1)
    os.ftruncate(other, MIB + 2)
    bring_back()
    reading.join()
    mapping.flush()
    lost = MIB - (b / "output").read_bytes().count(b"i")
    return not lost, f"{lost} bytes were lost"


@case("B45")
@expected_to_fail
def memory_that_cannot_be_pinned_is_written_to_a_file_that_is_open_only_for_that(cluster, a, b):
    (a / "key").write_bytes(b"key")
    return copy_key(secret_memory(), create(a / "key"), os.open(a / "copy", os.O_WRONLY | os.O_CREAT))


@case("B35")
@expected_to_fail
def renaming_a_leased_mapping_takes_few_commits(cluster, a, b):
    def lease_and_rename(file):
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        os.rename(a / "draft", a / "final")

    return writes_back_in_bulk(a, b, lease_and_rename)


@case("B88")
@expected_to_fail
def a_log_that_another_node_empties_stays_within_the_limit_on_a_files_size(cluster, a, b):
    """It never has more than 40,000 bytes, and the limit is 102,400."""
    script = f"ulimit -f 100; exec 3>> {a}/log; for i in 1 2 3; do printf %040000d 1 >&3; : > {b}/log; done"
    status = subprocess.run(["bash", "-c", script], stderr=subprocess.DEVNULL, check=False).returncode
    return status == 0, f"the job ended with {status}"


@case("B2007")
@expected_to_fail
@by_hand
def a_long_append_is_no_slower_in_a_process_with_many_mappings(cluster, a, b):
    log, mappings, times = os.open(a / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), [], []
    for count in 0, 30_000:
        mappings += [mmap.mmap(-1, mmap.PAGESIZE) for _ in range(count)]
        began = time.monotonic()
        for _ in range(30):
            os.writev(log, [b"a" * 20] * 600)
        times.append((time.monotonic() - began) / 30 * 1000)
    return times[1] < 5 * times[0], f"a call took {times[0]:.0f} ms, and {times[1]:.0f} with 30,000 mappings"
