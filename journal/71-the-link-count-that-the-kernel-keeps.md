# The link count that the kernel keeps

**Chaos seed 2544: a mount's `link` of a descriptor got ENOENT, though the file had a name.** It was one run of 36, and no fault had a part in it. The refusal came 0.4 ms after the same mount had
removed another of the file's names, so it was the kernel's. Linux takes one from its own count at each unlink, and at zero it refuses to link.

[25](25-what-chaos-found.md) and [46](46-known-bugs-at-the-client.md) mended an unlink that was counted twice. This one was counted once, against an old number. We relied on the unlink's own look-up to
give the kernel a spare link. But as with sizes ([67](67-the-size-that-the-kernel-keeps.md)), the kernel drops a look-up's attributes if another answer has overtaken it:

1. The unlink's look-up waits, because another client is just making that name.
2. A `stat` by the file's other name says 1, rightly. The kernel keeps that.
3. The look-up is answered, and dropped. The unlink takes the count to 0.

The record does not hold that `stat`, so this was staged: `mount/links.rs` fails at once without the fix. It also shows an easier way, in which a local writer makes the kernel drop the look-up.

| Option | |
|---|---|
| Have the kernel drop every `stat`'s answer, so that it never keeps a true count | It would drop modes and sizes too, and other threads' answers with them. A program that had just been made executable could be refused |
| Have the seeker renew the count during the unlink | Its look-up needs the root's lock, which an unlink there holds |
| Have the rank refuse the unlink unless it is of the last name | Exact, but it only detects the case. It needs a new request, and then still the remedy below |
| Answer ESTALE, and trust the second look-up | That can be dropped just the same |
| **Answer ESTALE, and give the second look-up a stand-in** | The kernel counts the unlink against a node id that nothing else uses. No answer needs to be kept |

None but the last was built. It costs a second walk of the path, so it is used only when the look-up is in doubt: *another* thread has been shown one link, has unlinked the file, or has written to
it after one of those, no earlier than a second before the look-up came. The replies to `create`, `link` and `setattr` now carry the spare link too, since nobody is shown them.

## What it costs
Nothing that shows. Operations a second through four mounts on RADOS, three runs each in turn on 32 cores; the host was busy during the last pair:

| | Before, `42b294f` | After, `a961803` |
|---|---|---|
| The pipeline, 32 clients | 17,400; 16,700; 13,300 | 18,500; 17,600; 14,300 |
| mdtest, private directories | 14,600; 15,900; 15,000 | 16,400; 15,200; 15,100 |

## What is left
- **The second is a guess about scheduling.** No request shows when the kernel takes an answer in. With no limit, nearly every file that one program reads and another removes would be walked twice.
  A wrong refusal now needs a thread that stalls in the kernel for over a second and then runs during the look-up, as well as the other client's link.
- A truncating `open`, a short read or our own notice can make the kernel drop a look-up too. Each is one event and not a stream, and they are not tracked.
- There is no second walk for a caller that the mount's `/proc` cannot see, for the kernel's own threads (an NFS server's would pass ESTALE on; that was not tried), or for one that was told ESTALE in the last second, since the kernel gives each call only one.
- Nor is there a stand-in once a second walk has met an error, in that removal or the thread's next. Where the kernel audits system calls that may be every time, since it asks for an
  attribute that is seldom there. That was not tried either.

The last two have since been staged in part, and mended: [C92](bug-C92-links-are-refused-with-no-second-walk.md). In each the harm is the old one: ENOENT from `link`, until the file is next looked up. Nothing is lost.

**A wrong guess.** My first stress test had three threads `stat` the file throughout, and showed no failure even without the fix: each `stat` mends the count. It did show that 6,000 contended removals
and replacements gave no error.

**The first version let users see ESTALE.** It took any error for the end of the call. But when a cached name is reported gone the kernel asks once more, and may find it back. That removal was
then refused a second time: 2 of 24,172 unlinks of a name that another mount made and removed in a loop, and 202 of 6,781 with `default_permissions`. Now none of 31,602 is.
Chaos met it independently, in 5 of that version's 28 runs (seeds 2607, 2623, 2624, 2627 and 2646), so it was far commoner than the bug that it mended. In each of the five
calls that were traced, the name went and came back meanwhile. At `fa02b81`, 38 runs were clean.
