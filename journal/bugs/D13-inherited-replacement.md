# D13: an unrelated load inherited a failed load's replacement

Found by a model, as a tester. It has one cause and one fix with [D22](D22-failed-load-settings.md). The test is `LoadIdTest.failedLoadUsesUpItsSettings`.
