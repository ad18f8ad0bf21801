# D20: arguments depended on the locale

**Found by** a model, as a tester. Under cron, each non-ASCII byte of an argument or environment variable became U+FFFD.
Different load IDs and passwords were then equal.

**Cause.** The JVM decodes them, and file names, in the locale's encoding, which is ASCII if no locale is set or
installed.

**Fix.** `bin/skipline` sets `LC_ALL=C.UTF-8` unless a UTF-8 locale is in effect. `CommandLines` refuses U+FFFD in an
argument, a `SKIPLINE_` variable or `PGPASSWORD`, which covers bytes that are not UTF-8 and systems without that locale.
It also makes the root locale the default. File paths and Hive partition values that are not UTF-8 are refused too.

**Tests.** `CommandInputTest.readsArgumentsAndEnvironmentAsUtf8InAnyLocale`. The cases are
`posix_locale_corrupts_arguments` and `commands_depend_on_process_locale`. Without the fix, only the cases were seen to
fail. They pass now.

**Cost.** Arguments must be UTF-8, even in a Latin-1 locale. SQL with a real U+FFFD must come from `-f` or standard
input. A non-ASCII `SKIPLINE_SECRET` that was read without a locale now gives another key.
