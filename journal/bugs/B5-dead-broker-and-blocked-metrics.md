# B5: a dead broker vanished from the metrics, and `/metrics` blocked without a catalog

**Found by** a model, as a tester. No alert on `skipline_node_up == 0` or `skipline_catalog_up == 0` could fire for these failures.

**Causes.** The leader listed only brokers that had reported within 4 s. A scrape waited 10 s for the catalog, which is Prometheus's default timeout.

**Fix.** Every member remembers the brokers that called it, for an hour, and the leader lists the silent ones as `down`, also after a failover.
A scrape waits 5 s.

A scrape with a user's password got status 503. After 5 s it is now checked against the last known password. That may have been revoked, so the
response has only `skipline_catalog_up 0`, which `/health/ready` tells anyone. `PausedCatalogTest.scrapeWithPasswordReportsOnlyTheCatalog` failed without this.

**Tests.** `CatalogLeadershipTest.reportsADeadBrokerAcrossAFailover` and `reportsALostCatalogWithinTheScrapeTimeout`.
Only the case `monitoring_misreports_cluster_state` was seen to fail without the fix; it now passes.

**Cost.** A broker that was stopped on purpose is listed as down for an hour. `finalize-upgrade` ignores it.
