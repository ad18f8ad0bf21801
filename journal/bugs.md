# State of every known bug

Models found all of these. Each has a file in [bugs/](bugs). D is lost data, W a wrong answer, S security, C a crash or hang, B another
broken promise, J and L what the journal and manual admitted, R a bug of the [unreleased tree](choice-of-base.md) (the *base*), and N, K and V
later finds. "Fixed earlier" means that the base had the fix. A *case* is the finder's script, which exits with 0 if it passes, 1 on the
defect and 2 if its set-up fails. An empty cost was not measured.

| ID | State | Test | Case | Cost |
|---|---|---|---|---|
| D1, D2, D5 | fixed earlier | StorageNodeIdentityTest, DriveTest | 01, 08 pass; 03 passes (two earlier set-up failures: machine too slow) |  |
| D3, D4, D6 | fixed earlier | CatalogRestoreTest, CatalogMemberTest, CatalogSimulationTest | 02, 04-07 pass | see journal |
| D4, new form (an emptied holder hid its successors from a restore) | fixed | RestoreHistoryTest.emptiedHolderDoesNotHideTheSuccessorsOfItsSet (seen failing; simulation only) | none | such a restore needs nearly all storage nodes |
| D7, D8, W1, C4, C7 | fixed earlier | StorageNodeIdentityTest, MissingVolumeTest, LostFileTest, FileIdentityTest, LocalReaderTest, RunFileTest | none |  |
| D9 | fixed earlier | CatalogMemberTest.keepsTheLogWhenTheTermFileIsTruncated | none | none |
| D10, D16, S1, S2, C15 (drivers) | fixed earlier; tests pass | LoadIdTest, HttpApiTest, ExposedBrokerTest, JdbcOptionsTest, DriverTest | none run |  |
| D11, C12, C13 shards | fixed earlier, verified | LoadIdTest; LateRowsTest, StagedCommitTest; LoadTest.combinesShardsOfSeparateCommands |  |  |
| D12 D14 W7 W8 C13 C15 (Parquet) | fixed earlier, verified | LoadCommandTest, HeaderDetectionTest, ParquetEncodingTest | telecom 25/25 (options named by the 4 accepted errors not rerun); files/ as expected, except brotli.parquet: its nested column is refused by name |  |
| D15 | fixed earlier | GracePeriodTest | none | disk space for 24 hours |
| D17 | fixed | MediumDamageTest (skipped without mount privilege) | defect, then pass | checks read the disk |
| D18 | fixed where detectable; the rest is a limit in the manual | CommandInputTest.signalToPipelineCommitsNoRows | pass | 200 ms per `sql` COPY |
| D19 | fixed | CatalogLossTest.membersKeepTheirLogsThroughSyncErrors (seen failing); the cluster ID part has no test | both pass (on the base too, though logs were discarded there) | log is read once more at each opening; bin/test installs gcc |
| D20 | fixed | CommandInputTest.readsArgumentsAndEnvironmentAsUtf8InAnyLocale | both pass | arguments must be UTF-8 |
| D21 | fixed | TextMisreadTest.refusesInputAndNamesCause, CommandInputTest.inputOfZeroBytesReplacesNoLoad | both pass | an empty input cannot replace a load |
| D22, D13 | fixed, by refusal | SessionSafetyTest.retryOfFailedLoadNeedsAllItsSettings, copyInFailedTransactionUsesUpItsSettings | status 2 (it expects no refusal); adapted copy 0 | A retry repeats its SETs. One step of LoadIdTest.failedLoadUsesUpItsSettings asserted the bug and now expects 55000 |
| D23 | fixed | SessionSafetyTest.timeoutEndsDropThatWaitsForTheCatalog | pass | None measured |
| D24 | fixed | LoadOutcomeTest.cancelledShardIsNotCommitted | one passes; the other has status 2 since D32's fix, and passes with `AWAIT_SHARDS` before each `COMMIT` | catalog command |
| D25 | fixed | LoadOutcomeTest.divisionAmongShardsIsNotPartOfTheContent, ContentDigestsTest | pass | new digests; a lone differing shard waits 20 s for 23505; a removed legacy ID refuses over 20 files |
| D26 | fixed earlier | RestoreHistoryTest.abandonedMarkerIsNotReplayed | original 2, adapted passes | a restore needs every holder's address |
| D27 | fixed | RestoreHistoryTest.nodesJoinASecondRestoreThatRanWithoutThem, .singleNodeWithoutMarkersShowsWhichGenerationIsUsed (both seen failing) | pass | the version may jump twice |
| D28 | fixed | TombstoneExecutorTest (not run without the fix); the leader's check before a drop and the drain race have no test | pass on base and after | a move reads 3 copies, not 1 |
| D29 | fixed (refused) | CommandInputTest.refusesCopyThatWouldMissItsRows | pass | one COPY FROM STDIN per run |
| D30 | fixed where detectable; the rest is a limit in the manual | ParquetDamageTest.damagedFooterChangesNoRow | pass |  |
| D31 | fixed | LoadOutcomeTest.delayedStatementKeepsLaterLoadWithTheSameId | status 2 on the base; adapted copy passes with AND without the fix | 55000/40001 for racing replacements |
| D32 | fixed, by refusing shards without `AWAIT_SHARDS` | LoadOutcomeTest (seen failing) | none | an upgrade step |
| D33, L2 | fixed | RestoreHistoryTest.changeWithoutMarkerIsNotAcknowledgedAndItsBackupIsNotExtended, .nodesJoinASecondRestoreThatRanWithoutThem (seen failing) | pass | DDL fails while all storage nodes are down |
| D34 | fixed earlier | RestoreHistoryTest.changeWithoutMarkerIsNotAcknowledgedAndItsBackupIsNotExtended | pass | none |
| D35 | fixed | RestoreHistoryTest.emptyCatalogServesOnceTheForeignNodesAreEmptied (seen failing), CatalogLossTest.emptyCatalogRemembersThatItNeedsARestore | pass | stopping a stray node no longer unblocks an empty catalog |
| D36 | fixed | RestoreHistoryTest.damagedMarkersAreReplaced (seen failing) | original 2, adapted passes | holders read up to 256 KiB/s |
| D37 | fixed | LoadOutcomeTest.acknowledgedIndexSurvivesCancellationOfAnotherBuild | pass | IF NOT EXISTS waits for the build |
| W2, W3, W4 | fixed earlier | RewriteDifferentialTest | none | |
| W5, W6 | fixed earlier | TimeZoneRulesTest, the differential tests | 13 of 13 pass | |
| W9 | fixed, except behind caches that the scrubber cannot evict | MediumDamageTest, SegmentCorruptionTest.changeUnderTheMappingIsNeverReturned, CheckedRangeTest, ParquetDamageTest | both: defect, then pass | range count 0.27 to 0.45 ns/row; 512 KiB per reading thread; see docs/performance.md |
| W10 | fixed (earlier; multi-block frames added) | ParquetDamageTest.readsHadoopLz4Frames | pass |  |
| W11 | fixed | RequestOutcomeTest.refusedExtendedCopyGetsOneReadyForQuery | pass | The error follows the client's first copy message |
| W12, J3 | fixed | FilterTranslatorTest.overflowRaisesTheErrorOfTheEvaluator | pass | more planning; an index on a wrapped column may go unused |
| W13 | fixed earlier | RegexDifferentialTest.chosenPatternsAgree | pass |  |
| W14 | fixed | CommandInputTest, SessionStateTest | both pass | a reported parameter; a second login outside UTC |
| W15 | fixed | TextMisreadTest | three pass | uneven trailing separators refused; 1 wire member |
| W16 | fixed | TextMisreadTest, ParquetDamageTest.refusesDateOutOfRange | five pass |  |
| W17 | fixed; five BIG5 codes keep their characters, where PostgreSQL stores U+FFFD | TextMisreadTest.resolvesEncodingAsPostgresDoes, .preservesDuplicateBig5Codes (seen failing) | both pass | `UTC+3` refused |
| W18 | fixed | RestoreHistoryTest.refusesBackupOfAnotherCluster, .backupWithoutNodesNeedsTheMarkers (both seen failing) | original 2, adapted passes | a catalog that never had a storage node needs --accept-data-loss |
| W19 | fixed | SessionTest.volatileOutputRunsOnlyForRowsWithinLimit, SessionStateTest | pass | a filter with a side effect runs row by row |
| W20 FORCE_NULL | fixed | SqlCommandTest.appliesColumnListOptionsOnlyToNamedColumns | its line is ok; the script exits 1 on three HTTP lines |  |
| W20 (protocol) | fixed | RequestOutcomeTest.repeatedParameterHasOneType, HttpApiTest, SessionSemanticsTest | pass | one more catalog read; two more binding passes if inference fails |
| W20 (queries) | fixed | RewriteDifferentialTest, SubqueryGroupKeyTest | pass | some grouping sets are refused |
| W21 | fixed earlier | RestoreHistoryTest.clientFollowsNeitherASiblingRestoreNorAnotherCluster | new_cluster passes; forced_restore: original 2, adapted passes | such a broker needs a restart |
| W22 | fixed | ParquetDamageTest, TextMisreadTest.readsLeadingRowsThatExceedOneBlock | both pass | 1 wire member |
| S3 | fixed | SessionSafetyTest.commitChecksPrivilegesAgain, commitChecksTheUserOfEveryShard | pass | New catalog command |
| S4 | fixed | AppliedLogTest, SessionSafetyTest.catalogRefusesOversizedDefinitions | pass, also before; adapted copy (replay of 280 MB from f259730 at 256 MiB) 0 | A view's definition is at most 512 KiB |
| S5 | fixed | ClusterReconfigurationTest.addsOptionsToSavedOptions | pass | edit cluster.json to remove an option |
| S6 | fixed | DataDirectoryPermissionTest (not run without the fix) | none |  |
| C1, C2, C3, C5, C6, C10 | fixed earlier | see journal/bugs; C10's index XX000 checked by reading only | seqs_table.parquet not rerun |  |
| C1 (stalled readers) | a cause fixed; the one failure did not recur, but the peak under CPU starvation fell from 470 to 383 of 512 MiB | DistributedScanTest.rowStreamIsChargedForOnePageAtATime | none | fewer overlapping fetches |
| C8 | [fixed](bugs/C8-restarts-and-restores-that-never-serve.md); moved members need `admin restore` | CatalogLossTest, MovedMembersTest | 09-12 pass | one more call per restore |
| C9 | fixed (readiness was already) | CommandInputTest.serverIgnoresSighup, ClientTlsTest; the rolling-restart snippet is untested | none | One handshake at start |
| C10, rollup | fixed earlier | RewriteDifferentialTest.rewrittenQueriesMatch (read, not run) | No case | None |
| C11 | fixed earlier | AccessPathTest.rollupErrorLeavesItsLoadUncovered (passes) | No case | Uncovered loads are scanned |
| C14 | stall and read-only drive fixed earlier; refusals not reproduced (no test) | DriveTest, LoadFailoverTest | none |  |
| C16 | fixed earlier | ConsoleTest | none | |
| C17 | fixed; file and load records have no size limit | MaterializedViewTest.deepestViewsSurviveLoadsAndRestart, CatalogCodecTest, DefinitionLimitsTest | pass, also the upgrade of a blocked cluster | definitions are limited to 128 MiB |
| C18 | fixed | DistributedScanTest.failsWhenEveryReplicaIsSilent, .readsLostReplicaThatAnswersAgain | pass | error for down, silent replicas takes up to 1 s |
| C19 | fixed (cases earlier, two more of the kind now) | RetainedMemoryTest.statisticsRetainNoGroupingKey, .suspendedResultIsChargedEvenIfItIsCached | 3 pass | cached results are charged per reader |
| C20 | fixed earlier | MarkerHolderTest.servesWithoutTheNodeThatStoppedLast | pass | none |
| C21 | fixed | MaterializedViewTest.sketchesOfManyGroupsFitTheHeap, .textFunctionCoversCompactedLoads, .statesThatOverflowWhenMergedDoNotBlockCompaction | All five 0 (sketch_view as a stricter copy); upgrade 0 | One more sort above 8 MiB of groups; fewer concurrent rollup builds; slower backfill with sketches. Not measured |
| C22 | fixed (cases earlier, one more now) | RetainedMemoryTest.correlatedSubqueryChargesItsOuterValues | 2 pass |  |
| C23 | fixed | CancellationTest.timeoutEndsWaitForCatalog, PausedCatalogTest | both pass | a virtual thread per statement; 40003 if the catalog is silent |
| C24 | fixed | LoadOutcomeTest.everyShardReportsAPermanentRefusal | both pass |  |
| C25 | fixed (all three) | RoleRepairTest.campaignsAgainAfterAFailedWriteOfTheTerm; CatalogLeadershipTest.replacesALeaderWhoseDiskHangs; StallDetectorTest; ConfigurationFileTest; MemberChangeTest.memberWithADamagedConfigurationRecoversFromTheOthers | 3 pass | One more durable write per election; reflection into Ratis |
| C26 | fixed | MemberChangeTest.storageNodeLearnsMembersWithoutAFailover, .addedMembersVoteOnceTheChangeReturns; RoleRepairTest.votesBeforeItsLogListsIt | Adapted copies (an unadded member is 503). storage_nodes_miss: pass. added_member: the first fix timed out once and failed once; with the second (a234245) it passes, in one run of three trials | A heartbeat field; set-members waits for every running member |
| C27 | fixed | RepairSchedulingTest.electionsDoNotRestartTheRepairDelay | elections: defect, then pass; both nearly_full pass on base |  |
| C28 | fixed earlier | SessionSafetyTest.viewOfTwoTimeZonesIsListedInAnyZone | 0 |  |
| C29, J6 | fixed | LeaderConnectivityTest, ConnectivityMonitorTest | pass; new script: pass | Two new calls, one per follower and second |
| C30 | fixed | MemberChangeTest.refusesASecondNameOfAMember | pass | One call per added member |
| C31 | fixed | LoadOutcomeTest.refusesLongIdsOfRemovedLoads | pass |  |
| B1 (load) | not reproduced; close order corrected | none | passes before and after |  |
| B1 (broker) | fixed | BrokerShutdownTest | pass |  |
| B2 | fixed | ClusterReconfigurationTest.restartsAndStartsWithoutDrainedNode | pass |  |
| B3 (memory parts) | fixed earlier | RetainedMemoryTest.join*, .topGroups* | 3 pass |  |
| B3 (guards) | fixed for uncorrelated subqueries in WHERE and aggregates in HAVING; joins and correlated EXISTS open after failed attempts | ConjunctOrderTest, SessionSemanticsTest (expected failures in both) | pass | a failing query may run three times |
| B4 | fixed | SessionTest.acceptsDeallocateBetweenDefinitionAndCommit, showsPasswordEncryptionForPsql | both 0 |  |
| B5 "healed" | fixed | RepairSchedulingTest.clusterIsNotHealedBeforeItHasTheRaisedReplicaCount | check 1 clean; script exited 1 at 37c183f on checks 2 and 3 (metrics) |  |
| B5 (log) | fixed | RequestOutcomeTest.disconnectDuringResultIsRecordedAsFailure | pass |  |
| B5 (dead broker, /metrics) | fixed | CatalogLeadershipTest.reportsADeadBrokerAcrossAFailover, .reportsALostCatalogWithinTheScrapeTimeout | pass | A retired broker is "down" for an hour |
| B6 | fixed (no load over 256 shards was run to its commit) | CommandInputTest | pass |  |
| B7 | fixed, except sum of a floating-point key | MaterializedViewTest.viewAnswersAggregatesOfKeysAndCaseBranches | 0 | None |
| B8 | fixed | LoadOutcomeTest.indexBuildThatCannotBeUndoneReportsUnknownOutcome, idleLoadDoesNotKeepUnusedNodeFromDraining | both pass (the index case also on the base) | one RPC |
| J1, J4 | see W9; D19 and C25 | | | |
| J2; J9 (two tests) | fixed | SharedCacheTest, ReadFailureTest | none |  |
| J5 | reproduced, fixed | PartialPartitionTest.brokerRelaysForNodeThatNoPeerReaches, PartitionedCompactionTest | own script: defect, then pass | brokers relay |
| J7 | drain reproduced and fixed; lost runs fixed earlier; slow replacement not reproduced | LoadFailoverTest | own script: defect, then pass |  |
| J8 | fixed | SessionSafetyTest.droppedUserCannotFinishCopyAndIsDisconnected, QueryLogTest.nextProcessLogsStatementsThatRanAtCrash (no real crash) | none | One synced file per second |
| J9 SegmentCorruptionTest | fixed | SegmentCorruptionTest.mutatedSegmentsFailOnlyFormatAndBoundsChecks | none |  |
| J9 (HistoryChecker, SecuredClusterTest, differential tests) | fixed | HistoryCheckerTest, SecuredClusterTest, ScanOutcomeDifferentialTest | none |  |
| L1 | kept, since its removal caused R1 | CatalogRollbackTest | none | availability |
| L3 | not attempted | | | |
| R1 | fixed | RecoveryStepTest.restartedMemberWaitsForTheAbsentOne (seen failing), CatalogMemberTest.twoMembersWaitForWhatOnlyTheThirdHas | none | L1 returns; five members, most of them empty, wait for all five |
| R2 | fixed, unless no node has spill space for a copy | StageRecoveryTest, ResultFailoverTest | none | the first row waits for a copy on the broker's disk, or two on storage nodes |
| R3 | fixed. The journal shows that the base already had the fix for CI's failure (class loading without descriptors). Same kind, new: zstd/Snappy native loading | DescriptorExhaustionTest (seen failing); FileIdentityTest passed every run | none | two libraries unpacked at start |
| R4 | not reproduced (30 clients, all within 0.7 s) | CancellationTest with -Dcancellation.clientCount=30 | none |  |
| N1 | fixed | ContentDigestsTest (only the case seen failing) | pass | a third input hash |
| N2 | fixed | LoadOutcomeTest.restoresInReverseOrderKeepUnrelatedLoad | pass |  |
| N3 | fixed | LoadOutcomeTest.resendAfterLongerRetentionLoadsTheExpiredRows, RemovalLineageTest | adapted (--replace), pass | a field per load |
| N4 | fixed | LoadOutcomeTest.reloadAfterRestoreFillsAddedColumn | adapted, pass |  |
| N5 | fixed | LoadOutcomeTest.resendsTwoLoadsWithLostFilesAndMergedProjections; removalWithLostFileDoesNotReplaceIntactLoad (run only with the fix) | pass |  |
| N6 | fixed | LoadOutcomeTest.concurrentOverwritesOfAnUnusedIdSucceedOrMayBeRepeated (run only with the fix) | pass | loser gets 40001 |
| N10 | fixed, except for fixed offsets that no region has | MaterializedViewTest.pgDumpKeepsTheTimeZoneOfAView, EarlierViewTest | pass | option WITH (timezone) |
| N11 | fixed | MaterializedViewTest.viewHasCharColumns | 0 | None |
| N12, N13 | fixed | RewriteDifferentialTest, SqlFeatureDifferentialTest | not rerun | |
| N14 | fixed | RetainedMemoryTest.groupsThatGrowWhenDecodedAreStreamed | pass | such a merge uses one thread |
| N15 | fixed | RemovalLineageTest.restoreKeepsLoadOfSeparateLineageAfterPurge | pass | roots in load records |
| N16 | fixed | RemovalLineageTest.delayedDropKeepsRestoredLoad | not rerun | a catalog field |
| N17 | fixed | RemovalLineageTest.restoreAfterRefusedResendLeavesLoadComplete | pass | a field per commit |
| N18 | fixed | RemovalLineageTest.openLoadAvoidsDrainedNodes | not rerun | |
| N19 | fixed | ContentDigestsTest | rows correct | a COPY under an earlier release's ID is hashed about 630 times |
| N20 | fixed, by refusal | LegacyLoadIdsTest | rows correct; it expects no refusal | |
| N21 | fixed | ClusterLayoutTest | pass | |
| N22 | fixed | LoadIdTest.undoneResetDoesNotAllowLoadWithoutId | pass |  |
| N23 | fixed, for up to nine forced restores by f259730 | RestoreHistoryTest (seen failing) | none | versions start higher after a forced restore |
| N25 | fixed | DeletedDirectoryTest, RestoreHistoryTest | pass; durability/06 used this fault, and passes as an adapted copy | a listing per marker write |
| N24 | fixed | RestoreHistoryTest.refusesUncheckedBackupWhileKnownNodesAreStopped | not rerun | a forced restore needs one known node |
| N26 | fixed | HttpShutdownTest | none | a stop waits for unread responses |
| N27 | fixed | SharedCacheTest.cacheNodeIsUsedAgainAfterFailedProbe | none | |
| N28 | fixed | CachedStatisticsTest | none | none |
| N29 | fixed | BrokerRelayTest | none | none |
| N30 to N33 | fixed; N33 only for SQL cursors | SessionSemanticsTest | N30 passes |  |
| N40 | fixed | DistributedScanTest.readsWhicheverLostReplicaAnswersFirst | 3 of 7 rounds failed, then none | none |
| N41 | fixed | BrokerMemoryTest.firstAndLastValueSpillALargePartition | none | none |
| N42 | fixed | ScanOutcomeDifferentialTest | none | a hash entry per group and value |
| N50, N51 | fixed | OperandTypeTest (seen failing) | pass | a view whose comparison binds differently is not used until it is created again |
| N52 | fixed | OperandTypeTest | none | `numeric` states are stored as text |
| N60 to N62 | fixed | RemovalLineageTest, ContentDigestsTest, LoadIdTest | pass |  |
| N70 | fixed | ConnectivityMonitorTest | pass | a ping per node and second |
| N71 | [fixed](bugs/N71-refused-loads-exhaust-marker-reserve.md) | FullDiskTest, MarkerReserveTest | changes_use_up_marker_reserve fails before and passes now | most changes are refused while the reserve is in use |
| N80 | fixed | RepairSchedulingTest.dropsSurplusReplicasWithoutAbortingMaintenance | pass | none |
| N81 | fixed | HungDiskTest | pass | call file.pingDrive; a rewrite fails if its input's only replica stalls |
| N82 | fixed | QueryLogTest.hungWriteBlocksNoAppendAndBoundsTheBacklog | pass | log lines can be dropped during a hang |
| N83 | fixed | SplitSpoolTest, HungDiskTest | text passes | a thread handoff per 480 KiB of text, a few per 128 KiB of Parquet |
| N90 | fixed | BucketRoutingTest | none | one disk serves a cold lookup |
| N91 | fixed | NodeHealthTest.failedStartLeavesNoReadyFileOfEarlierRun | none | none |
| N92 | fixed | DriveTest.runningNodeRefusesVolumeWithoutItsIdentity | adapted (it restarts the node), pass | a new volume needs a restart |
| N93 | fixed; equal parameters match a key, as in PostgreSQL 15's custom plans | SubqueryGroupKeyTest (seen failing) | generated queries | some grouping sets are refused |
| N94 | fixed | SessionStateTest | not rerun | none |
| N95 | fixed at the second attempt | TaskAdmissionTest (seen failing), StageRecoveryTest | none | a map entry per held result |
| N96 | fixed | ConnectionUrlTest (seen failing) | none | up to 10 s per unreachable host |
| N120, N124 | fixed | LoadRetryTest (seen failing), LoadIdTest | none | a new load under a failed load's ID must reset its replacement |
| N158 | fixed | MarkerServiceTest (seen failing) | none | a node with a hung disk stops up to 10 s later |
| N159 | fixed | UntrackedFileTest (seen failing) | none | none |
| N160 | fixed | TextMisreadTest.resolvesTimeZoneOrNamesAmbiguity (seen failing) | none | ambiguous zones are refused |
| N161 | fixed | TextMisreadTest (seen failing) | none | a text partition `NULL` needs `--null` |
| N162 | fixed | LoadCommandTest.refusesFilesOfTableWithLog, .refusesUncommittedJobOutput (seen failing) | none | a list of a lake table's files needs `--current-files` |
| N260 | fixed | DriverTest.restoresDumpOfTable (seen failing) | pass | none |
| N150 | fixed | RollupMatcherTest.localDayKeyOfUtcTimestampPreservesLocalDays (seen failing) | none | none |
| N151 | fixed | CatalogStateTest.partialRemovalFailsIfBackfillIndexedItsRows (seen failing) | none | `DISCARD LOST FILES` derives more parts |
| N156 | fixed | CatalogStateTest.restoreFailsIfAnotherRestoreRevivedItsIndexRows (seen failing) | defect, then pass | a retry |
| N180 | fixed | SessionSemanticsTest.parameterTypeDecidesWhetherTrailingSpacesCount (seen failing) | generated queries | a padded `text` parameter no longer matches a `char(n)` |
| N210, N211 | fixed | SessionTest (seen failing) | none | none |
| N212 | fixed for up to 32 loads at once | RemovalLineageTest (seen failing; one expected failure) | none | a copy per load whose stray rows expire |
| N220 | fixed for new loads | ParquetInputTest.storesCharValuesWithoutPadding (seen failing) | pass | a pass over `char(n)` values |
| N230, N231 | fixed with K4 | GroupKeyDifferentialTest (seen failing), SubqueryGroupKeyTest | pass | |
| N240 | fixed | DriveTest.recreatesMarkerDirectoryOnCopyOfItsVolume (seen failing) | none | none |
| N261 | fixed | BackupFileTest (seen failing) | none | none |
| N250 | fixed | ArrayCastTest (seen failing) | pass | up to two more passes over the array |
| N270 | its fix was replaced by that of K1 | RecoveryStepTest, CatalogMemberTest | | |
| N271 | fixed | RestoreHistoryTest (seen failing), CatalogRestoreTest | not rerun | a snapshot field after a forced restore |
| N232, N237 | fixed with K5 | StringTypeDifferentialTest (seen failing) | pass | |
| N233 | fixed | StringTypeDifferentialTest, SessionSemanticsTest (seen failing) | pass | |
| N282 | fixed | FailureDetectorTest (seen failing) | none | |
| N290 | fixed: expressions are timed on a sample, and a build that far exceeds its prediction is stopped. A model tester found it. | LearningTest | none | |
| N300 | [fixed](bugs/N300-unsent-shuffle-responses.md) | ResponseWindowTest | not rerun | |
| K35 | [fixed](backups.md) | RepositoryRaceTest (seen failing) | none | a list of keys per `expire` |
| K36 | [fixed](backups.md) | BackupStateTest, RestoreHistoryTest (seen failing), BackupTest | none | only an unused cluster accepts such a backup |
| Ten faults of unreleased backups | [fixed](backups.md#faults-of-this-code) | RepositoryRaceTest, BackupProtocolTest, StoreLocationTest (seen failing; two faults have no test) | none | a few more listings per command |
| N302 | [fixed](per-key-work.md): a distinct count merged by value was too low after a node died and the repeated scan spilled. A model found it by reading. | StageRecoveryTest (seen failing) | none | |
| N310 | [fixed](bugs/N310-compressed-rerun-without-suffix.md) | CompatibilityTest (seen failing), UnrecognizedRerunTest | none | |
| N311 | fixed; an added member that starts late belongs to K1 | MemberChangeSimulationTest (seen failing), RemovedMemberTest, RecoveryStepTest | none | up to 3 s at a start without a marker holder |
| N312 | fixed: [the advisor built and dropped one rollup without end](bugs/N312-advisor-rebuilds-a-redundant-rollup.md) | `SelectorTest.rollupThatIsLargerThanPredictedIsNotDroppedAndChosenAgain` | none | A rollup that is larger than predicted stays until it is displaced |
| N330 to N335 | [fixed](delete-check.md) before `DELETE` was released | DeleteTest, LiteralsTest, QueryLogTest, IndexSelectorTest (seen failing) | none | |
| L4 | open: [a large DELETE stalls reads](catalog-scale.md) | none | none | |
| ExchangeTasksTest, CpuSchedulerTest (CI) | fixed: a slot's wait went uncounted if the slot was freed before the thread began to wait; a test assumed that a spinning task never lacks its core for a tick | the same | | |
| N303 | [fixed](backups.md); a model found it in review | RepositoryRaceTest | none | |
| K2 | fixed | StorageFormDifferentialTest (seen failing), RollupSemanticsTest | pass | affected rollups are rebuilt |
| K3 | fixed | TopBoundDifferentialTest (seen failing) | pass | one more scan for a descending `percentile_cont` of floats |
| K4 | fixed | GroupKeyDifferentialTest (seen failing) | pass | a few rare keys are refused |
| K5 | fixed | StringTypeDifferentialTest (seen failing) | pass | upgrade steps |
| K6 | fixed; a `--decimal-separator`, `--time-zone` or `--null` meant for another column is undetectable | OptionScopeTest (seen failing) | pass, with the option that the error names | some real epochs need a column list |
| K7 | fixed | LoadRerunTest (seen failing) | none | |
| K9 | fixed | HttpFramingTest (seen failing) | pass | large HTTP/1.0 responses are spilled |
| K10 | fixed | ParquetCopyMemoryTest, ParquetCopyTest (seen failing in part) | 3 pass | no page index |
| K11 | fixed | CsvFormulaTest (seen failing) | none | |
| K12 | fixed | ConsoleTest, MetadataPrivilegeTest (seen failing), RevokedTokensTest | none | a Raft entry per logout |
| K13 | fixed | CpuAccountingTest, StatementUsageTest, HealingTest (seen failing) | none | a small frame per request |
| K14 | fixed; the original failure was not repeated | HungDiskShutdownTest (seen failing) | none | exit takes up to 25 s on a hung disk |
| K15 | fixed | MarkerServiceTest, DriveCloseTest (seen failing) | none | a read lock per write |
| K16 | fixed | LateRowsTest (seen failing), RetentionPendingPartsTest | none | expired days wait for the rewrite of stray parts |
| K20 | fixed | ExchangeTasksTest (seen failing), FragmentQueueTest | pass | preempted tasks restart |
| K21 | fixed | FrameWriterTest (seen failing) | pass | |
| K22 | fixed for a local reproduction; not repeated at scale | StageAdmissionTest (seen failing) | none | |
| K34 | fixed | DriverTest.restoresDumpWithRows, ClusterLayoutTest, DistributionTest | | |
| K24 | fixed | ThreadPriorityTest | none | |
| K33 | fixed | ConsoleTest; the colors, the column order and the gaps of lines have no assertion | | |
| K32 | fixed | SwitchLayoutTest (seen failing) | 5 pass | |
| Lead (historyVerified) | not reproduced; one window closed by reading, untested | CatalogLossTest.resumedLeaderChecksTheMarkersAfterTheOthersWereRolledBack | none | none |
| leads: escapes, IPv6 | fixed, not reproduced first | CommandInputTest.escapesControlCharactersInErrors, ClusterReconfigurationTest.printsIpv6AddressAsOptionsAcceptIt | none |  |
| Lead: hung read | fixed | DistributedScanTest.repeatsHungRequestOnAnotherReplica, .repeatsHungStageTaskOnAnotherNode | none | a very slow scan may be repeated |
| Lead: one node's error | fixed | DistributedScanTest.internalErrorFailsQueryOnlyIfEveryReplicaRaisesIt | none |  |
| Lead: DistributedMerge | fixed | ReadFailureTest.brokerMergesOneTaskAtATimeIfNoNodeReachesAnother | none |  |
| LargeValueScanTest (CI) | fixed | LargeValueScanTest.sortsAndAggregatesWideRows | none | smaller blocks above 128 expressions |
| Leads: StoredSource, replace_load_id (by reading), correlated IN list | not reproduced |  |  |  |

## Release 0.2.1

[The known issues](../docs/known-issues.md) list what is open.

| ID | State | Test | Case | Cost |
|---|---|---|---|---|
| V1 | fixed | NameResolutionTest.shadowedNamesGiveNoAccess | index_name_shadows_privilege_check | An index hides a table in a later schema |
| V2 | fixed | NameResolutionTest | set_config_bypasses_delete_privilege, dotted_name_enters_concurrently_created_schema | Dotted names in public need ADMIN until finalize-upgrade |
| V3 | fixed | NameResolutionTest | rename_splits_load_across_tables, load_split_by_table_rename, multi_file_load_fails_on_table_rename, sharded_load_fails_on_column_rename | COPY option TABLE_ID and function table_id; one more query per load |
| V4 | fixed | ConflictTest | move_removes_uncopied_rows_after_table_recreation, move_by_drop_load_removes_uncopied_rows | A move is checked until COMMIT |
| V5 | fixed | NameResolutionTest.commitFailsIfANameDenotesAnotherObject | view_definition_follows_concurrent_rename | Two stored fields; a cascading drop is tried once on the broker |
| V6 | fixed | RetentionPendingPartsTest, CompactorTest, GracePeriodTest.keepsRowsAndMergesUnderMaximumRetention | pass | none |
| V7 | fixed | AccessChangeTest, CommandAdmissionTest, AccessControlTest.largeChangesOfAccessAreAppliedOrRefused | 4 pass | the leader applies changes of definitions twice and one at a time; new limits |
| V8 | fixed; part records have no limit | DefinitionLimitsTest, CommandAdmissionTest | two pass; load_file_names committed too few loads on busy cores; the three stopped clusters start | load records are limited; file names beyond 192 KiB compressed per load are dropped |
| V9 | fixed | RollupMatcherTest.matcherRetainsNoKeyAfterItsUse | pass | none measured |
| V10 | fixed | BrokerMemoryTest, CancellationTest, WorkloadGroupTest, RollupBudgetTest | resources/delete_exhausts_storage_heap, delete_ignores_cancellation | A DELETE can fail with 53000, 53200 or 53400; view expressions over 48 MiB run one at a time per node |
| V11 | fixed | BrokerMemoryTest, UnpooledBudgetTest | limits/computed_table_rows_exhaust_broker_heap, uncharged_insert_buffers_exhaust_broker_heap, unfinished_copy_rows_exhaust_broker_heap | A full broker refuses such statements with 53000, and may close an idle session with buffered rows |
| V12 | fixed | RequestOutcomeTest (seen failing) | changes/jdbc_autosave_loses_acknowledged_insert | No earlier savepoint survives a failed one |
| V13 | fixed | RequestOutcomeTest (seen failing) | clients/failed_request_commits_insert, discard_temp_commits_implicit_transaction (2) | DISCARD of temporary tables reads the catalog |
| V14 | fixed | RequestOutcomeTest (seen failing) | clients/bind_failure_keeps_load_settings, clients/autocommit_jdbc_batch_retry_doubles_rows | A split batch is refused after its first part |
| V15 | [fixed](bugs/V15-reload-skipped-without-rows.md) | RevivalTest (seen failing) | 2 pass | such a restore needs feature level 6 |
| V16 | fixed | RequestOutcomeTest, SessionSemanticsTest, HttpApiTest, SqlCommandTest (seen failing) | five | A script must end its block |
| V17 | [fixed, except in the copy of a table](bugs/V17-erased-rows-return.md) | RevivalTest (seen failing), CompatibilityTest | 4 pass | 32 bytes per COPY; refusals are per load, not per file |
| V18 | [fixed](bugs/V18-insert-resend-revives-load.md) | RevivalTest (seen failing) | 3 pass | two hashes per inserted value; 64 bytes per load |
| V19 | fixed | ConflictTest, CompatibilityTest | replacing_insert_select_revives_erased_rows, erasure_misses_concurrent_restore, overwrite_ignores_retention_restore, overwrite_misses_restored_days | A new catalog command. Before finalize-upgrade, any restore in the cluster can fail an overwrite |
| V20 | [fixed](bugs/V20-rows-double.md) | RevivalTest (seen failing), UnrecognizedRerunTest | 3 pass | 32 bytes per file with a padded partition value |
| V21 | fixed | FaultyLocationTest, S3StoreTest (seen failing) | 3 pass | one more read per small object |
| V22 | [fixed](bugs/V22-delete-discards-copies.md) | PartRelocationTest | operations/delete_discards_repair_copies | none |
| V23 | fixed | SessionSemanticsTest, CsvFormulaTest (seen failing) | clients/repeated_parameter_truncates_insert_value | CSV changes text such as a;-b |
| V24 | fixed, partly by refusal | ParquetAnnotationTest, ParquetInputTest, TextMisreadTest (seen failing) | 3 pass | |
| V25 | fixed | EarlierViewTest (seen failing) | 4 pass | |
| V26 (roles, system) | fixed | NameResolutionTest | temporary_table_ignores_set_role, view_of_system_table_uses_reader_privileges, system_tables_show_uncommitted_load | See the upgrade steps |
| V26 (cache) | fixed | ResultCacheTest | passes | cold caches at finalize-upgrade |
| V27 | fixed | VersionedBucketTest (seen failing) | passes, by refusal | rights on versions |
| V28 | fixed | ConsoleTest (seen failing) | none | Sparse buckets are drawn as points |
| V31 | its three cases are fixed | ConflictTest | restore_then_delete, compaction_fails_transaction, overwrite_fails_after_delete_of_late_row | One catalog entry per staged removal; an overwrite reads the load numbers of its days' mixed parts |
| V40 (DELETE and restore) | fixed | ConflictTest | delete_conflict_with_restore_is_not_retryable | None |
| V44 | fixed | TextMisreadTest (seen failing) | none | |
| E1 | [fixed](bugs/E1-learned-literals.md) | ErasureTest, SelectorTest, IdentifyingConstantsTest | none | predicates with such constants on columns with many values get no learned rollup |
| K1 | [fixed for four or more storage nodes](bugs/K1-member-list.md); open for too few | RemovedMemberTest, MemberChangeSimulationTest | none | a catalog restart needs 3 storage nodes (4 nodes: no longer with two down), or a zone's count plus 3 in a large cluster |
| K8 | fixed by refusal | UnrecognizedRerunTest, CompatibilityTest | none | files near the days of an old load need a load ID |
| N280 | fixed by refusal | UpgradeRulesTest, BlankInputTest | none | no replacement through a node of protocol 4 |
| N281 | fixed, partly by refusal | GroupKeyDifferentialTest (seen failing) | none | some matching pairs are refused |
| N301 | fixed | AccessControlTest (was an expected failure) | none | max_rows_read does not bound filtered reads of such views |
| N400 | fixed | JdbcOptionsTest (seen failing) | the tester's | |
| N401 | loss fixed; limit open | RequestOutcomeTest | the tester's | |
| N402 | fixed | NameResolutionTest.tableOfAnotherUserCapturesNoLoad | load_table_name_captured_by_public_table | An ambiguous --table is refused |
| N403 | fixed from feature level 6 | CatalogStateTest.retentionRemovesOnlyExpiredDaysOfAllProjections | pass | none |
| N404 | fixed | ConflictTest | restored_copy_shares_load_numbers | None |
| N407 | [fixed](bugs/N407-resend-moves-values.md) | RevivalTest (seen failing in part) | the tester's passes | 32 bytes per load |
| N408 | [fixed](bugs/N408-failed-drive-files-are-lost.md) | DriveTest | failed_drives_report_returning_files_as_lost | a drive that is gone needs admin drain before DISCARD |
| N409 | [fixed](bugs/N409-held-vector-replaces-part.md) | PartRelocationTest | held_deletion_vector_replaces_part | none |
| N410 | fixed | SecuredClusterTest | idle_transaction_blocks_erasure | A transaction with a change that is idle for --stall-timeout is closed |
| N411 | fixed | NameResolutionTest.grantOpensNoOlderDefinition | repeatable_read_reads_ungranted_column | 40001 for column grants after a concurrent rename or DROP COLUMN |
| N412 | fixed | DateTimeDifferentialTest (seen failing) | passes | |
| N414 | [fixed](bugs/N414-temporary-load-seems-concurrent.md); V19's fix had caused it | ConflictTest | the tester's | none |
| Uncounted admission wait (CI) | [fixed](bugs/short-admission-wait-not-counted.md) | StageAdmissionTest | none | none |
| RouterTest, ReadFailureTest, LookupScaleTest (CI) | tests corrected: [router](bugs/router-test-omits-slow-nodes.md), [retry](bugs/J9-retries-in-routing-tests.md), [cold reads](bugs/lookup-scale-test-finds-cached-files.md) | the same | none | |

These later rows replace earlier ones of the same ID.

| ID | State | Test | Case | Cost |
|---|---|---|---|---|
| V17 | fixed but for the cases under Open | RevivalTest, CompatibilityTest, BackupStateTest | not rerun | up to 1.5 MiB per copy; a large swapped table with deleted rows refuses overwrites of the copied days once its source is purged |
| V14 | retries fixed; a batch in autocommit is still not atomic | RequestOutcomeTest.retryOfBatchInSmallPagesDoublesNoRow | not rerun | after a retried INSERT, a load without an ID needs RESET skipline.load_id |
| V18 | fixed | RevivalTest.lateRetryOfLargeQueryDoesNotUndoLaterReplacement | not rerun | 32 bytes per large query |
| V20 | fixed for padded numbers | RevivalTest.paddedPartitionValueOfEarlierReleaseIsRecognized | not rerun | more hashes per partitioned file in tables with loads of 0.2.0 or copies |
| V8 | records of expired loads are freed | CommandAdmissionTest, RevivalTest.resendRevivesNoRowAfterItsLoadRecordHasExpired | not rerun | those days load only by COPY or INSERT without an ID |
| N403 | fixed, unless the catalog leader is of 0.2.0 | CommandAdmissionTest.expiryKeepsTheFirstDayOfARaisedRetention | not rerun | an expiry is applied twice before finalize-upgrade |
| [read-only](bugs/read-only-default-changes-its-request.md) | fixed | RequestOutcomeTest.defaultAccessModeAppliesFromTheNextRequest | none | none |
| N416 | mostly fixed: [the compiler took the cores of long statements](bugs/N416-compiler-takes-cores-of-long-statements.md) | `RunQueueTest.compilerTakesCoresOnlyDuringABacklogOfShortStatements` | none | |
| V37 (limits) | partly fixed: [long statements filled the limits](bugs/V37-long-statements-fill-limits.md) | `ScanExecutorTest`, `TaskAdmissionTest`, `MemoryQueueTest`, `AdmissionTest`; `ColdStartAdmissionTest` (expected failure) | none | Under sustained overload, some long statements are refused after 2 s that would have ended in time |
| V37 (erasure), L4 | partly fixed: [a DELETE discarded learned parts](bugs/V37-L4-delete-discards-learned-parts.md) | `LearningTest.deletesAndErasuresKeepLearnedPartsCurrent`, `DeletionEditorTest` | none | A `DELETE` takes as long as the builds of its days' learned rollups |
| V36 | [fixed](bugs/V36-full-disks.md) | FullDiskTest (seen failing), SqlExceptionTest | delete_on_full_disks_reports_retryable_error and statements_fill_disks_before_load pass | large statements fail up to 2 GiB earlier |
| V34 | [fixed](bugs/V34-backups-on-faulty-locations.md) | S3StoreTest, TransferRoundsTest, FaultyLocationTest | its four pass | 256 KiB per location; two reads per file under Object Lock |
| V35 | [fixed](bugs/V35-catalog-loss-during-upgrade.md) | RollingUpgradeTest (seen failing) | passes | none |
| L5 | [fixed](bugs/L5-learned-data-on-shared-disk.md) | FullDiskTest (seen failing) | none | a local cluster learns less on a small disk |
| N301 (reopened) | [fixed](bugs/N301-cost-reveals-hidden-rows.md) | AccessControlTest (seen failing) | the tester's passes | other tables of such a statement count in full |
| V45 | [fixed](bugs/V45-console.md) | ConsoleTest (seen failing) | none | no automatic closing parentheses |
| N415 | [fixed](bugs/N415-row-limit-reveals-masked-value.md) | AccessControlTest (seen failing) | see the file | the row limit ignores more views |
| V31 (invariants, background commits) | [fixed](bugs/V31-lone-transaction-conflicts.md) from feature level 6 | CatalogStateTest, ConflictTest | none | Retention waits for a transaction that has reserved a load of an expired day |
| N406 | [fixed](bugs/N406-node-restart-fails-waiting-shard.md) | KnownFaultTest | not rerun | |
| N413 | [fixed](bugs/N413-shard-of-removed-load-waits.md) | LoadOutcomeTest | not rerun | The refusal takes 20 s |
| V3 (shards) | [fixed](bugs/V3-rename-splits-load.md) for a swap by renames | NameResolutionTest (seen failing) | none | Up to three more small calls per waiting shard |
| V42 | [fixed](bugs/V42-inferred-types-and-names.md) | WriteDifferentialTest, DeleteTest, NamespaceClientTest, syntax.sql | 6 pass | computed `numeric` columns of CREATE TABLE AS have 38 digits |
| V43 | [fixed](bugs/V43-pg-dump-archives-and-views.md) | NamespaceClientTest.restoresViewsFromAnArchive | 2 pass | none |
| V46 | [fixed](bugs/V46-small-refusals.md) | NamespaceClientTest, SessionSemanticsTest | none | none |
| K31 (cursors) | [fixed](bugs/K31-refused-statements.md) | SessionSemanticsTest.statementTimeoutAppliesToEachFetch | passes | none |
| V32 | [fixed](bugs/V32-rewrites-depend-on-one-node.md) | `LoadFailoverTest`, `KnownFaultTest.temporaryTableIsIndexedAfterDrainOfDeadNode` | all three pass | pings during the slow calls of a rewrite |
| N470 | [fixed](bugs/N470-large-group-fills-broker.md) | GroupingUnderFaultsTest (seen failing) | the tester's passes | |
| K23, K30 | [fixed](bugs/K23-K30-queries-per-outer-row.md), except a large IN where no join can precede it | LargeSubqueryTest, SqlFeatureDifferentialTest | pass | stages take a sixth of a statement's memory |
| K31 | [fixed](bugs/K31-refused-statements.md) | SqlFeatureDifferentialTest | 7 pass | none |
| N53 | [fixed](bugs/N53-several-aggregate-orders.md) | grouping-sets.sql, DriverTest | none | one copy of the input per order |
| B3 (joins) | [fixed in WHERE and HAVING](bugs/B3-lost-guards.md); open in ON and after the first row | ConjunctOrderTest, SessionSemanticsTest | none | a failing query may run again |
| N471 | [fixed](bugs/N471-backup-of-later-level.md) | UnrecordedErasuresTest (seen failing) | the tester's passes | the target must be finalized |
| N472 | [fixed after finalize-upgrade](bugs/N472-backup-forgets-early-erasure.md) | UnrecordedErasuresTest (seen failing) | the tester's passes | more refused replacements after an old backup |
| V17 (unknown IDs, times and expired days) | [fixed](bugs/V17-erased-rows-return.md), except for retried queries and overwrites, tables older than their source, and data of 0.2.0 | RevivalTest | see the file | A copy with unknown IDs refuses new IDs in its days |
| N401 (limit) | [fixed](bugs/N401-odbc-commit-without-rows.md) | RequestOutcomeTest (seen failing) | none | The broker keeps inserted rows while a savepoint exists |
| V14 (atomic batch) | [no fix is possible](bugs/V14-load-settings-outlive-failure.md) | RequestOutcomeTest (expected failure) | none | |
| V33 | [fixed](bugs/V33-repair-skips-replaced-files.md) | `KnownFaultTest.repairCopiesReplacedFileOfOpenSnapshot`, `PartRelocationTest` | passes | a new field in the catalog's snapshot; repair copies more |
| N405 | [fixed](bugs/N405-hung-reads-block-loads.md) | `KnownFaultTest.nodeWhoseReadsHangIsNotReady`, `HungDiskTest` | not rerun | a probe reads one block in 5 s |
| V30 | [fixed](bugs/V30-deletes-starve-compaction.md) | `ErasureTest.erasuresAndIndexBuildsFinishBesideContinuousDeletes`, `KnownFaultTest.directoryOfAbortedLoadIsDeletedAfterTransientFailure` | both pass | a `DELETE` can wait for a rewrite |
| V40 | [fixed](bugs/V40-needless-errors-of-concurrent-changes.md) | LoadOutcomeTest, ConflictTest, RequestOutcomeTest | 4 pass | |
| V41 | [fixed](bugs/V41-misreported-state.md) | RangeOverwriteTest, LostFileTest, StatementMetricsTest, WorkloadGroupTest | 4 pass | An overwrite reads two columns of the merged parts in its range |
| N212 (many loads) | [fixed](bugs/N212-load-incomplete-through-shared-part.md) | RemovalLineageTest (seen failing) | none | One scan instead of a copy per load |
| N417 | [fixed](bugs/N417-isolation-change-hides-own-rows.md) | RequestOutcomeTest | see the file | |
| N418 | [fixed](bugs/N418-odbc-continues-after-failed-savepoint.md) | test_drivers.py | see the file | |
| N419 | [fixed](bugs/N419-create-table-as-uses-up-load-id.md) | RequestOutcomeTest | see the file | The load of CREATE TABLE AS has no name |
| N473 | [fixed](bugs/N473-old-broker-outlives-finalize.md) | RpcTest (seen failing) | the tester's passes | |
| N474 | [fixed; the cause is inferred](bugs/N474-stale-ping-moves-leader.md) | ConnectivityMonitorTest (failed 1 of 150) | none | a change of leader up to 2 s later |
| N475 | [test replaced](bugs/N475-top-n-test-depends-on-routing.md) | PruningHazardTest | none | |
