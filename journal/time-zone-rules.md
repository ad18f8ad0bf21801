# Time zone rules and the semantics version

## Problem

Each node took its rules from its own JDK. With two JDK versions in one cluster, one query returned 71999 or 0 at the same
load version, and the cache kept the 0. The JDK in use had tzdb 2026a, which is already wrong for Vancouver in January 2027.
A rollup has the same problem over time: its keys were computed under the rules of the day of each load.

## Where the rules come from

| Option | Verdict |
|---|---|
| The JDK's, with a check that all nodes agree | Consistent but old, and any JDK patch would stop a node. |
| threetenbp, Joda-Time or ICU4J | Not tried. `to_char(..., 'TZ')` and abbreviations whose meaning changed (`MSK`) need IANA's abbreviation of each period, and a library's own compiler is one more thing that can differ from PostgreSQL's files. |
| `tzdata.zi` (105 KB of text) and a compiler of our own | Reviewable, but it repeats `zic`. |
| TZif files from `zic`, in one archive (400 KB) | Chosen. PostgreSQL reads the same format, and the reader has about 120 lines. |

The source is Debian's `tzdata.zi` of 2026f, which includes the histories before 1970 that Debian's PostgreSQL uses.

`ZoneId` could not stay as a handle: it cannot name a zone that the JDK lacks, nor keep the abbreviation of `UTC+3`.
`ZoneOffsets` is now the only type of a zone, and `ArchitectureTest` forbids the JDK's rules. Its table runs to 2500, and later
times fold into the 400-year cycle. Times before 2100 search only the entries before 2100, as they did before.

## One set of rules

The semantics version is the function revision plus a hash of the rules. Read requests carry it, but a check per request would
have to be repeated for loads, rewrites, repairs and the shared cache. It is therefore also part of the HELLO frame: a node with
other rules is unreachable, like one with another protocol. The price is that new rules need a full restart. A rolling change
would need every node to hold two sets of rules and the catalog to choose one; that was not built.

## Rollups

Storing the whole version in a rollup would rebuild every rollup for any change in any zone. A rollup stores a fingerprint of
only what it uses: the rules of the zones that it names, and the function revision unless all its functions are on a short
list of unchanged ones. A rollup that uses neither has the fingerprint 0, which is what older catalogs decode to, so no migration
is needed. Hourly UTC rollups of counts and decimal sums stay in use. Text parsed per row can name any zone and so depends on all.

Queries skip an outdated rollup at once. The leader drops and recreates it in one catalog entry, and the ordinary backfill
builds it. A write does the same before it begins; otherwise a load under new rules, followed by a return to the old build, would
leave mixed rows under a matching fingerprint.

The rebuild uses the stored expressions. If the new binder gives the text another form (as for `date_part('epoch', ...)` and
`make_timestamptz`), the rollup is right but no longer matches, and the view must be created again to be fast.

A view used to take its keys from the catalog and bind the rest of its select list in the reader's zone. It now records its zone.
For an older view, the zone is the first of UTC and the zones in its stored expressions in which the text binds to those.

## The comparison with PostgreSQL

`DateTimeDifferentialTest` expands a grammar of 59 statement forms. Skipline may refuse, up to a share per form, but may not
answer differently, nor answer what PostgreSQL refuses.

- The template functions were rewritten before the first run, which then found 2 differences in them (a numeric template that
  ends in a comma before a sign; now refused).
- The input parsers had 349 differences in 5,400 statements. All but one were input that PostgreSQL refuses, and some of those
  were misreadings: `interval '75-12'` gave 75 days minus 12 seconds.
- A run of three times the size then found real wrong values that the first had missed: `05:48AM+9` took `AM` for the name of a
  POSIX zone and so reversed the sign (a new defect, from accepting shorter POSIX names), a two-digit year BC was moved into the 2000s, and `date_part` must repeat PostgreSQL's
  floating-point steps instead of rounding the exact value.
- 54,000 more statements of the refusable forms found one more: an offset directly after a date of eight digits.
- Predicates near transitions found no defect of filter inversion, but one of conversion: under an abbreviation that its region's
  data no longer contains (`AMST`), PostgreSQL goes through local time, so the first run of a repeated hour gets the later offset.

PostgreSQL uses the machine's tzdata (2025b here), which differed from 2026f in 45 of about 600 zones. The test first compares each
zone's offsets and abbreviations and leaves out those that differ. A wrong guess: the older tests' zones were assumed to be
stable, but Havana skipped its change of November 2026. The Azores have the same midnight transitions and replaced it.
