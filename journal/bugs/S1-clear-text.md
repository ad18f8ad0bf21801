# S1: an exposed broker sent passwords and rows in clear

Found by a model, as a tester.

- **Cause.** TLS was off unless a certificate was given.
- **Fix.** A broker that listens beyond loopback requires TLS, and generates a certificate if it has none.
- **Test.** `ExposedBrokerTest.requiresTlsWithACertificateThatSurvivesARestart`.
- **Cost.** Its clients must use TLS, unless it has `--tls-terminated-by-proxy`.
