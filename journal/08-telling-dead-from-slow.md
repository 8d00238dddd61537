# Telling a dead server from a slow observer

**Problem.** A takeover should start about a second after a holder falls silent. CephFS waits 15 s, and
when we gave it 3 s it replaced a healthy successor in one run of three. At one second, most silences are
the observer's own: a paused or restarted monitor, a storm of handshakes, a partition that heals unevenly.
A wrong verdict cannot hurt data, since the store fences, but it costs every client of the rank a stall.

## How silence is measured
Each option was put into the monitor and run against its 43 scripted scenarios
(`cargo test -p rankfs-monitor`). A failure in this table is a healthy holder deposed.

| Rule | Fails | Where |
|---|---|---|
| Time since the last beacon, by a majority | 3 | whole machine paused; monitors restarted; partition heals unevenly |
| The same, with 3 s of grace after hearing nobody for 1 s | 1 | a pause just too short to earn the grace |
| A clock that runs only while beacons from anyone arrive | 2 | monitors restarted; partition heals unevenly |
| **That clock, and the grace** | 0 | |
| The same, but one monitor's word is enough | 2 | one-way partition from one monitor; suspicions at different times |
| The same, but a closed connection counts at once, not after 25 ms | 2 | connections reset and made again |

The listening clock replaces a list of special cases (was I paused? am I new? is my socket thread behind?).
Its blind spot is a cluster with one server, where there is no standby to promote anyway.

A closed connection is taken for a death, so a server must never close one lightly. When a monitor goes
quiet, the server dials a second connection and drops the first only once the second is answered. Otherwise
pausing all monitors for a few seconds would make every server look as if it had exited.

## Who decides
The starting design has a leader with a lease. A lease in the store would cost a write every few hundred
milliseconds, and would end whenever the store stalls. No leader at all would be safe, as the swap
serialises decisions, but monitors with different views would undo each other's choice of followers.

So the lease is a majority of fresh votes. Each message echoes the receiver's own timestamp, which dates the
vote without comparing clocks. Without that, five scenarios fail; in one, two suspicions that never
overlapped add up to a majority. Monitors also gossip the beacons themselves, and every decision, down to
who follows whom, is in the stored record. So the leader needs no link to any server, any monitor delivers
orders and answers status, and a new leader has nothing to catch up on.

On the tests' clock, at 1 ms a message, from the fault until the successor knows:

| Fault | Time |
|---|---|
| Holder killed, alone or with any one monitor, the leader included | 29 ms |
| Holder silent, at six points in the beacon cycle | 986 to 1,151 ms |
| Holder killed, leader paused or cut off | 533 ms |
| Holder killed, leader cut off from the store | 1,035 ms |

On real processes (local store, no clients, a busy machine with a load of about 80 on 32 cores), from the
signal until the leader's decision, three runs each: `kill -9` 27 to 28 ms; with the leader killed too 29 to
34 ms; `SIGSTOP` 1,096 to 1,165 ms; `SIGTERM`, which hands over, 7, 10 and 105 ms. Stopping all monitors, and
then every process, for 6 s moved no rank.

## A verdict that lands half a minute late
Chaos seed 2020 paused a holder for 3.5 s, and the store 0.2 s after it for 30 s. The leader rightly found the holder silent and sent its swap, which landed
when the store came back, 27 s after the holder had. A swap cannot be recalled, and giving the rank back would be a second takeover. So the leader
now deposes only straight after the store has answered a read. That costs each takeover one round trip. A stall that begins between that answer and the swap still has the old effect.

Administrators' requests wait with the deposal, since their swap would carry it. One test fails if they do not, and another if they are then answered without being carried out.

**That last gap stays.** Of 400 moments at which a stall began, a millisecond apart on the tests' clock, the deposal landed late in 333 without the read, and in one with it.
These ways to close it were thought through, and none was built:

| Way | Why not |
|---|---|
| After a slow swap, give the rank back at the old epoch | **Unsafe.** The other monitors' reads come back from the same stall, so they pass the deposal on before the leader can write again. By then the successor may have sealed the journal and served. The next takeover would give its epoch to a second server, and the fence cannot tell two holders of one epoch apart |
| Give it back at a new epoch | That is a second takeover |
| Write an accusation, and confirm it if that was quick | The confirmation has the same gap |
| Let the swap only reserve an epoch, and tell the successor if that was quick | Then the seal has the gap, and fences the holder just as late |
| Race the swap with one that deposes nobody | Safe, but it queues behind the first |
| Have the store refuse a swap after a deadline | The only one that goes to the root. But our guard has no time in it, RADOS would need an expiring lock, and a write that stalls after that check would still land late |

Some write is the point of no return, and it can be held up after its sender's last look. The price is one needless takeover, of a holder that did fall silent, and no wrong answer.

## A holder without the store
The obvious sign is a journal that makes no progress. But one silent OSD machine stalled writes for 28 s, and
only to the objects on it, so some holders would look cut off while no successor could do better. Instead
every server probes one and the same object. A holder goes if it has had no answer for 4 s, and only to a
standby that has been answered without a break for 3 s.

**A wrong guess:** that this was enough. The scenario with a 30 s stall deposed both holders, because the
leader read their reports before the standbys' reports of the same moment. Real servers report trouble in
stages, but a monitor that works through a backlog can see the same order. Now the report must stand for a
second of listening, at a majority.

**Not covered:** a holder that reaches the probe's object but not its journal's. It keeps its rank, status
shows its trouble, and an administrator can fail it.

## Damage
A rank whose holder finds damage gets one more holder, in case the fault was in the first one's memory. If
that finds damage too, the rank has no holder until an administrator fails it, and status says why.
