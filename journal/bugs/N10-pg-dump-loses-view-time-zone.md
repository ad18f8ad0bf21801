# N10: pg_dump lost a view's time zone

**Found by** a model, as a tester. A view by `ts::date`, created in `Asia/Tokyo`, gave UTC days after a dump and restore.

**Cause.** The zone was in neither the view's text nor its options.

**Fix.** `pg_class.reloptions` has `timezone`, which pg_dump writes as `WITH (timezone = ...)`, and
`CREATE MATERIALIZED VIEW` accepts it. Rewriting the text instead would need a form with an explicit zone for every cast,
literal and function.

A view that f259730 created has no recorded zone, so the option names the one that its stored expressions use
(`EarlierViewTest.optionsHaveTheZoneOfTheStoredKeys`).

If only `timestamptz` literals of such a view used the zone, just their instants were stored. The option then names the first
region in which the text gives those instants; `EarlierViewTest.keepsStoredLiteralsAndScaleOfEachValue` failed without that. A fixed
offset that no region had at those instants, such as `+05:07`, is not found.

**Test.** `MaterializedViewTest.pgDumpKeepsTheTimeZoneOfAView`, which was not run without the fix. The tester's script passes.

The script first failed at `COMMENT`, which a dump of the whole database had because schema `public` lacked PostgreSQL's
default comment. `pg_description` now has that row, and `DriverTest` checks the dump.

**Cost.** One new option. PostgreSQL does not know it, like the options of tables.
