# C2: a node stayed half dead after an OutOfMemoryError

**Found by** a model, as a tester: the node had lost essential threads, and `/health/ready` still said 200.

**Cause and fix.** Nothing noticed the loss of a periodic task or an event loop. The node now exits; see
[fatal-errors.md](../fatal-errors.md).

**Test.** `NodeHealthTest.exitsWhenTheHeapIsExhausted`. `ArchitectureTest` checks that every periodic task is guarded.
