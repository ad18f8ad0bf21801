# N30: a repeated parameter made valid values of other parameters fail

Found by a model, as a tester. It is a regression of the [W20 fix](W20-protocol-values.md).

- **Symptom.** Beside a repeated parameter, `start_time < $2` failed with `22007` for `now` or `today`, and `date_part($2, t)` with `0A000`. After a Describe, both failed without a repeated parameter.
- **Cause.** Inference types every parameter. Only literals knew `now` and `today`, and `date_part` needed its field to be described.
- **Fix.** Bind reads a date or timestamp as a literal of the parameter's type, at the transaction's start time. `date_part` is described without its field. If inference fails with an error of class `0A` or `22`, the values stay literals, as for class `42`.
- **Test.** `SessionSemanticsTest.untypedParameterIsAcceptedWithAndWithoutInference`. It was not run without the fix; the tester's script failed there.
- **Cost.** A few more allocations for each date or timestamp parameter in text format; not measured.
