# N21: a later `--jvm-option` did not override the saved one

**Found by** a model, as a tester. After `-Xmx1gb`, the local cluster did not start with `-Xmx1g` either. A repeated
unlock flag moved behind the saved flag that needed it.

**Cause.** S5's fix compared JVM options with their values, assuming that the JVM ignores all but the last.

**Fix.** Heap and stack sizes, `-XX:Name=` and `-Dname` are compared by prefix and name. Unlock flags come first.

**Test.** `ClusterLayoutTest.laterJvmOptionOverridesSavedOption`. Only the case was seen to fail without the fix.

**Cost.** All values of a repeatable `-XX` flag must be given in one command.
