# W2: the hash join matched 5 with 4294967301

Found by a model, as a tester.

Build keys were packed at the width of the probe key. Keys of different widths no longer match on their low bits
([design](../rewrite-safety.md)). Test: `RewriteDifferentialTest`. The cost was not measured.
