# S6: other local users could read segments and the Raft log

**Found by** a model, as a tester.

**Symptom.** Under umask 022, a node's files had mode 0644 in directories of mode 0755.

**Cause.** Only the documented service unit set a umask.

**Fix.** Every node sets its data directory's mode to 0700 at start, which also covers existing files and those that libraries create. If the directory belongs to another user, the node logs a warning, and the umask 077 that the launcher now sets protects new files.

**Test.** `DataDirectoryPermissionTest`. It was not run without the fix, and the bug has no case script.

**Cost.** A program that reads a data directory must run as the node's user or as root.
