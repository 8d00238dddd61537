# E33. A successor that has been overtaken can lower a fence

State: mended

**How it showed.** By reading the mend of [E21](bug-E21-two-harms-cost-too-much.md). Two successors find a fence unreadable. The later replaces and seals it, and the earlier then deletes that and makes it
under its own epoch. If it still gets one append in, it can keep its lease by that fence after it has been deposed. That race was not staged.

**Cause.** The deletion spared only later generations.

**Mend.** It spares every later epoch.

**Test.** `an_unreadable_fence_is_not_replaced_by_one_of_a_lower_epoch` in `crates/database/src/fences.rs`.

**Cost.** None.

**Review.** By reading only. The earlier successor now leaves the later one's fence in place, and its own seal of that fails. Nothing was found.
