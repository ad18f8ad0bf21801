# S5: one more option discarded the saved ones

**Found by** a model, as a tester. `cluster start --server-option …` removed the saved certificate options, and the
broker accepted connections without TLS.

**Cause.** `ClusterLayout` replaced the whole saved list, for `--jvm-option` too.

**Fix.** A new option replaces only the saved one with the same prefix and name. Values of a repeatable option, such as
`--drive`, accumulate. An unknown server option is refused, since it would otherwise stay and fail every start.

**Test.** `ClusterReconfigurationTest.addsOptionsToSavedOptions`. The case is `cluster_start_discards_saved_options`.
Without the fix, only the case was seen to fail. It passes now.

**Cost.** Removing an option takes an edit of `cluster.json`.
