# G1755. A client that ends between its hello and its welcome stops a rank's purges

State: mended

**Found by** a tester (a model), on real processes.

**How it showed.** Behind a slow store, `rankfs fs ls` was interrupted, or a mount was unmounted. That rank then freed no deleted file in 100 s, and by the code in ten minutes.

**Cause.** The rank had opened the session. The client said goodbye, and that it was a command, only if it had been welcomed.

**Mend.** It says goodbye wherever it has said hello, and that it is a command right after the hello.

**Cost.** A client that has only dialed a dead holder now waits for its goodbye's short patience as it closes.

**Test.** `a_client_that_closes_between_its_hello_and_its_welcome_leaves_no_session`.
