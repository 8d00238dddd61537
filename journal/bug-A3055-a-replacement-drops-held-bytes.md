# A3055. Replacing a mount drops the bytes that it holds for damage

State: mended

**Found by.** A tester (a model).

**How it showed.** A job's exit was waiting for a damaged pack. `rankfs mount --replace` threw its bytes away, the exit ended with 0, and the script removed its input.

**Cause.** The drain used the commit of a client that is ending, which gives up whatever is held for a fault.

**Mend.** The drain syncs without telling anybody, and passes held bytes by. The mount is then not at rest, so the replacement is refused, as on a full store.

**Test.** `a_replacement_keeps_bytes_that_are_held_for_damage` fails on 0.3.0.

**Cost.** A mount cannot be replaced while it holds bytes. It is the old process that drains, so a mount of 0.3.0 still drops them: mend the damage before that one is replaced.
