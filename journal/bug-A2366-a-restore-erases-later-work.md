# A2366. A restore erases later work

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** From a script, `rankfs restore` erased every change and snapshot since the backup, with no `--yes`.

**Cause.** It asked only on a terminal.

**Mend.** It keeps what it replaces, and can be undone: [journal 473](473-a-restore-that-can-be-undone.md).

**Test.** The cases of A2366.
