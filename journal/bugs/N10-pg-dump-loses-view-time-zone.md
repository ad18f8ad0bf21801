# N10: pg_dump lost a view's time zone

**Found by** a model, as a tester. A view by `ts::date`, created in `Asia/Tokyo`, gave UTC days after a dump and restore.

**Cause.** The zone was in neither the view's text nor its options.

**Fix.** `pg_class.reloptions` has `timezone`, which pg_dump writes as `WITH (timezone = ...)`, and
`CREATE MATERIALIZED VIEW` accepts it. Rewriting the text instead would need a form with an explicit zone for every cast,
literal and function.

A view that f259730 created has no recorded zone, so the option names the one that its stored expressions use
(`EarlierViewTest.optionsHaveTheZoneOfTheStoredKeys`).

**Still open:** if only a `timestamptz` literal of such a view used the zone, just the instant was stored. The dump then has
no option, and a restore reads the literal in its own zone. This was found by reading, and has no test.

**Test.** `MaterializedViewTest.pgDumpKeepsTheTimeZoneOfAView`, which was not run without the fix. The tester's script passes.

The script first failed at `COMMENT`, which a dump of the whole database had because schema `public` lacked PostgreSQL's
default comment. `pg_description` now has that row, and `DriverTest` checks the dump.

**Cost.** One new option. PostgreSQL does not know it, like the options of tables.
