# S2: failed logins were neither logged nor throttled

Found by a model, as a tester.

- **Cause.** Nothing counted failures, and a verifier could name any iteration count, which an HTTP login then computed.
- **Fix.** `LoginThrottle` limits failures on both ports, which log them. A verifier may have 100,000 iterations.
- **Tests.** `ExposedBrokerTest.logsAndThrottlesFailedLoginsOfBothPorts` and `refusesCostlyAndMalformedVerifiers`.
- **Cost.** A user with a costlier stored verifier must set the password again to use HTTP.
