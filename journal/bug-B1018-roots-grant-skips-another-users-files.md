# B1018. Root's grant does not renew the files of its child of another user

State: mended

**How it showed.** Under the lock, the worker's `sendfile` found the file's old end.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`.

**Cause.** A grant renewed only what root or its own user had opened.

**Mend.** Root's also renews what any user of its job's processes has opened, or anybody if those are unknown.

**Test.** `roots_grant_renews_the_files_of_its_child_of_another_user`, which fails on `938540b6`.

**Cost.** A look at the job for each of root's grants, while another user has files open. Not measured.
