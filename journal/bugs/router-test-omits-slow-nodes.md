# RouterTest failed on overloaded cores

`onlyLastingExcessOutweighsTheHomeReplica` failed once in four runs, with no excess penalty between its first and last node. A model found the cause by reading.

- **Cause.** The test was wrong. It simulated loads for the nodes that were *healthy* just after the start. A node whose TLS handshake takes over 70 ms is silent, so it was left out and
  reported no CPU use. That lowered the mean: with two of six nodes left out, the first and the last both reach the greatest penalty, and their ratio is 1.19 where over 1.5 is expected.
- **Fix.** The test takes all nodes by ID. Its assertions, loads and durations are unchanged.
- **Wrong guess:** a late reply to a probe overwrites the simulated load. The 60 reports of the set-up would undo that.
