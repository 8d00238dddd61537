# I581. A test expects a shadow that goes by itself

State: mended

**How it showed.** At a load of 270, `no_guessed_inode_leads_out_before_or_after_a_takeover` got `NoShadow` where it expected EACCES.

**Cause.** The test's. Rank 0 drops its own shadow of the root after about 20 s, and then says that for every name. A pause of 25 s before the attack gives it every time.

**Mend.** The test accepts that answer from rank 0 only, and only if that rank has no shadow of the root at all.
