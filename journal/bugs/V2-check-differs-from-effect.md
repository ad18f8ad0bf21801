# V2: a commit did more than its statement had checked

**Found by** a model, as a tester.

| How it showed | Cause | Fix |
|---|---|---|
| A user with only `INSERT` removed any load, by `set_config('skipline.replace_load_id', …)` in a subquery. | The check read the settings of the statement's start, and the load those after planning. | The load takes the statement's settings, so `set_config` applies from the next statement. `CommitRequirements` also adds `DELETE` to the authorizations of every commit that removes rows. Version 5 members check that. |
| The table `"ann.inbox"` in `public` entered the schema `ann`, which was created before its commit. | The command has only the stored name, whose schema the catalog derived again. | The command records what the prefix denoted ([V5](V5-staged-definition-follows-name.md)). An older catalog cannot check that, so until `finalize-upgrade` such a name needs `ADMIN`. |

**Not chosen.** Refusing dots in `public` for good would break tables that the manual allows. A check on the broker alone leaves a window before the log entry, which a user can retry.

**Tests.** `NameResolutionTest.settingThatAStatementChangesReplacesNoLoad` and the first three rows of `commitFailsIfANameDenotesAnotherObject`; they failed on 906d618a.
The cases are `set_config_bypasses_delete_privilege` and `dotted_name_enters_concurrently_created_schema`.

**Cost.** The refusal above, during an upgrade.
