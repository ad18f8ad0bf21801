# C28: one view made pg_class fail

Found by a model, as a tester.

- **Symptom.** A view grouped by the local day and the UTC day made `pg_class`, `pg_attribute` and the view itself fail in UTC sessions.
- **Cause.** The view's text was bound in the reader's zone, where its two keys became one.
- **Fix.** A view is bound in the zone in which it was created; see [time zone rules](../time-zone-rules.md).
- **Test.** `SessionSafetyTest.viewOfTwoTimeZonesIsListedInAnyZone`, written after the fix.
