# W17: COPY read zone and encoding names by Java's rules

**Found by** a model, as a tester. `UTC+3` had the opposite sign from the rest of SQL, `UNICODE` meant UTF-16, and
`KOI8R` was unknown.

**Fix.** `UTC+3` and `GMT-03:00` are refused in `TIMEZONE` and `--time-zone`. Changing their sign would silently shift
the rows of existing scripts. `TextEncoding` resolves PostgreSQL's names first, and Java's otherwise.

**Check.** Every one- and two-byte sequence of each encoding was compared with PostgreSQL's `convert`. That showed seven
differing characters in `EUC_JP`, and that the JDK lacks `LATIN6` and `LATIN8`; replacement tables now cover the three.
Further tables cover 19 exchanged pairs of `GB18030` and two codes of `SHIFT_JIS_2004`. Five duplicate codes of `BIG5`
still differ: PostgreSQL stores U+FFFD, and the JDK decodes them as it does their other code, so no table of characters
can separate them. `EUC_JIS_2004` and a few single codes are refused.

**Tests.** `TextMisreadTest.resolvesEncodingAsPostgresDoes` and `refusesInputAndNamesCause`. The cases are
`copy_options_use_java_names` and `copy_encoding_differs_from_postgresql`. Without the fix, only the cases were seen to
fail. They pass now.

**Cost.** `--time-zone UTC+3` must become `+03:00`.

**Expected failure** for the open part: `KnownIssueTest.decodesBig5AsPostgresDoes`.
