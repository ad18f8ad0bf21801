# N61: a correction of the time zone was ignored after an upgrade

**Found by** a model, as a tester. An earlier release read a load in `Asia/Tokyo`. The same bytes in UTC were
acknowledged as a repetition, and the wrong times stayed.

**Cause.** [N19](N19-legacy-client-time-zone.md) takes a COPY in UTC for an unchanged `sql` command from any zone.

**Fix.** The two cannot be told apart. In a table with a date or timestamp column, a live load now matches only under
names of UTC, and the others get 23505 unless they replace it.

**Test.** `ContentDigestsTest.liveLoadWithTimesIsNotRepeatedInAnotherZone`. Only the tester's script was seen to fail
without the fix. It passes.

**Cost.** The unchanged `sql` command gets 23505 too, until it names its former zone.
