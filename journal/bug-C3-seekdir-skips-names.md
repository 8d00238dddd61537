# C3. `seekdir` skips names that nobody touched

State: mended

**How it showed.** A program noted its place among 20,000 names, read on, removed the names before that place, and went back. It missed as many as it had removed.

**Cause.** An offset is a page and a place in it. A page that had been dropped was fetched again, and its names numbered anew.

**Mend.** When a page is dropped, a hash of each name stays. A page that is fetched again gives each name its old place, and leaves out newer names, as POSIX allows. If the user's open directories already take 16 MiB, only one hash of the whole page stays, and going back to a page that has changed fails with ENOMEM.

**Test.** The case `seekdir_skips_names`.

**Cost.** Four bytes for each name that an open directory has been read past, up to 16 MiB for each user.
