# 427. What the mends cost

This sets the mends since `938540b6` against that commit: first all together, and then each by itself.

**Through a mount, a removal, rename, truncation or `chmod` takes 28 to 51% longer, and small writes 25%. Those of a caller that the mount may not trace take 36 times as long.** Takeovers and the servers' rates show no cost.

## All together
**Method.** The two builds ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else. Both were release builds with 16 units of code generation and no link-time optimisation. Every run is given, or the range of all three.
Each pair of columns had a machine of its own, so compare only within a pair. No run on RADOS had a wrong answer or evicted a live client.

### One mount, on the local store
One process of root's runs [the script below](#the-script). The last column compares medians.

| Seconds | `938540b6` | `f2c5ea3f` | Longer by |
|---|---|---|---|
| Making 5,000 small files | 10.17, 10.19, 9.46 | 11.16, 9.95, 11.66 | 10% |
| Reading them | 4.31, 4.23, 4.20 | 4.73, 4.31, 5.06 | 12% |
| `chmod` of each | 3.28, 3.13, 3.68 | 4.96, 4.57, 5.21 | **51%** |
| Truncating them | 3.25, 3.45, 3.82 | 4.90, 4.80, 5.37 | **42%** |
| Renaming them | 10.08, 9.43, 10.28 | 12.89, 10.52, 13.20 | **28%** |
| Removing them | 5.67, 5.13, 5.39 | 7.41, 6.69, 7.18 | **33%** |
| 5,000 appends | 6.03, 6.02, 6.59 | 6.60, 6.42, 7.27 | 9% |
| 50,000 writes of 4 KiB | 2.53, 2.13, 2.34 | 2.92, 2.76, 3.39 | **25%** |
| 5,000 such writes, if the mount may not trace | 0.25, 0.22, 0.25 | 9.04, 8.44, 10.04 | **36 times** |

The ranges of the bold rows do not overlap. The four calls that now take a second trip cost 0.3 to 0.6 ms more each. That trip is the likely cause, but it was not timed apart from the other mends. On a real network it adds a round trip. Why plain writes are slower was not traced.

An earlier comparison had another script, and came before mounts took that trip:

| Seconds | `938540b6` | `342b921d` |
|---|---|---|
| Making 5,000 small files | 9.9 to 11.8 | 10.1 to 10.7 |
| Reading them | 2.6 to 3.4 | 3.1 to 3.7 |
| Removing them | 5.0 to 5.8 | 5.1 to 5.9 |
| 5,000 appends | 5.4 to 6.9 | 5.7 to 6.2 |
| 50,000 writes of 4 KiB | 2.0 to 3.1 | 2.7 to 3.4 |

There all ranges overlap, though small writes and reads looked slower.

### Silent machines and `kestrel`, on RADOS
```sh
rankfs bench machines --store rados --scratch /dev/shm --seconds 2 --calm 1 --faults 3 --silence holder,osd
rankfs bench kestrel --store rados --faults 0 --seconds 10
```
| | `938540b6` | `d1e75760` | `938540b6` | `f2c5ea3f` |
|---|---|---|---|---|
| A silent holder: the worst wait of three faults, in seconds | 1.21, 1.25, 1.31 | 1.46, 1.16, 1.29 | 1.17, 1.28, 1.19 | 1.17, 1.17, 1.18 |
| A silent OSD | 1.87, 1.89, 1.89 | 1.51, 2.03, 1.58 | 1.65, 1.42, 1.97 | 1.54, 1.20, 1.44 |
| `kestrel`, thousands of requests a second | 82, 87, 85 | 78, 97, 96 | 91, 93, 83 | 96, 89, 79 |

In the first pair, the host took much processor time from the newer build's first run, and some from the older one's last. In the second it took most from the last run of each, which also gave the third figures of the table for one mount. Nothing here shows a cost.

### The pipeline and hard takeovers, on RADOS
```sh
examples/variant-calling/measure disk target/release/rankfs
rankfs bench SCENARIO --store rados
```
| Seconds | `938540b6` | `52e42752` |
|---|---|---|
| The pipeline | 161.4, 160.0, 168.2 | 163.0, 171.9, 166.4 |
| The local disk, beside each of those runs | 43.1, 39.1, 46.4 | 39.0, 39.0, 42.4 |
| `storm`'s stall | 3.84, 3.00, 4.15 | 3.01, 2.38, 3.48 |
| `double-failure`'s stall | 1.38, 1.55, 1.76 | 1.64, 1.54, 1.57 |

The pipeline's median is 3% longer, and the ranges overlap. Against the disk it is 4.2, 4.4 and 3.9 times, where it was 3.7, 4.1 and 3.6, but that is mostly because the disk's runs were quicker. That commit came before mounts took the second trip.

These ran once each at `ca58ef0c`, with `--scratch /dev/shm`, and not on the old build. The first two ran side by side, as did the next two. None deposed a healthy server.

| Scenario | Stall, s | Of that, replay | Other ranks |
|---|---|---|---|
| `worst-day` | **No figure** | | |
| `long-journal --witnesses 0` | **No figure** | | |
| `worst-day --scale 0.25` | 5.26 | 3.56 | 0.39 |
| `long-journal --scale 0.25` | 3.67 | 3.44 | 0.38 |
| `storm` | 2.84 | 0.03 | 0.10 |
| `double-failure` | 1.50 | 0.07 | 0.06 |

The first two were stopped after 875 s, when they were still filling their journals, at 16,000 to 17,000 changes a second. **So the promise of 60 s has not been checked at full size on the mended code.** Alone, in its first 30 s, `long-journal` filled at 23,000 to 26,000 at `f2c5ea3f` and 20,000 to 27,000 at `938540b6`, in three runs each, so the slow filling is not new. A quarter of the size means 1 GiB of journal and a quarter of the clients.

## Each by itself
Each bug's entry has its cost. These are the ones that a job or an operator is likely to notice. Most others add a look at `/proc` or a request on a rare path, and were not timed.

**Measured,** in the entries named. All ran on busy machines, and many set a debug build against a release build, so they give only the size of a cost.

| Mend | Who pays | Before | After |
|---|---|---|---|
| [340](340-what-proc-does-not-prove-is-unknown.md): an unknown write is committed at once | Writers that the mount cannot see or trace, for 4 KiB | 44 to 62 µs | **2,570 to 4,811 µs** |
| | The same, for 1 MiB | 0.9 to 1.5 ms | **7.7 to 14.1 ms** |
| [A1103](bug-A1103-a-killed-library-programs-change-lands-late.md): a second trip | Each removal, rename, truncation and `chmod`. For `chmod` | 574 to 990 µs | 879 to 1,037 µs |
| [370](370-what-a-purge-can-prove.md): a read is recorded before it is answered | The day's first reader of 2,000 old files | 1.3 to 1.7 s | **6.0 to 7.4 s** |
| [435](435-watching-listings.md): listings are watched for locks | A process that calls `stat` 500 times with 3,000 unread directories open | 0.4 to 0.5 s | **3.3 to 3.9 s** |
| [380](380-overlays-and-the-kernels-checks.md): access lists in an overlay | One long `setfacl` there | 0.5 to 0.6 s | **1.9 to 3.1 s** |
| [412](412-moving-a-bound-entry.md), with 410 and 411 | 2,000 renames | 6.0 to 7.4 s | 6.9 to 11.2 s |
| [A1806](bug-A1806-a-loss-of-power-takes-a-new-object.md): one more `fsync` | Writing and syncing 100 kB on the local store | 15 to 17 ms | 18 to 33 ms |
| [E1225](bug-E1225-check-misses-what-only-snapshots-have.md): snapshots are checked too | `check`, with 500,000 names and three backups | 1.1 to 1.8 s | 2.3 to 2.9 s |
| [B2103](bug-B2103-half-a-program-is-started.md): a dead writer is waited for | Starting a program that a dead node was writing | About 1 s | **45 s,** in one run |

**Only reasoned** from the code, or seen in the simulator.

| Mend | Cost |
|---|---|
| [341](341-no-change-goes-past-a-silent-storer.md) | The first change to a file that a dead node could store to waits until that node has been silent for 45 s |
| [350](350-a-change-expires.md) | A job that is killed in an unanswered change stays for up to 2.1 s, or 34 s if that change had been late twice. It used to go in 200 ms |
| [A1103](bug-A1103-a-killed-library-programs-change-lands-late.md) | Readers of what such a change touches wait for its second trip: 200 ms for a silent client, and 600 ms for a slow mount |
| [B252](bug-B252-a-program-is-started-while-it-is-written.md) | A program's first start in the cluster waits for one append, and its first on a node in 30 s for a query |
| [F1406](bug-F1406-a-copy-from-snap-loses-hard-links.md) | Each `stat` under `.snap` is a trip to the mount |
| [H1411](bug-H1411-a-shared-mount-without-the-kernels-checks.md) | A shared mount can no longer do without the kernel's checks, which had saved the pipeline a quarter of its time |
| [D450](bug-D450-one-job-fills-the-deposits.md) | Beyond 512 KiB that are not durable yet, a limited credential's changes wait for the store. An attempt to time it showed only noise |
| [G23](bug-G23-a-request-kills-every-holder.md) | A holder that crashes in a request is replaced after about a second, and not at once |
| [G680](bug-G680-two-that-come-back-depose-a-holder.md) | A holder that cannot be reached may be replaced up to 12 s later |
| [E1505](bug-E1505-every-process-logs-in-every-three-seconds.md) | A process leaves a silent monitor of Ceph's after up to 3.6 s |

## Not measured
A whole rack's silence, `long-journal` and `worst-day` at full size, one rank's highest rates, anything on separate machines, the pipeline after `52e42752`, and the mends after `f2c5ea3f`.

## The script
```python
"""Usage, as root: python3 small.py RANKFS [COUNT]"""
import os, subprocess, sys, tempfile, time

binary, count = os.path.abspath(sys.argv[1]), int((sys.argv[2:] or [5000])[0])

def timed(label, step, times=count):
    began = time.monotonic()
    for n in range(times):
        step(n)
    print(f"{label} {time.monotonic() - began:.2f}", end="; ", flush=True)

def put(name, mode):
    with open(name, mode) as file:
        file.write(b"x" * 100)

def read(n):
    with open(f"traced/f{n}", "rb") as file:
        assert file.read() == b"x" * 100

def writes(mount, times):
    with open(f"{mount}/{mount}-large", "wb", buffering=0) as file:
        timed(f"{mount} writes", lambda n: file.write(b"x" * 4096), times)

def mount(name, *prefix):
    os.mkdir(name)
    process = subprocess.Popen([*prefix, binary, "mount", "--foreground", name], stdout=subprocess.DEVNULL)
    while not os.path.ismount(name):
        assert process.poll() is None
        time.sleep(0.05)

os.chdir(tempfile.mkdtemp())
subprocess.run([binary, "up"], check=True, stdout=subprocess.DEVNULL)
try:
    mount("traced")
    timed("make", lambda n: put(f"traced/f{n}", "wb"))
    timed("read", read)
    timed("chmod", lambda n: os.chmod(f"traced/f{n}", 0o600))
    timed("truncate", lambda n: os.truncate(f"traced/f{n}", 50))
    timed("rename", lambda n: os.rename(f"traced/f{n}", f"traced/g{n}"))
    timed("remove", lambda n: os.unlink(f"traced/g{n}"))
    timed("append", lambda n: put("traced/log", "ab"))
    writes("traced", 10 * count)
    subprocess.run(["umount", "traced"], check=True)
    mount("untraced", "setpriv", "--bounding-set", "-sys_ptrace")
    writes("untraced", count)
finally:
    subprocess.run(["umount", "--quiet", "--lazy", "traced", "untraced"])
    subprocess.run([binary, "down"], stdout=subprocess.DEVNULL)
```
