# N412: `extract` of an untyped value answers in UTC

Found by a model, as a tester of clients.

- **Symptom.** East of Greenwich, `extract(year FROM '2027-01-01')` was 2026. pgjdbc's `setDate` and HTTP parameters are untyped too.
- **Cause.** `extract` and `date_part` converted only an operand of type `timestamptz` to local time. The choice of an overload then gave an untyped one that type, too late.
- **Fix.** They cast an untyped operand first. No other function decides on that type before its overload is chosen. PostgreSQL refuses the call, but programs may rely on it here.
- **Test:** `DateTimeDifferentialTest.fieldsOfAnUntypedValueAreLocal`, seen to fail.
