# D8: resending a load without replicas repaired nothing

**Found by** a model, as a tester.

**Symptom.** The resend reported success while queries kept failing. Dropping or replacing the load, and draining, failed too.

**Cause.** A known load ID was taken as proof that the rows exist, and nothing could remove an unreadable file.

**Fix.** A resend checks the load's files and replaces a lost load. `DISCARD LOST FILES` removes those that hold other rows too. See [the design](../replica-safety.md#lost-files).

**Test.** `LostFileTest`. There is no case script.

**Cost.** A resend asks the nodes that hold the load.
