# N402: another user's table in `public` captured `skipline load`

**Found by** a model, as a tester. With `--table RAW.CALLS`, `'"raw"."calls"'` or `skipline.raw.calls`, a user who created a table in `public` with that text as its name received the rows. The command exited with 0.

**Cause.** For programs from before schemas, the command prefers a table in `public` whose name is the option's text. The catalog bars only the spelling `raw.calls` there.

**Fix.** A text with quotes is always SQL. Any other is refused if it has both readings and the table in `public` belongs to neither the loading user nor the administrators. The message gives both unambiguous spellings.

**Not chosen.** Preferring the schema would silently move the loads of a documented use, and let the creator of a schema capture those.

**Test.** `NameResolutionTest.tableOfAnotherUserCapturesNoLoad`. The case is `load_table_name_captured_by_public_table`.

**Cost.** Such a table can fail a load until its `--table` is written in lower case.
