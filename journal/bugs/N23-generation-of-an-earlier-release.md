# N23: a forced restore reused the generation of one by f259730

**Found by** a model while testing D27's fix. After a forced restore on f259730 and an upgrade, the same restore with the
storage nodes stopped repeated load versions and file IDs, and overwrote the first history's files.

**Cause.** The old release began a generation but no incarnation, and `CatalogRestore.planStateForLateNodes` looked only at incarnations.

**Fix.** It also begins a new generation if the newest announced marker precedes the incarnation but reaches its positions. That
alone misses first nodes without markers. So a generation now takes its IDs from the upper half of its range, which no earlier release
used, and never collects files of the lower half.

**At first remaining.** If none of the first nodes to arrive has markers of the abandoned history, nothing shows its load versions, and they
repeat. Its files are safe.

**Test.** `RestoreHistoryTest.skipsGenerationThatBeganWithoutAnIncarnation` failed without the fix, with and without markers.
The tester's script passes.

**Cost.** After a forced restore, the IDs of files, tables and removals start 5 × 10¹¹ higher.

**Attempt for the remainder.** Starting load versions in the upper half of a generation, like IDs, ended the repetition in the simulation.
It was undone: the released docs promise a multiple of 10¹², and three tests of that failed. Skipping a generation whenever the first nodes
have no markers was not tried, since the version after an ordinary first restore would then depend on their start order.

**Fix of the remainder.** Old markers hide the abandoned history as well as deleted ones, so the restore no longer relies on them. A state without member sets was written
before incarnations, and a forced restore of it always begins at 10¹³, beyond nine forced restores of that release. A first restore whose first nodes
have no markers does too. The version stays a multiple of 10¹², and the state lists 10,000 skipped node IDs. Ten or more forced restores by f259730 in a row are not covered.
`skipsLoadVersionsOfGenerationWithoutIncarnationOrMarkers` and the four cases of `skipsGenerationsOfTheReleaseThatWroteTheBackup` failed without it.

**Independent check,** by a model, with processes. One backup of f259730 was restored by force on that release, and then twice on this one, each time with the
storage nodes stopped. The next loads had the versions 10¹² + 1, 10¹³ + 1 and 1.1 × 10¹³ + 1, and the expected rows, also after a restart. With the old markers deleted, the last two were 10¹² higher.
