# N2: a restore removed a load that had replaced nothing

**Found by** a model, as a tester. After b replaced a, and d replaced b and c, undoing both in reverse order also
removed c.

**Cause.** Restoring b and c made both of them successors of a.

**Fix.** A load that is replaced together with unrelated ones stays listed as a successor. A restore that brings it
back adds no others.

**Test.** `LoadOutcomeTest.restoresInReverseOrderKeepUnrelatedLoad` failed without the fix. The case passes.

**Cost.** None.
