# B1: SIGTERM to a storage node failed a load with XX000

**Found by** a model, as a tester. A load that outlasted the 15 s of a stopping node got a
`RejectedExecutionException`, which `load` does not retry.

**Cause.** The node closed its write executors before its RPC server.

**Fix.** It waits for open writes, closes the server, and then the executors. Callers see a closed connection, as
after a kill.

**Test.** None. It was not reproduced: the case passed in one run before the change and one after it, so the fix rests
on reading the code.

**Cost.** None.
