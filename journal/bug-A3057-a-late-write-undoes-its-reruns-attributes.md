# A3057. A killed job's write undoes its rerun's mode and time

State: mended from level 3 on

**Found by.** A tester (a model).

**How it showed.** A rerun wrote the file anew and set its mode and times, as `cp -p` does. When the killed job's commit came, none of its bytes landed, but the file got its mtime and lost its set-id bit.

**Cause.** Only a late write's bytes went beneath later changes. Its other effects went on top.

**Mend.** A late write of which nothing is left changes nothing. One that shows in part keeps the mtime, if another client has written or truncated the file since. It still clears set-id bits, since whoever set those had not seen its bytes (`Landing` in `namespace/src/changes/write.rs`).

**Test.** The two cases of this number in `cases/contents/own_writers.py` fail on 0.3.0.

**Cost.** Bytes that land beneath another's move only the ctime. A time that was set with no write or truncation is still replaced, as it is by a `close` that comes later.
