# The baseline

The tag `baseline` is commit `a428e2f`. It is the first with a mount, file contents, the C interface, the benchmark beside CephFS, and
the last fix that real jobs needed (`statfs`, for Snakemake). All speed work came after it, and is measured against it.

It is not a commit to run: `rankfs chaos` and the simulator found bugs afterwards, and its wire and stored formats differ from
today's.
