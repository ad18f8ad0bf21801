# N20: a load with a non-ASCII ID doubled its rows after an upgrade

**Found by** a model, as a tester, with `load --load-id köln-09` without a locale.

**Cause.** Earlier commands sent U+FFFD for each non-ASCII byte. Since D20 the ID is decoded correctly, and matched
no stored load.

**Fix.** `LegacyLoadIds` refuses an unknown ID with 23505 if an earlier release committed its U+FFFD form, unless the
load replaces that one. The message names the stored ID. Several IDs share one form, so it cannot serve as an alias.

**Test.** `LegacyLoadIdsTest.refusesUnknownIdWhoseLegacyFormExists`. Only the case was seen to fail without the fix.

**Cost.** The repeated command fails where it used to succeed, and a new load whose ID has the same form needs another ID.
