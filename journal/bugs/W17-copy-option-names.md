# W17: COPY read zone and encoding names by Java's rules

**Found by** a model, as a tester. `UTC+3` had the opposite sign from the rest of SQL, `UNICODE` meant UTF-16, and
`KOI8R` was unknown.

**Fix.** `UTC+3` and `GMT-03:00` are refused in `TIMEZONE` and `--time-zone`. Changing their sign would silently shift
the rows of existing scripts. `TextEncoding` resolves PostgreSQL's names first, and Java's otherwise.

**Check.** Every one- and two-byte sequence of each encoding was compared with PostgreSQL's `convert`. That showed seven
differing characters in `EUC_JP`, and that the JDK lacks `LATIN6` and `LATIN8`; replacement tables now cover the three.
Further tables cover 19 exchanged pairs of `GB18030` and two codes of `SHIFT_JIS_2004`. `EUC_JIS_2004` and a few single codes are refused.

**Tests.** `TextMisreadTest.resolvesEncodingAsPostgresDoes` and `refusesInputAndNamesCause`. The cases are
`copy_options_use_java_names` and `copy_encoding_differs_from_postgresql`. Without the fix, only the cases were seen to
fail. They pass now.

**Cost.** `--time-zone UTC+3` must become `+03:00`.

**BIG5.** Five codes differed from PostgreSQL, which stores U+FFFD for each and so loses the character:

| Code | JDK | iconv, and Python's `big5` and `cp950` |
|---|---|---|
| A15A | U+FF3F, as for A1C4 | U+2574 |
| A1FE | U+2571, as for A2AC | U+FF0F |
| A240 | U+2572, as for A2AD | U+FF3C |
| A2CC | U+5341 | U+5341 |
| A2CE | U+5345 | U+5345 |

Two of our values were right and three wrong. No table of characters can separate those three from the codes that the JDK
merges them with, so `Big5Decoder` corrects them by their bytes. All five now have the values of the last column. The
difference from PostgreSQL is deliberate and documented: copying it would turn the numeral ten into a replacement character.
`TextMisreadTest.preservesDuplicateBig5Codes`, seen to fail without the decoder, replaces the expected failure that asked for U+FFFD.
