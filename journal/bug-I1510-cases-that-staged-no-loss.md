# I1510. Cases of lost writes passed without losing any

State: mended

**How it showed.** 13 cases of A2, A3, A115 and A160 evicted a writer, whose bytes then simply landed. Those of H11, B46 and B79 passed if they could not be staged.

**Found by.** A review of the tests, by a model.

**Cause.** An eviction had since stopped losing buffered writes, unless it takes their lock.

**Mend.** The writers now hold a lock, and are paused while they are evicted, so that they cannot commit first. Each case asserts that the bytes are missing on the other node, or that the pool was full. The other four now break if they cannot be staged.

**Test.** Those cases.

**Cost.** None for the product.
