# A load generator that checks every answer and still costs little

**Problem.** 12,000 clients must each have real sessions, and every answer must be checked, on the machine that also runs
the servers. Recording a history and checking it afterwards, as `rankfs chaos` does, costs memory for every call.

**Checking.** Options, compared on paper:
1. Each client checks only its own files. That is free, but cannot see a stale cache, which is the likeliest bug.
2. A shared model of the namespace. It needs a lock around every call, and cannot span processes.
3. **Make the expected answer computable.** A file's mode is a hash of its first path, so anyone can check any file. Jobs
   come in teams of four in one process, with separate sessions, and count their changes as sent and as answered. Reading
   those counters before and after a look-up gives exactly the answers that linearizability allows. In `imports`, the
   order of the upgrade does the same across processes: who has seen a new module may not see an older one unreplaced.

Choice: 3. It keeps a few counters per client. It does not check inode numbers or times, and a mode has only seven
free bits, so one wrong file in 128 would pass one look; `rankfs chaos` is the thorough check.

**Cost.** One thread per process runs all its library clients, with one tally between them: a histogram per client would
be hundreds of megabytes at 12,000. Against tmpfs, 16 clients ran the pipeline at 4.1 million calls a second on 14 cores,
which is 3.5 µs a call including the kernel's work. Against rankfs, nearly all of the generator's time is the client library's.

**Cache hits.** The library counts a hit for each step of a path, which would multiply the figure by the depth of the
tree. The generator counts a call as a hit if it was finished the first time that it was polled.

**A wrong guess.** The fixed rate first gave one turn to each call that was not a hit. Asked for 5,000 requests a second,
the ranks got 9,749: a call into a directory that the client has not seen takes a request for each unknown step. A call
now uses up as many turns as it sent requests.

**Several machines.** There is no agent and no control connection. Each machine runs the same command for its share of
the teams, and the parts wait for each other by making directories in the file system under test. A result carries its
histograms, so merged percentiles are exact rather than averaged.
