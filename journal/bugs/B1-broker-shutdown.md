# B1: a stopping broker cut off HTTP statements and accepted new ones

Found by a model, as a tester.

- **Cause.** The two ports drained one after the other: the PostgreSQL port for 15 s, while HTTP still accepted requests, and then HTTP for 5 s.
- **Fix.** HTTP refuses new requests from the start of the shutdown, and both ports share the 15 s.
- **Test.** `BrokerShutdownTest`.
- **Cost.** A broker with a long HTTP statement takes 10 s longer to stop.
