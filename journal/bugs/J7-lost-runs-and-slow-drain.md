# J7: lost runs failed a load, and a dead draining node stayed listed

**Found by** the [fault tests](../fault-testing.md). A load failed with the node that held its runs. A draining node
that was killed with the leader stayed listed for 100 s. One replacement was open after 60 s.

**Cause.** Runs had no second source. A drained node waited for all older writes: with one idle COPY open, a node that
was killed with the leader was still listed after 70 s. Whether that caused the original delay is not known.

**Fix.** [Lost runs are sorted again](../load-failover.md). A dead drained node [waits for no
write](B8-failed-index-and-blocked-drain.md).

**Test.** `LoadFailoverTest` passes. The dead draining node was checked only with a script.

**Cost.** The broker's copy of the input.

**Remaining.** The slow replacement was not reproduced. A load still fails if the lost input exceeds that copy.
