# V6, V7 and V8: clusters that 906d618a stopped start on the new release

A script ran each trigger on 906d618a, with three catalog members, three storage nodes and one broker as processes. It killed all nodes and started them again on 906d618a:
no cluster served a query and an INSERT within 50 s. It then started the same directories with the same heaps on the fixed code, without `finalize-upgrade`.
Each cluster served a table from before the trigger and accepted an INSERT, and no node exited in the next 10 s.

| Trigger | Heap | On 906d618a | Seconds until it served | Also checked |
|---|---|---|---|---|
| `retention_days = 2147483647` | 512 MiB | Members exit | 22 | The table's row of 2020 |
| A GRANT of 249 columns to 1,800 roles | 1 GiB | No service | 29 | The grant has taken effect |
| `DROP OWNED` with 100,000 names, 1,000 tables | 512 MiB | No service | 25 | |
| `GRANT ON ALL TABLES`, 7,000 tables | 512 MiB | No service | 30 | The grant has taken effect |
| 1,209 DELETEs on 1,600 columns; snapshots of 264 MB | 1 GiB | A member exits | 28 | The 1,790 remaining rows |
| 509 versions of one load ID | 512 MiB | Members exit | 32 | The last version's row |
| 48 loads with 2,000 names of 1,024 characters | 512 MiB | Members exit after the restart | 31 | All 96,000 rows |

These are single runs of seven JVMs on four shared cores, so most of the time is their start. An earlier attempt with the DELETEs, at a load average above 200, had not
opened its ports after 120 s; neither had a new, empty cluster after 90 s. The project has no test of this, since it needs the earlier release's programs.
