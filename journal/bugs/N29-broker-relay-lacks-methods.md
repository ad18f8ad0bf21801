# N29: a broker failed to relay file checks

A model, as a tester, saw a `NullPointerException` in a broker's log during partitions.

- **Cause.** A storage node that reaches a peer only through a broker keeps that route for all relayed calls. The broker relayed
  fetches and writes, but not the checks of a file or of a run's checksum, so an intact replica counted as unconfirmed.
- **Fix.** The broker relays these two as well. They are the only other relayed calls between storage nodes.
- **Test.** `BrokerRelayTest`, seen failing without the fix.
- **Cost.** None.
