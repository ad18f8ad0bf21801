# V23: wrong values of parameters, and formulas after a semicolon

Found by models, as testers of clients, and in the journal.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `INSERT INTO t (day, time) VALUES ($1, $1)` stored midnight. Likewise `007` became `7` in a text column, and a `numeric` lost digits beside a `real`. | The first column decided the parameter's type, and the second got a cast of that value. | Inference fails with `42P08`, as in PostgreSQL. A client that does not describe the statement gets the existing fallback, in which each use is a literal, so its statement keeps working. | `SessionSemanticsTest.repeatedParameterIsStoredUnchanged` |
| A described `INSERT` stored `10.0.0.1/8` in a `cidr` column as `10.0.0.0/8`. | Inference dropped the modifier that tells `cidr` from `inet`. | It keeps that, so the value is refused. | `SessionSemanticsTest.describedCidrParameterIsNotMasked` |
| `EXECUTE p(007)` gave a text parameter `007`, and `EXECUTE p(current_user)` the text `current_user`. | The parser passed on the token's spelling. | A number is passed in its canonical form. A name is refused with `0A000`. | `SessionSemanticsTest.executeConvertsTheValueOfItsArgument` |
| `x;=A1` in CSV was a formula for a spreadsheet that splits only at semicolons. | Such a spreadsheet ignores quotes inside its cell. | A formula after a semicolon, tab or line break gets an apostrophe too, in every type. Lists of numbers and phone numbers stay. | `CsvFormulaTest` |

These tests failed before, except that the `cidr` bug was seen only in its case. `CsvFormulaTest` asserted the unescaped form, and now asserts the escaped one. No spreadsheet was run.

`has_table_privilege` of an OID that is no table was already NULL, as in PostgreSQL 15: the journal's note was older than the function's rewrite for roles. `SessionSemanticsTest.privilegeOnUnknownOidIsNull` now pins it.

A parameter that first fills a `date` in one row of `VALUES`, and a `timestamp` in the next, is a `date`. PostgreSQL does the same.

- **Cases.** `clients/repeated_parameter_truncates_insert_value`, and the tester's `described_cidr_parameter_is_masked`
- **Cost.** Escaped CSV changes harmless text such as `a;-b`. A described `INSERT` with one parameter for an `integer` and a `bigint` needs a cast, as in PostgreSQL. Escaping works per field: a spreadsheet with a decimal comma that splits at semicolons can still join a negative first field and the next one into a formula.
