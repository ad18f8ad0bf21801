# N160: `load` misread zone abbreviations and offsets

**Found by** a model, as a tester. Times loaded hours off, with no error:

| Input | Cause | Now |
|---|---|---|
| `3:00 p.m. GMT+2`, `15:00, UTC+02:00` | The pattern that counts such offsets east missed them, so they counted west. | East |
| `CET+01:00`, `EST-05` | Read as POSIX zones | Refused, unless both parts agree, as in `EST+5` |
| `p.m. IST`, `IST PM`, `IST` before a tab | They bypassed the load's zone and meant Israel. | As plain `IST` |
| `AST` in `Asia/Riyadh`, `BST` in `Asia/Dhaka` | The IANA database lacks these meanings, so PostgreSQL's applied. | Refused |
| `+0800 CST` in `America/Chicago` | The offset was dropped. | Refused |
| `--time-zone` `IST`, `05:30` or `CET+1` | Israel, or west | Refused, as is `CST` |

**Fix.** `ValueParser` looks up every abbreviation in the load's zone, and `AmbiguousZones` holds the refusals. Its table of
regions extends the conflicts noted in PostgreSQL's `timezonesets/Default` by hand, and may be incomplete. SQL literals and the
values of a plain COPY are unchanged.

**Second attempt.** Another model, testing the fix, showed that date(1)'s `13:04:00 CST 2027` and `20270131130400 EST-05`
bypassed the checks. The layout is now normalized first. `checksTimeZoneInEveryDateLayout` failed without that.

**Rejected.** A table of offsets would refuse `PST` in `Asia/Shanghai`, which has Manila's offset. The JDK's zone names lack the
local meanings too.

**Unchanged.** A `time` or `date` column ignores the offset of a text value, as in PostgreSQL.

**Test.** `TextMisreadTest.resolvesTimeZoneOrNamesAmbiguity`, seen to fail without the fix.

**Cost.** Values with a zone name other than `Z`, `UTC` or `GMT` take the slower, normalizing path. Not measured.
