# 519. An attack on looks, walks and turns

A tester (a model) who wrote none of them attacked four mechanisms as a user, on real processes and the local store. That took about 10 minutes of the clock, and not the 30 that were planned. **It found nothing.**

| Mechanism | Trial | Result |
|---|---|---|
| [Confirming only what was looked at](508-confirming-only-what-was-looked-at.md) | A program of the library is stopped with a removal, one of two renames, a truncation or a `chmod` on its way. Another node then looks in one of 13 ways, among them cached answers, a mapping, another name and a snapshot | No change landed that the look could have shown. With no look, 22 of 25 landed, so the staging worked |
| A rename's paths are read once | A user renames between deep paths and through a link, while another node moves the directories above and changes their modes | 2,653 steps, each with tmpfs's answer |
| The library's callers read their own replies | One or 12 threads beside a blocked `flock`, a signal every 3 ms and a killed holder | 126,000 calls, all right. The longest round of nine took 0.22 s |
| A reader's turn | Eight readers chase a log that two nodes append to, for 15 s, twice | No append took over 0.17 s |

Not tried: a killed mount, a turn behind a slow link, a fork beside the library's threads, and the kept `fdinfo` of a directory.
