# B1336. A limit holds back appends

State: mended

**Found by.** A tester, which was a model, on real processes: `site/a-limit-holds-back-appends.py`.

**How it showed.** Under a limit of 2 requests a second, 20 appends took 15 s. Writes are promised never to be held back.

**Cause.** An append costs a request, and was paced like any other.

**Mend.** It is charged to its job and not put off, like the commit of any other write.

**Cost.** A job that does nothing but append to an open file is not slowed by a limit.

**Test.** `a_limit_holds_back_no_append`.
