# V24: files load with other values than their writer meant

Found by a model, as a tester.

| Input | Was | Is |
|---|---|---|
| A pandas period | Its ordinal, such as 684 | Refused, with the conversion to use |
| A named pandas range index | NULL | Refused if the table has that column |
| INT96 without a zone | Shifted by `--time-zone` | Local if the metadata of Arrow or pandas says so, or Impala wrote it |
| A float32 from 2^24, or a double from 2^53, into `numeric` | Rounded digits | Refused, as for integers |
| A local time of the repeated hour | The later instant | Refused under the rules of `load`: in CSV, Parquet and directory names, and with a region in the value |
| sqlcmd's dashes below the header | A row, or a type error | Skipped like a row of type names; in a table of only text, an option decides |

- **Cause.** Only durations were read from the Arrow schema, and nothing from pandas' description. The other three were gaps in existing checks.
- **Not chosen:** formatting periods, of which pandas has dozens of frequencies; generating the range index, which needs a new kind of column on the wire; and telling the
  two runs of an hour apart by row order, which is a guess. A new `COPY` option for the hour would have changed the digests of loads, so `DETECT` or `FILE_NAME` selects the rule.
- **Tests:** `ParquetAnnotationTest`, and new cases in `ParquetInputTest` and `TextMisreadTest`; 14 failed without the fix. The finder's three scripts pass.
- **Cost:** two more searches of the zone's transitions per `timestamptz` value, unless the zone is a fixed offset. Not measured. Until all storage nodes are upgraded, an old one still guesses the hour and rounds the floats.
