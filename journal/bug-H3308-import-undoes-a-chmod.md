# H3308. An import undoes a `chmod` that is made while it copies

State: mended, but for a change in the instant before an update of attributes

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** A file was closed with `chmod 600` while its new contents were being copied, and ended as 644.

**Cause.** The rank compared only the version of the contents.

**Mend.** The import sends a digest of the mode, owner, lists, mtime and attributes as it judged them, and the rank compares it ([700](700-commands-take-only-what-was-meant.md)). **A rest:** an update of attributes alone is a plain `SetAttr`. The import now looks again just before that, so the gap is one round trip, and no longer a comparison of contents. To close it, `SetAttr` and `SetXattr` would need a condition.

**Test.** `an_import_undoes_no_chmod_that_is_made_while_it_copies` and `an_import_undoes_no_attribute_that_is_set_while_it_copies`. Each fails on `425f5d2b`.
