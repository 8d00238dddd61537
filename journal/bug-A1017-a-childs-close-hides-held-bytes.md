# A1017. On a full store, any child of a lock's holder makes its unlock skip the held bytes

State: mended

**How it showed.** The holder wrote a table, ran `true` and unlocked at once. Its bytes later covered the next holder's synced ones.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`.

**Cause.** The child's flush gave up on its parent's bytes, and the mount still forgot who had written the file.

**Mend.** That of [A1010](bug-A1010-a-killed-holders-lock-passes-without-its-bytes.md): writers are remembered while their bytes are held.

**Test.** `a_childs_close_does_not_make_an_unlock_skip_held_bytes`, which fails on `938540b6`.

**Cost.** None.
