# W3: aggregate pushdown merged equal but distinct values

Found by a model, as a tester.

A grouping below a join merged `'1 month'` with `'30 days'`, and ran `random()` once per group. Rewrites now ask `FunctionProperties`
first ([design](../rewrite-safety.md)), so such queries lose the pushdown. Test: `RewriteDifferentialTest`.
