# F3158. A partly damaged block or pack counts as wholly lost, or wholly sound

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** In three ways.
- One bad stripe in a pack cost every later backup about 700 sound files, while `check` passed.
- A restore left a rotten pack in the pool, since its backup had lost something else.
- A repair refused a copy that was damaged only where no file reads.

**Cause.** Each command had its own idea of which bytes are needed, and judged an object as a whole.

**Mend.** A backup reads round what fails. A restore and a repair share one mender, which takes each segment and each entry from wherever it is sound. See [682](682-only-proved-losses.md).

**Test.** The cases of F3158, which fail on 0.3.0.
