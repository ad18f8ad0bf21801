# D15: a wrong clock or `retention_days` deleted rows for good

Found by a model, as a tester.

Retention deleted files as soon as the leader's wall clock said so. Removed rows now stay restorable for a grace period that no single
clock can shorten ([design](../grace-period.md)). It costs their disk space for 24 hours. Test: `GracePeriodTest`.
