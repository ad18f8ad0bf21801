# C13: `load` and `sql` waited on a silent broker

**Found by** a model, as a tester. They waited for over 150 s on a first host that accepts connections and never
answers. Shards with different `--shards` hung.

**Cause.** The login had no socket timeout, and shards with different counts never met.

**Fix.** `ConnectionUrl` sets a timeout for the login, `BrokerWatchdog` probes during a load, and `InputGatherer`
refuses shards that disagree.

**Test.** `LoadCommandTest.skipsBrokerThatNeverAnswers`. The case `silent-first-broker-a` loads within its limit.
