# V26: a broker keeps an old node's wrong result after the upgrade

Found by a model, as a tester.

- **Symptom.** A result that a storage node of `b457c9a` computed wrongly was served from the broker's cache after `finalize-upgrade`.
- **Cause.** Keys had the broker's own semantics version, but the nodes compute the result.
- **Fix.** Every key of both tiers includes the feature level. A key is made before its scan, so a key of the new level has only results of new nodes.
- **Not chosen:** clearing the caches, which misses running statements and the shared tier.
- **Test:** `ResultCacheTest`, which needs the new method and so was not run without the fix. The finder's script shows the defect before it.
- **Cost:** the result caches are cold once, at `finalize-upgrade`.
