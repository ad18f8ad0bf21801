# N96: a silent broker used up the connect timeout of the next one

Found by `LoadCommandTest.skipsBrokerThatNeverAnswers`, which failed once on a busy machine with 08001 after 21 s.

- **Cause.** pgjdbc 42.7.15 shares one `connectTimeout` of 10 s among all hosts of a URL
  (`ConnectionFactoryImpl.remainingConnectTimeout`). A silent host takes 15 s, which left 1 ms for the TCP handshake with
  the next one. That is enough only on an idle loopback interface.
- **Fix.** `ConnectionUrl` passes `ConnectTimeoutSocketFactory`, which gives each socket the full timeout. A loop over the
  hosts was rejected, because it would lose pgjdbc's `loadBalanceHosts` and its cache of failed hosts.
- **Wrong guess.** The failure was first blamed on `load`, which got a second round of logins. The test also runs `sql`, and
  only `sql` passes several hosts to the driver. The second round is removed.
- **Test.** `ConnectionUrlTest.silentHostDoesNotConsumeConnectTimeoutOfNextHost` delays the handshake with a full accept
  queue. It was seen to fail without the fix.
- **Cost.** A URL whose hosts all drop packets takes 10 s per host to fail, instead of 10 s in all.
