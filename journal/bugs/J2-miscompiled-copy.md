# J2: compiled code zeroed bytes in RPC messages

**Found by** a model, in `LoadTest`; [jvm-flags.md](../jvm-flags.md#a-miscompilation) describes it. Several workarounds
went in at once, and the comment in `jvm.options` blamed compact object headers.

A model later separated them on the parent of 7fa9117: 4 of 4 runs failed with compact headers, 1 of 9 without them,
and 0 of 3 with `-Djava.lang.foreign.native.threshold.power.copy=0`. Those runs were not repeated for this entry.

**Fix.** The property stays, and the comment now says that it is the cure. The fault does not reproduce on the
current code, so there is no test of it.
