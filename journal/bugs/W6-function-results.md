# W6: functions differed silently from PostgreSQL

Found by a model, as a tester.

Date and time formats, [regular expressions](../regular-expressions.md), [numeric scale](../numeric-scale.md) and variances had
their own rules. All 13 reported queries now give the expected rows. Tests: `FunctionSweepDifferentialTest`, `DateTimeDifferentialTest`
and `RegexDifferentialTest`. The changelog has the upgrade steps.
