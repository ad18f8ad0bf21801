# N473: a broker of 0.2.0 that was paused during finalize-upgrade answers from a diverged catalog

Found by a model, as a tester.

- **Symptom.** The broker counted as down, so the upgrade was finalized. It resumed and stayed ready. After a `CREATE SCHEMA`, it missed its own acknowledged `INSERT` and another broker's `DELETE`.
- **Cause.** The catalog compared a caller's version with the feature level only when it connected. The broker kept its connection, and applied entries of level 6 by the old rules.
- **Fix.** The catalog compares them on every call. Each statement needs a confirmed read, so the broker answers nothing.
- **Not covered:** a read that began before `finalize-upgrade` and ends after a later change. Refusing its response would also report committed commands as failed.
- **Test:** `RpcTest.refusesOpenConnectionOnceTheFeatureLevelExceedsItsVersion`, seen failing. The tester's script passes.
- **Cost:** one comparison per call.
