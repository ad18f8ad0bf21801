# W14: `skipline sql` used the client machine's time zone

**Found by** a model, as a tester. The same query or COPY gave other results than in psql, and `options=-c TimeZone=…`
in the URL was ignored.

**Cause.** pgjdbc always sends the JVM's default zone as a startup parameter, which overrides `options`.

**Fix.** `ConnectionUrl` makes UTC the JVM's default, and applies a zone in the URL's `options` with SET. The user's default
zone comes from the reported parameter `skipline.user_time_zone` (`SessionStateTest`, an expected failure before). A startup option
was rejected, since poolers refuse unknown ones.

**Test.** `CommandInputTest.ignoresTimeZoneOfClientMachine`. Both cases are named `sql_command_uses_client_time_zone`.
Without the fix, only the cases were seen to fail. They pass now.

**Cost.** Scripts that relied on the machine's zone must set one.

**RESET.** It still gave UTC, because it restores the startup parameter. If the session's zone is not UTC, `sql` now logs in
a second time with that zone as the parameter, which needs no change on brokers. `CommandInputTest.resetsToTimeZoneOfUserOrUrl`
replaces the expected failure, and was seen to fail without this.
