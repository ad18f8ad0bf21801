# W4: volatile expressions ran more than once

Found by a model, as a tester.

Binding and inlining copied the expression. It now runs once per row ([design](../rewrite-safety.md)).
Test: `RewriteDifferentialTest`. The cost was not measured.
