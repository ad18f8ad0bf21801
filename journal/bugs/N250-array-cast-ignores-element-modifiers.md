# N250: a cast to an array ignored or misapplied the element's modifiers

- **Found by:** a model, as a tester. The `varchar` case appeared while fixing it.
- **Symptom:** `'{1.005}'::numeric(30,2)[]` was not rounded, so `= ANY` missed a row.
  `'{abc}'::varchar(2)[]` failed with 22001 instead of truncating.
- **Cause:** The array parser and the casts from integers and decimals ignore the modifiers of a NUMERIC, and
  the parser checks a length as an assignment does. Only scalar casts went through the type without modifiers first.
- **Fix:** `ExpressionBinder.bindCast` does that for arrays too. Arrays of `char(n)`, `time(p)` and `timestamp(p)` remain refused.
- **Test:** `ArrayCastTest`; 11 of its 19 inputs failed before the fix.
- **Cost:** Up to two more passes over such an array.
