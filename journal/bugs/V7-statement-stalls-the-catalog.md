# V7: one statement stalled the catalog, or ended a broker

**Found by** a model, as a tester. A GRANT of 249 columns to 1,800 roles, `DROP OWNED` with one name 100,000 times, and `GRANT ON ALL TABLES` over 7,000 tables
each blocked the apply thread, and again at every replay. 5,000 roles times 5,000 schemas in `ALTER DEFAULT PRIVILEGES` exhausted a broker's heap.

**Causes.** The editors sorted all grants of a table for each column, and scanned and copied all relations for each table. Nothing checked a command's cost before
it was committed. The limit on definitions counted the command instead of its effect, on each broker's own copy of the state.

**Fix.**

- The editors are linear. Each column is changed on its own grants and those of the whole table. The access entries are a persistent map, and `RelationIndex` lists
  the relations once per entry. A repeated change that had no effect is skipped, which shortens the replay of old logs.
- `CommandAdmission` applies each change of definitions to a copy of the leader's state, within `TrialLimits` (3 s of CPU time, a million grants), and checks the
  resulting size. Trial and commit hold one lock, so concurrent transactions cannot each pass the limit. A transaction of more than 16 loads is tried too.
- A refusal is logged under the request's ID, or a delayed copy could commit after the client got an error. Before `finalize-upgrade` it is only returned.
- The broker drops repeated names, bounds the product of a statement's lists, and runs its own first application of a step within the same limits.

CPU time of one application with 5,000 tables of 250 columns and 2,200 roles; one run each, in a new JVM, on a saturated machine:

| Statement | ms |
|---|---|
| `GRANT ON ALL TABLES` to 20 roles | 177 |
| `GRANT` of 250 columns to 2,200 roles | 547 |
| `DROP SCHEMA CASCADE` | 468 |
| A transaction of 1,000 `CREATE TABLE`, `GRANT`, `COMMENT` or `CREATE VIEW` | 659 to 922 |
| `DROP OWNED BY` 2,200 roles | 2,159 |

**Not chosen.** Counting work units would be deterministic, but bounds only the loops that someone has instrumented; the final check of the CPU time refuses any slow command.
A limit inside the application itself would make members diverge. Elapsed time would refuse ordinary statements on a busy leader.

**Tests.** `AccessChangeTest` bounds the allocated bytes of the three statements, and failed on 906d618a by factors of 5, 74 and 1,000. It also applies 20,000 random
changes, whose errors and states have the digest that 906d618a computes. `CommandAdmissionTest` covers the refusals, and `AccessControlTest.largeChangesOfAccessAreAppliedOrRefused`
runs on processes. The cases are `column_grant_stalls_catalog_apply_thread`, `repeated_drop_owned_stalls_catalog_apply_thread`,
`grant_on_all_tables_stalls_catalog_apply_thread` and `default_privileges_cross_product_exhausts_broker_heap`.

**Cost.** The leader applies each change of definitions twice, and one at a time. Below a heap of 1 GiB the limit on definitions is lower than before. The log has a new
command, `refuse_request`, from feature level 6. An accepted command can still delay new states by 3 s on a member and again on a broker.
