# W16: numbers and dates were misread

**Found by** a model, as a tester. `1,234E+05` was 1,000 times too large, and Parquet years past 99999 wrapped.
`20270108-09:05:00`, a padded `1.234` and `05 03 2027` were already [fixed](../input-detection.md); their cases passed
before this change.

**Cause.** The number pattern allowed digit groups with an exponent. An out-of-range date went through its printed text,
which lost digits.

**Fix.** A number with an exponent has no digit groups, and a Parquet date is checked before it is printed. Reading the
code showed two more dates that reached PostgreSQL's month-first syntax despite `--date-order`: `05/03/2027 UTC`, and
`05-03-2027` after two spaces, which passed for ISO. The first is refused, and the second follows the option.

**Tests.** `TextMisreadTest` and `ParquetDamageTest.refusesDateOutOfRange`. The cases are
`decimal_comma_with_exponent_multiplied` and `parquet_year_wraps`. Without the fix, only the cases were seen to fail.
They pass now.

**Cost.** None.
