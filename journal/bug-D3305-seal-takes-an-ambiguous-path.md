# D3305. `seal --remove` takes a path that has two meanings

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** In a folder with only an administrator's credential it removed a tree by a path that `du` refused.

**Cause.** The check looked only for the credential `client`.

**Mend.** It uses the credential that the command would. One that root cannot load is an error, and no longer skips the check.

**Test.** `seal_refuses_a_path_with_two_meanings_in_an_administrators_folder`. It fails on `425f5d2b`.
