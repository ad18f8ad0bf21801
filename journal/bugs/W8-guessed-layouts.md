# W8: `load` guessed and exited with 0

**Found by** a model, as a tester. It dropped rows above a second header, chose the wrong separator, loaded headers as
data, and misread dates, durations and decimal commas.

**Fix.** A row is skipped only if it cannot be data, and any doubt is an error that names an option. [Reading files
without guessing](../input-detection.md) has the causes and the rules.

**Tests.** `HeaderDetectionTest`, `TextInputTest` and `ParquetInputTest`. Each of the ten cases of kind `wrong` loads
its expected rows or fails with its accepted message.

**Cost.** Some files that loaded now need an option.
