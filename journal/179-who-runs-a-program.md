# Knowing who runs a program, with no record for each start

## The problem
`cp` over a program that ran on another node succeeded, and the job died of SIGBUS ([B251](bug-B251-a-running-program-is-overwritten.md)). Linux refuses that only for its own processes. 12,000 nodes may start one program at once, and overwrites are rare.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| A shared lock for each run | Two durable records for each start, on one file's rows |
| Keep the old contents for the job | Its blocks would have to outlive the overwrite, and the kernel would need a second inode for the new version. Or each node reads the whole program at each first start |
| Ask every session when an executable file is opened for writing | Starts are free. But each `strip` or edit of a script costs 12,000 messages, and waits for the slowest node |
| A capability | Those are dropped to save memory and when a cache is emptied, and a runner that is idle would not get it back |
| **Each client announces its programs, and ranks keep that in memory** | Chosen |

## The design
A client says `Runs` at a program's first start, to every rank that it uses, and again with each hello. The start does not wait. It withdraws the program 30 s after its last run, so a program that is started in a loop costs two messages to each rank in all.
In the case, 100 starts made no change at the rank.

Opening a file for writing, or truncating it by name, asks its rank if the file has an execute bit and is not empty. If other sessions have announced it, the rank tells each once that it is wanted, and they withdraw it as soon as it does not run.
The writer asks again for 3 s, which is as long as a lock's holder gets, and then fails with ETXTBSY. It must wait, since the kernel tells a mount of a program's end only after its parent has heard.

A session that has been silent for 45 s does not count. A confined credential is believed only with a token for the file, and any session only of 1,024 programs.

## What is left
[B252](bug-B252-a-program-is-started-while-it-is-written.md) has the gaps that this left, of which the largest was the reverse order, and their mend.

## Review
Somebody who had not written it tried it on real processes. A running program stayed guarded after 100 s of idleness, through two takeovers with the writer coming at once, and after a move to another rank.
Sixty rounds of copying, stripping and running a program on alternate nodes met no refusal and no old version. Nor did a zombie, or a reader's mapping, keep a file busy.

What did not hold was the 3 s: a node that was paused or dead, or that kept starting a script, made writers fail although nothing ran. [B370](bug-B370-a-finished-program-cannot-be-written.md) has the mend, by which those 3 s begin with the runner's answer.
The case of H12 is as strict as it was.
