# N310: a compressed rerun without a lowercase suffix doubled its rows

**Found by** a model, as a tester of [K8](K8-rerun-doubles-rows.md). A file that was loaded alone before `finalize-upgrade` was loaded again,
with exit status 0, as `SINGLE.CSV.GZ`. A compressed `single.dat` took the same path in the code.

**Cause.** A load detects compression by content, but `PossibleDuplicates` inferred it from five lowercase suffixes.

**Fix.** Suffixes match in any case. The new file's entry, which covers its decompressed bytes, is also compared with the digest of the old load.
That comparison has only 32 bits, so it applies only if the row count and times fit too.

**Rejected.** Refusing every other extension would refuse `cdr.0002` after an old load of `cdr.0001` with as many rows.

**Test.** `CompatibilityTest.partialRerunOfLoadAtFeatureLevel4IsRefused` failed without the fix, at the first of the two names.

**Remaining.** If the *old* file was compressed and had no such suffix, nothing in its record shows that. A renamed, decompressed copy
is then loaded. `UnrecognizedRerunTest` has the expected failure.
