# E1337. One `timeout` or hang-up makes a purge leave a batch unlisted

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Under `timeout`, or when its terminal closed, a purge quit at once in about half of the tries, and its batch went on.

**Cause.** Both send two signals, and a second one meant to stop at any price. By reading, a mount would likewise have quit without saving, and a server without its handover.

**Mend.** Signals within a second are one request, in every command.

**Test.** `two_signals_at_once_are_one_request_to_stop`.

**Cost.** A second Ctrl-C within a second does not force an exit.
