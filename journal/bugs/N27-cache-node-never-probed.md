# N27: one late probe kept a broker from a shared cache node

Found by `SharedCacheTest`, which failed once on a busy machine after J9 had removed its retries.

- **Cause.** A probe that takes over 1 s marks the node unreachable. Only the routing of a scan probed it again, so cache lookups
  skipped a healthy node until some scan considered it. Answers were right.
- **Fix.** A cache lookup probes an unreachable node too, at the same rate.
- **Wrong guess.** That the rewritten test was at fault. The old retries had hidden this, since each one scanned.
- **Test.** `SharedCacheTest.cacheNodeIsUsedAgainAfterFailedProbe`, seen failing without the fix.
- **Cost.** At most four probes a second from a broker to an unreachable node, as for scans.
