# N162: `load` read deleted and uncommitted files of lake tables

**Found by** a model, as a tester. A wildcard or subdirectory of a Delta Lake or Hudi table loaded replaced files as current rows,
as did any path of an Iceberg table. `out/*` loaded the `_temporary` directory of an unfinished job.

**Cause.** `FileLister` looked for a log only below a named directory, and did not know Iceberg's or `_spark_metadata`.

**Fix.** `StaleFileGuard` checks every ancestor of every file. The shell expands wildcards, so a list of current files looks the
same; `--current-files` keeps such a list loadable. A file that a client pipes into COPY cannot be checked.

**Tests.** `LoadCommandTest.refusesFilesOfTableWithLog` and `refusesUncommittedJobOutput`, seen to fail without the fix. They
imitate the directory layouts; no real table writer was run.

**Cost.** Scripts that list a table's current files must add the option. A few `stat` calls per directory.

Another model, testing the fix, showed that Impala's and Hive's other staging names were missing. They are now refused too.
