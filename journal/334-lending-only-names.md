# 334. Lending only names

**Problem.** With [directories' attributes lent](220-lending-directories-to-the-kernel.md), the kernel could answer a call that began at a descriptor which the mount had missed. After a pause of the whole machine that answer could be old ([C500](bug-C500-a-walk-begins-with-no-request.md)).
It took a contrived program and a window of milliseconds. But a pause may cost time and never a right answer, and `44879182` had no such hole.

| Option | Outcome |
|---|---|
| Know every start | Impossible. Mounting on a descriptor and leaving by `..` makes no request, and a search of `/proc` is not atomic |
| Lend nothing above any start that there has ever been | Exact. But Python lists each package that it imports, so next to nothing is left |
| Lend attributes, and no names | One trip a step for anybody. But `fstat` of a missed start is still answered by the kernel alone |
| Have the ranks outwait the kernel's clock | A pause has no bound |
| Keep it as an option | It would keep the searches, the starts and the gates, for a mount that is not exact |
| **Lend only names** | Chosen |

The kernel checks a directory before it uses a name in it, and that check is now always a request. So one rule is left, and it needs no clock and no knowledge of where walks begin.
The starts, their searches, the following of a walk step by step, and the gates with their terms are deleted, which is about 700 lines. `5a48fb40` has them all.

**A wrong decision.** We first left lending on and listed C500 as a limit, since it saved most trips.

## Tests
`the_kernel_answers_nothing_for_a_stopped_mount` stands in for the pause: what the kernel answers while the mount is stopped, it would also answer by a lagging clock.
The two cases of starts that end, and the breach `OpenGates`, went with what they tested. The other cases of loans now wait until every name on their path is lent.

## What it costs
A stranger's `stat` of a file five levels down takes 14 trips. It took 4 with attributes lent, and takes 19 with no loans.

**A review by random calls.** A non-author spent about 15 minutes. Over 10,000 calls on directories through two mounts, as root and as a stranger, gave a disk's answers: renames, exchanges, `rmdir`, `chmod`, `chdir`, `access` and `O_PATH`, with paths lent in between.
With two of four seeds a path four levels deep was at some point never wholly lent again, which costs trips and is untraced. The changed cases are as strict. io_uring was not tried.

## Review
Another non-author made one short check, of three runs of 70 s, on a build that also had [`trial-followers-keep-up`](300-the-pipeline-with-only-names-lent.md#attempts). Two nodes tried 2,679 random calls that make, rename, remove or `chmod` busy directories, some through io_uring, while one mount was stopped again and again for up to 1.3 s.
Each result agreed with a local disk's, as did `O_PATH`, `access`, `chdir` and `..` after each. All ran as root, so privileged strangers were not tried.
