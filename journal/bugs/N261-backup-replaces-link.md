# N261: a backup replaced a symbolic link

**Found by** a model, as a tester. `admin backup LINK` succeeded, and the link's target kept the old backup.

**Cause.** The atomic write renames a temporary file over the path that it is given.

**Fix.** The command resolves links first, and refuses a pipe, a device or a dangling link.

**Test.** `BackupFileTest`, seen failing.

**Cost.** None.
