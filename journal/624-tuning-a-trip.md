# 624. Tuning a trip, and what no tuning reaches

**Problem.** The pipeline took 1.8 to 2.2 times a disk's time against a goal of 1.5 ([501](501-where-the-pipelines-time-goes-now.md)). Then [hiding a directory's group](564-hiding-a-directorys-group.md) became an option, because it gives [a wrong answer](bug-C2681-a-hidden-group-shows.md). So by default each step through another's directory is two trips again. [625](625-the-last-code-against-the-earlier-ones.md) has the outcome.

**Result.** Three cliffs are gone, and the plain pipeline gained next to nothing. Its profile is flat, and half of its trips are the kernel's second question.

## Where a warm start's time goes
Three starts of Snakemake at once, through one mount, with the group hidden: 173,000 trips, at 14.6 µs of the mount's time each. The shares are of its samples. This was a Xeon at a load of 55, with no link-time optimisation, and with [counters](624-counters-and-switches.patch).

| | Trips | Per cent of the mount |
|---|---|---|
| Writing the answer, with the switch to the caller and back | All | 21 |
| Reading the request | All | 5 |
| Finding callers' cores, and passing requests there | 4% are passed | 6 |
| The notice that stops the kernel from keeping a list | 74% | 9 |
| The rest of the fast path, with 2.4 for looks at callers and 1.2 for `capget` | 86% | 16 |
| Look-ups | 4.4% | 7 |
| Opening, flushing and releasing files | 3.7% | 10 |
| Opening, examining, listing and releasing directories | 4.9% | 11 |
| Sleepers, the supervisor, the runtime and spinning | | 12 |

No function of ours has over 2%. A notice costs 1.7 µs, and a look at a caller's system call about 3.7.

## What was kept
Counts, since the machine's load of 50 to 190 made its times useless.

| Change | Work | Before | After |
|---|---|---|---|
| A directory's access list is repeated from its stored answer | A start from a tree that only lists open | 26,351 of 81,651 trips took the ordinary way for the list | None do |
| A stored answer includes this node's own time of access | The first `ls -lR` of a tree | Each directory left the fast path from its listing until its rank had stored the read. 23,526 checks went the ordinary way | 1,345 do |
| A check of a changing directory is told by the caller's system call, if that returns no attributes | Any change in a busy directory | A read of the stack, about 28 µs under the profiler | A read of the call, about 7. A `stat` pays both |
| A notice is one `write`, and reads the clock once | Every second trip | Two pinned pages and a vector | One page. By the profile that is about 1% |

## What was tried on a quiet machine
Eight warm starts through one mount, on 16 cores of an AMD EPYC with Linux 6.18, with the local store. Release builds with the counters. **Each variant ran once, with two rounds,** since the builds used up the time that I had. Two variants ran at once.

| | Seconds | Mount's CPU s | Jobs' own code, kernel | Thousand trips |
|---|---|---|---|---|
| Disk | 1.32, 1.22 | | 8.0, 1.1 | |
| Default, as the first run on that machine | 3.69, 4.46 | 13.8 | 11.5, 5.2 | 770 |
| Fat link-time optimisation | 3.48, 3.43 | 12.1 | 9.9, 4.8 | 770 |
| The mount's code in huge pages | 3.44, 3.43 | 12.2 | 9.8, 4.6 | 770 |
| And its heap | 3.33, 3.43 | 12.1 | 10.1, 4.6 | 770 |
| Pollers are never barred | 3.38, 3.53 | 12.2 | 9.9, 4.8 | 770 |
| An idle poller reads every 80 µs, not 20 | 3.48, 3.28 | 11.8 | 9.7, 4.7 | 770 |
| No request is passed to its caller's core | 4.88, 4.83 | 15.4 | 11.9, 8.8 | 770 |
| **Built with a profile** | 3.38, 3.03 | 10.9 | 9.6, 4.5 | 770 |
| **With the group hidden** | 2.78, 2.63 | 8.4 | 8.9, 3.2 | 461 |

Five variants agree on 3.4 s and 12.1, so I take that for the default's figure, and none of them gains. A trip costs the mount 16 µs there and its caller 4.7. With eight callers on the kernel's one queue, 27% of requests are read on the wrong core and passed on.
I also ran it with no notice and with no look at callers, to size those, and lost both lines to a limit on the output.

**A profile-guided build saves the mount about 10% against link-time optimisation, and is not kept.** The profile is 27 MB, and fits only one compiler and one set of build settings. Making it needs root, FUSE, a matching `llvm-profdata` and a second build, which together took 13 minutes. And the program ends by `_exit`, so it needs a thread to write its counters.
My script failed to read the results of `kestrel`, so **whether it still pays there is not known.** Without link-time optimisation it had served 13 to 33% more.

## Cold starts
One start on a new mount took 3.43 s there, and 3.08 built with a profile. It makes 1,395 requests, or 1,914 from a tree of hard links. Pollers that spin eight times as long gave 3.38 s, for 47% more processor time. Never barring them gave 3.43. So the time is in the requests that follow each other, and only fetching ahead would cut it, which is a new mechanism.

## The roofline
A server that does nothing takes 4.4 µs a trip on the Xeon, caller and server together ([500](500-pollers-in-an-idle-cgroup.md)). A start makes 96,000 trips, and takes 1.25 s on the disk.

| | µs a trip | A start, times the disk's |
|---|---|---|
| Today, on the EPYC | 21, and the job's own code takes 24% longer | 2.7 |
| The floor, with a notice before each list | 5.1 | 1.4 |
| The goal | 10, with no slowing of the job | 1.8 |

So the goal needs half of today's cost. All of our own code is about half, and it would have to vanish.

## Ways round the second trip that do not work
| Idea | Why not |
|---|---|
| Answer a check's request for the list with EAGAIN. The kernel then goes by the mode and keeps nothing, so no notice is needed | A program's own `getxattr` sends the same request, and must get ENODATA. Telling them apart costs twice as much as the notice. The trip stays |
| Send the notice after the answer, when the poller is idle | A mount that is paused in between lets the kernel show an old list |
| Leave the look at the caller out for directories that have long been unchanged | A rename there would use a lent name, and use up the kernel's one repeat |

## Layouts that cost more
Three starts on the Xeon, before the changes, with the group hidden above the project.

| The project's directories | Thousand trips | Looks at callers | Reads of groups |
|---|---|---|---|
| Root's, mode 755 | 173 | 14,700 | |
| The user's own | 166 | 97,300 | |
| Opened by a list | 245 | 97,300 | |
| Mode 2770, of a group of the user's | 246 | 97,300 | 6,600 |
| Root's, as hard links | 175 | 14,700 | |

A caller who might be able to rename something in a directory is looked at in each check of it.
