# A read-only session wrote after a SET in the same request

**Found by** a model, as a tester of sessions.

**How it showed.** With `default_transaction_read_only` on, `SET default_transaction_read_only = off; INSERT …` added its row. PostgreSQL refuses it with `25006`, since the request is one transaction.

**Cause.** `transaction_read_only` follows the default until something sets it. `BEGIN` did, but an implicit transaction did not.

**Fix.** A change of the default first fixes the mode of the current transaction. As in PostgreSQL, turning it on does not affect the rest of its request either.

**Test.** `RequestOutcomeTest.defaultAccessModeAppliesFromTheNextRequest`, with `SET`, `RESET`, `SET SESSION CHARACTERISTICS` and `set_config`.

**Cost.** None. The setting guards against mistakes, and any session may turn it off; privileges were never affected.
