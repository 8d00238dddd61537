"""The race tester, `crates/races`, for a few seconds in each shape. It must lie beside the program."""

from library.mappings import run_races
from library.rig import by_hand, case


def race(defect, shape):
    def run(cluster, a, b):
        return run_races(cluster, a, b, shape)

    run.__name__ = "race_" + shape.replace("-", "_")
    return case(defect)(run)


race("B2", "one-node")
race("B2", "one-node-watched")
race("B2", "turns")
race("B71", "writes")
race("B2", "stores")
race("B2", "writes-and-stores")
race("B87", "log-read")
race("B25", "log-stores")
race("B25", "log-cut")
race("B8", "shrinking")
race("B25", "truncations")
race("B2", "anything")
# What is left of B6 is a rare race inside the kernel, so this passes only most of the time.
by_hand(race("B6", "log-pages"))
race("B24", "flag")
race("B12", "long-appends")
race("B82", "emptying")
