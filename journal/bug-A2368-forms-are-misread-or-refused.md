# A2368. Typed forms are misread or refused

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** `web = "http://127.0.0.1:7080"` gave no page and `healthy`. Sixteen forms with one meaning were refused, such as `30D`, `1.5d`, `unlimited` and `cache_bytes = "4GiB"`.

**Cause.** Only an address's port was checked, and each parser took just the form in its help.

**Mend.** A host must be a name or an address. All sixteen forms are taken.

**Test.** `forms_with_one_meaning_are_taken`, and the tests in `commands/values.rs` and `net/src/config.rs`.
