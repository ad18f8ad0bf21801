# K6: an option for one column changed another

**Found by** a model, as a tester: with `--epoch-unit ms`, `20260304144832` in another column loaded as the year 2612.

**Cause.** Every reading option applied to all columns and to partition directories. The audit of all options found:

| Option | Wrong reading | Now |
|---|---|---|
| `--epoch-unit` | Calendar digits of 4 to 20 digits; seconds beside milliseconds; days | Error; the option takes a list of columns |
| `--date-order mdy` | `01.02.2027`, which is day first without the option | Error; a list of columns |
| `--null` | A row of empty strings was skipped as empty | Loaded |
| `--null NA` | `k=NULL` became text, and `country=NA` or `hour=0` (with `--null 0`) NULL | Error; `--partition-null` decides |
| `--decimal-separator ,` | `53.349` in a column with points is 53349 | Not detectable, since that is what the option is for. A list of columns gives the right rows. |
| `--time-zone`, `--null` in fields | Apply to every column | Unchanged and documented; no value shows the mistake |

The other options describe the syntax of the whole file.

**Rejected.** Reading 14 digits as a calendar time whenever they form one: in microseconds they are also a day in August 1970, and a
decision per value can split one column between two readings. Refusing every count outside 1990 to 2100: it would refuse most
birth dates and the sentinel 0. Deciding per column from its values: splits are decoded on different nodes before all are seen.

**Cost.** A column of real counts before 2002 or after 2032 can hit one of these patterns, and then needs the list.

**Test.** 30 of the 38 cases of `OptionScopeTest` failed without the fix. `TextMisreadTest` had a case that pinned `k=NULL` as text under
`--null NA`; it was wrong, and is replaced by its opposite.

**Refused layouts (K32).** `hh:mm:ss` durations, `mmddyyyy`, LF CR, a header after `#` and a time before its date now load. Each was an
error before, except that `--ignore-extra-columns` skipped the column after the `#`. 15 of the 18 cases of `SwitchLayoutTest` failed before.

**A test of the fix by another model** found calendar digits that a common `--epoch-unit` still read as counts: `202701311304051` as the
year 8393, `2701311304` as 2055, `2027031` as 1970, `20270131240000` as 2612, and the placeholder `99991231235959` as 5138. These forms
are refused now (10 new cases of `OptionScopeTest`, which failed before). A count of the years 2002 to 2032 is accepted before any pattern
is tried, so ten digits of a two-digit year between 10 and 19 remain undetectable with the unit `s`. So do `yy-mm-dd` beside
`--date-order dmy`, and `35.125` beside a decimal comma. Of 68 respellings of an ordinary CSV file, none was misread.
