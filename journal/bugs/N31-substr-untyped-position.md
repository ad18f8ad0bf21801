# N31: `substr` read an untyped position as a pattern

Found by a model, as a lead.

- **Symptom.** `substr('a2cd', '2')` returned `2`, where PostgreSQL 15 returns `2cd`. An untyped parameter acts as that literal.
- **Cause.** `substr` was an alias of `substring`, whose pattern overload takes an untyped argument.
- **Fix.** `ExpressionFactory` casts that argument of `substr` to an integer.
- **Test.** `SessionSemanticsTest.untypedParameterIsAcceptedWithAndWithoutInference`. It was not run without the fix; the wrong answer follows from the code.
- **Cost.** `substr(s, 'pattern')` must become `substring(s, 'pattern')`.
