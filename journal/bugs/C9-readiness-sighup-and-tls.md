# C9: false readiness, SIGHUP and TLS

**Found by** a model, as a tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Removed nodes, and members that were full or had no quorum, were ready | Readiness only meant that the node had started. | Each role checks its state on every request. | `CatalogMemberTest`, `StorageNodeIdentityTest` |
| SIGHUP stopped a node | The JVM's default handler exits. | The launcher ignores it for servers. | `CommandInputTest.serverIgnoresSighup` |
| A node with the key of another certificate logged "ready" | The JDK does not compare them. | The node completes a handshake in memory at start, or exits. | `ClientTlsTest` |
| The documented rolling restart never passed a broker with TLS | It used `http`. | It uses `https` for brokers. | None |

There is no case script, and the tests were not run without the fixes.

**Cost.** One handshake at start. A server in the foreground outlives its terminal. A new member is not ready until `set-members` has added it.
