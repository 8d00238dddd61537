# B1331. Overwriting bytes that are not yet committed gets EDQUOT

State: mended

**Found by.** A tester, which was a model, on real processes: `site/overwrite-of-fresh-bytes-gets-edquot.py`.

**How it showed.** A job could not fill in its output's header once another had filled the quota.

**Cause.** The write was compared with the committed size.

**Mend.** Bytes that the client has accepted count too.

**Test.** `bytes_that_are_not_yet_committed_can_be_overwritten_in_a_full_quota`.

**Cost.** None: it adds no request, wait or stored byte.
