"""A holder whose link carries fewer packets than its clients would send."""

import os
import subprocess
from pathlib import Path

from library.rig import by_hand, case

BAD_LINKS = Path(__file__).parents[2] / "scripts/bad-links"


@case("G630")
@by_hand
def a_link_that_is_a_quarter_too_small_goes_on_serving_most_calls(cluster, a, b):
    """It takes over a minute, and needs the kernel's `ifb` and `tbf`."""
    shape = {
        "CUT": "no",
        "CLIENTS": "300",
        "RATE": "600",
        "PACKETS": "1000",
        "QUEUE": "660",
        "WORKERS": "2",
        "PATIENCE": "5",
    }
    run = subprocess.run(
        [BAD_LINKS, cluster.binary], env=os.environ | shape, capture_output=True, text=True, check=False
    )
    series = dict(line.split(", every 5 s:") for line in run.stdout.splitlines() if ", every 5 s:" in line)
    rates, waits = ([float(it) for it in series[name].split()] for name in ("calls a second", "oldest open call"))
    # The link fills in the second period, and the load ends with the sixth.
    is_served = min(rates[4:6]) > rates[0] / 2 and max(waits) < 20
    return is_served and " 0 wrong, 0 evicted" in run.stdout, run.stdout + run.stderr
