"""Files in a writable overlay change names while other jobs look at those."""

import ctypes
import os
import time

from containers import outcome
from locks import start
from overlay_layers import in_layers
from rig import case, expected_to_fail
from snap_directories import shell

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def poll(path):
    while True:
        outcome(os.stat, path)


def beside_lookers(cluster, top, step, lookers=4):
    """Repeats the step on pairs of files. Each must be readable once the lookers have gone."""

    def work(merged):
        end = time.monotonic() + 45
        for number in range(12):
            pair = merged / f"x{number}", merged / f"y{number}"
            [path.write_text("kept") for path in pair]
            looks = [start(poll, path) for path in pair * lookers]
            time.sleep(0.05)
            for _ in range(20):
                outcome(step, *pair)
            [(look.kill(), look.join()) for look in looks], time.sleep(1.5)
            if (seen := [outcome(path.read_text) for path in pair]) != ["kept"] * 2 or time.monotonic() > end:
                break
        return number, seen

    shell(top, "mkdir lower upper work")
    number, seen = in_layers(cluster, top, work)
    return seen == ["kept"] * 2, f"pair {number} reads as {seen}"


def exchange(x, y):
    ctypes.CDLL(None).renameat2(AT_FDCWD, bytes(x), AT_FDCWD, bytes(y), RENAME_EXCHANGE)


def there_and_back(x, y):
    os.rename(x, y), os.rename(y, x), y.write_text("kept")


@case("C2252")
@expected_to_fail
def files_that_are_exchanged_in_an_overlay_stay_readable(cluster, a, _):
    return beside_lookers(cluster, a, exchange)


@case("C2253")
def a_new_file_at_a_name_just_left_in_an_overlay_stays_readable(cluster, a, _):
    return beside_lookers(cluster, a, there_and_back)
