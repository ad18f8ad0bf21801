# K12: logouts and unprivileged users revealed too much

## A logout left the token valid

A token was only a signature, so no broker could know of a logout.

| Option | Verdict |
|---|---|
| Tell the live brokers | A paused, restarted or new broker would accept the token again. Not built. |
| A counter per user in the signature | One logout would end the user's other tabs and scripts. Not built. |
| List revoked tokens in the user's catalog record | Chosen. Each request already reads that record linearizably, so the check costs no further call. |

Two logins in one second used to get the same token, so a token now has a nonce. An older broker would refuse that form, so the
nonce and the command both wait for feature level 5. Until then a logout fails, and the console says so.

The list keeps the 100 tokens that expire last. An evicted token's expiry becomes a bound below which all tokens are refused. That
needs no clock in the state machine, and errs only towards an early logout.

## The next user of a tab saw statements

A status 401, as after a change of one's own password, removed the token but kept the editor's draft. The history was in
`localStorage`, where it outlived every login. Both are now in `sessionStorage`, which a logout or a 401 erases, and a draft that may
hold a password is not stored. The price is that the history ends with the tab. Histories of earlier releases are deleted.

## What a user without privileges could read

| Source | Decision |
|---|---|
| `system.loads`, `load_files`, `removals`, `missing_files` | They show load IDs, file names, users and event times. They need `READ` or `LOAD`; a pipeline checks its own loads. |
| `system.parts`, `segments`, `retained_files` | They show rows and bytes per day. Likewise. A new table is restricted unless it is declared public. |
| `pg_matviews.definition`, `pg_get_viewdef` | NULL without `READ`. An error would fail a driver's whole listing. |
| `system.nodes`, `replication`, `compaction`, `grace_period` | Public: they describe no rows, and `/metrics` gives every user the cluster's health. |
| `system.users`, `workload_groups`, `pg_roles`, names, columns, sizes | Public, as in PostgreSQL. Indexes have no expressions, and columns no defaults. |
| `system.queries`, `pg_stat_activity`, `SHOW` | Already limited to the user's own sessions. |
| `EXPLAIN`, and the errors of DDL and `COPY` | The privilege was already checked first. |

`MetadataPrivilegeTest` reads every built-in table as such a user, so it covers later tables too.

## What a model tester tried afterwards

No revoked token worked on either of two brokers: not after a restart, `GRANT`, `ALTER USER`, or with its numbers or padding
rewritten. A cluster of b457c9a kept its users and tokens through a mixed phase and `finalize-upgrade`. A user without privileges
found no value, load ID or view literal in any built-in table, function or subquery. After about 1,500 logouts the Raft directory
had not grown, and a storage node held 4 MiB of markers.

One error misled: with every node upgraded, a logout still said that they were not. It now names `finalize-upgrade`.

Expiries are whole seconds, so after more than 100 logouts within one second, the user's new tokens of that second are refused too.
That errs towards a logout, affects only that user, and was left.
