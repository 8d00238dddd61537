# C151. A rename between two links of one file can give EACCES

State: mended

**How it showed.** Seeds 4204 and 4205 of the differential test, with no fault needed. A disk answers such a rename with success, or EEXIST, before it looks at the right to write.

**Cause.** The mend of [C1](bug-C1-two-renames-both-succeed.md) looks at both names again, to tell two links from one name that has moved. It did so without the caller's supplementary groups, and took a refusal to mean that the file had moved. The kernel was then given a stand-in, and judged the rename as one of two files.

**Mend.** Those looks are repeated with the groups if they are refused, like any other (`mount/src/ops/names.rs`).

**Test.** The case `rename_between_links_is_refused_to_a_member`.

**Cost.** Not measured. The groups are read only after a refusal.
