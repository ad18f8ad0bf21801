# C16: the console drew misleading charts and health states

Found by a model, as a tester.

It drew any result as one line, and left a query running at log-out. The [design](../console-and-clients.md) has the changes.
Test: `ConsoleTest`. No independent tester has checked them in a browser.
