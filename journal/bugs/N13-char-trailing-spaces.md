# N13: `nullif` and `>= ALL` compared the trailing spaces beside a `char(n)`

Found by a model, as a tester, in unreleased code. Only plain comparisons and `= ANY` trimmed a `varchar` or an untyped literal.
`nullif` now trims too, and an untyped array beside a `char(n)` is an array of `varchar`, at no cost.
The queries are in time-and-char.sql (`SqlFeatureDifferentialTest`). Only the tester's script was seen to fail before the fix.
