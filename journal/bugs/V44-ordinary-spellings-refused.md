# V44: times and durations as common programs write them are refused

Found by a model, as a tester.

- **Fix.** `DateNormalizer` reads the dotted times of Oracle and Db2, the layout of web server logs, `20270105_100507`, and the zone that Go or Java writes after an offset. The offset decides, unless
  `--time-zone` gives that abbreviation another one. A duration may have days, as pandas and Python write it.
- **Messages.** A tar archive, a row with too few fields and a duration such as `2:05` are refused with their likely cause. A ZIP archive already was.
- **Tests.** Three in `TextMisreadTest`; their 13 cases failed without the fix.
- **Cost.** Three more patterns for a time that is not in ISO form. Not measured.
