seamfs_add_test(scenario_test seamfs_simulation seamfs_api seamfs_admin)
seamfs_add_rule_test(M5.missing_disks scenario_test
                     MetadataRecoveryTest.MissingDiskThatMayHaveRejoinedItsGroupsIsNamed)
seamfs_add_rule_test(M5.unknown_server scenario_test
                     MetadataRecoveryTest.RecoveryWithoutOneKnownAndOneNewServerServesNoOldBytes)
seamfs_add_rule_test(M3.archive scenario_test LateWitnessTest.LostRevisionIsRecognized)
seamfs_add_rule_test(M5.damaged_state scenario_test
                     StateLogDamageTest.FileOfALostTombstoneIsNotServedAsEmpty)
seamfs_add_rule_test(M5.drain scenario_test
                     MetadataRecoveryTest.FilesSurviveTheLossOfEtcdAndOfAllDrainedServers)
seamfs_add_rule_test(M7.admin scenario_test AdminChangeTest.RevocationWaitsForTheServers)
seamfs_add_rule_test(M7.any_server scenario_test
                     Commands/RepairChangeTest.SurvivesTheLossOfEtcdAndOfPower/1)
seamfs_add_rule_test(M9.earlier_name scenario_test
                     HardLinkTest.PermanentRemovalOfTheLastNameKeepsAnEarlierOneRestorable)
seamfs_add_rule_test(M7.restore scenario_test
                     TrashProofTest.RestoreWaitsUntilTwoServersHaveStoredItsRevision)
seamfs_add_rule_test(M8.empty scenario_test EmptyFileClaimTest.FalseClaimIsRefused)
seamfs_add_rule_test(M9.witnesses scenario_test
                     TrashProofTest.RestoredFileSurvivesAnOldStoreWithHalfOfTheServers)
seamfs_add_rule_test(M12.unidentified scenario_test
                     ForeignDiskTest.DiskWithoutAReadableKeyIsNamedWhileOtherDisksServe)
seamfs_add_rule_test(M12.unidentified_source scenario_test
                     ForeignDiskTest.RecoveryRefusesADiskWithoutAReadableKey)
seamfs_add_rule_test(L13.declare scenario_test
                     SuspensionOverflowTest.TruncateOfItsOwnFileAmongThemStillApplies)
seamfs_add_rule_test(M6 scenario_test MetadataRecoveryTest.CorruptInodeIsNeitherServedNorBackedUp)
seamfs_add_rule_test(M7 scenario_test MetadataRecoveryTest.AcknowledgedRenameSurvives)
seamfs_add_rule_test(M8 scenario_test ProtectionTest.SealSavesAcceptedWritesAndServersRefuseLaterOnes)
seamfs_add_rule_test(M13 scenario_test FileStateTest.DeletionDuringATransferPrecedesTheSnapshot)
seamfs_add_rule_test(M14 scenario_test WriteOnceTest.SavedBytesNeverChangeAndRepeatsSucceed)
seamfs_add_rule_test(M14.bytes scenario_test WriteOnceTest.OtherBytesWithTheSameChecksumAreRefused)
seamfs_add_rule_test(M14.conflict scenario_test
                     Forgeries/ConflictingFragmentTest.WriteOnceFileKeepsItsBytes/0)
seamfs_add_rule_test(M14.missing scenario_test
                     LostChunkTest.KnownLossOfAWriteOnceFileIsNotOverwritten)
seamfs_add_rule_test(M14.creation scenario_test
                     WriteOnceTest.PrimaryWithAnOldMapDoesNotOverwriteAnInheritingFile)
seamfs_add_rule_test(M14.fragment scenario_test
                     WriteOnceTest.OnlyTheLiveWriterOfAStripeStoresItsFragments)
seamfs_add_rule_test(M15 scenario_test QuotaTest.FileThatIsOpenedLaterCannotGrow)
seamfs_add_rule_test(M15.revoke scenario_test
                     QuotaTest.WriterIsRefusedWithinASecondAndLosesNoAcceptedByte)
seamfs_add_rule_test(M7.witness scenario_test
                     WitnessTest.ChangeThatOnlyAMissingServerHasStoredIsReportedAsMissing)
seamfs_add_rule_test(M9.minority scenario_test
                     ProtectionTest.RestoredFileSurvivesItsExpiryInAnOldStore)
seamfs_add_rule_test(M9.last_name scenario_test
                     HardLinkTest.FileLivesUntilItsLastEntryIsPurgedInAnyOrder)
seamfs_add_rule_test(M11.links scenario_test HardLinkTest.OwnRemovalRevokesTheLease)
seamfs_add_rule_test(M9.open scenario_test ProtectionTest.EmptyFileIsPurgedUnlessItIsOpen)
seamfs_add_rule_test(M9.collected scenario_test TrashCollectionTest.OverwritesPurgeNothing)
seamfs_add_rule_test(M9.reclaiming scenario_test TrashCollectionTest.OverwritesPurgeNothing)
seamfs_add_rule_test(D8.compare scenario_test
                     LastIntactCopyTest.SurplusCopyRestoresBytesThatNoScrubHasFoundMissing)
seamfs_add_rule_test(D8.drain scenario_test
                     LastIntactCopyTest.DrainEndsOnlyWhenItsUniqueBytesAreRestored)
seamfs_add_rule_test(D8.resync scenario_test
                     LastIntactCopyTest.CopyWithUniqueBytesIsRetainedUntilItsResyncEnds)
seamfs_add_rule_test(R7.old_image scenario_test Presence/OldImageTest.StripesStayForTheOriginalDisk/0)
seamfs_add_rule_test(R8.unassessed scenario_test
                     MissingDiskTest.DryRunOfAcceptLossWaitsForAPrimaryWithAnOldDisk)
seamfs_add_rule_test(P10.limit scenario_test
                     SlowTargetTest.StallsOfManyServersDemoteTwoAndASlowServerIsDemotedToo)
seamfs_add_rule_test(P10.settling scenario_test
                     SlowTargetTest.SuccessorThatIsLateAfterItsTakeoverKeepsItsGroups)
seamfs_add_rule_test(R7.accepted scenario_test
                     DiskLossTest.DiskThatReturnsAfterAcceptedLossRestoresItsWrites)
seamfs_add_rule_test(R8.salvage scenario_test
                     DiskLossTest.OlderBytesAndShorterSizeAreServedOnlyAfterSalvage)
seamfs_add_rule_test(S4.parity_source scenario_test RepairCostTest.ParityIsNotRebuiltFromWrongParity)
seamfs_add_rule_test(S4.irreparable scenario_test
                     StripeCollectionTest.DeletesCorruptLeftoverAlthoughADiskIsAbsent)
seamfs_add_rule_test(S4.unfinished scenario_test
                     StripeIntegrityTest.CorruptFragmentOfARetainedStripeStaysUntilAcceptLoss)
seamfs_add_rule_test(S2.hosts scenario_test StripePlacementTest.FragmentsInOneRackAreOnDistinctHosts)
seamfs_add_rule_test(S4.watermark_disk scenario_test
                     StripeMaintenanceTest.ReturnedDiskDoesNotGetTheWatermarkOfItsReplacement)
seamfs_add_rule_test(D2.abandoned scenario_test
                     LostChunkTest.BackupDropsAnAbandonedReference)
seamfs_add_rule_test(R5.digest scenario_test LargeFileResyncTest.FindsAnOverwriteBeyondTheFirstPage)
seamfs_add_rule_test(resync.changes scenario_test
                     LargeFileResyncTest.ListsOnlyTheFirstPageAndTheChangedRegion)
seamfs_add_rule_test(repair.partial_sums scenario_test
                     RepairCostTest.NoServerReceivesMoreThanOneFragmentForARebuild)
seamfs_add_rule_test(repair.fastest_holders scenario_test
                     RepairLinkTest.SlowHolderIsLeftOutOfTheChains)
seamfs_add_rule_test(repair.writer_utilization scenario_test
                     PacedSurveyTest.RepairUsesTheIdleTimeOfWritersAndGrowsWithTheCluster)
seamfs_add_rule_test(repair.completion_limit scenario_test
                     UnevenFleetTest.SlowDeletionsOfDuplicatesDelayNoCompletion)
seamfs_add_rule_test(repair.file_digests scenario_test
                     RepairCostTest.RestartListsNoFragmentOfACompleteFile)
seamfs_add_rule_test(repair.reported_indexes scenario_test
                     UnevenFleetTest.BacklogOfDuplicatesIsNotReportedAsMissingFragments)
seamfs_add_rule_test(repair.rising_share scenario_test
                     RepairLinkTest.StripesThatLackTwoFragmentsTakeMoreFromASaturatingSurvey)
seamfs_add_rule_test(scrub.signatures scenario_test
                     RepairCostTest.ScrubTransfersNoIntactFragmentAndFindsOneWrongBit)
seamfs_add_rule_test(S4.sum scenario_test RepairCostTest.SumWithWrongParityIsNotStored)
seamfs_add_rule_test(S4.source scenario_test RepairCostTest.ParityIsNotRebuiltFromWrongData)
seamfs_add_rule_test(S4.decoded_source scenario_test
                     RepairCostTest.ParityIsNotDecodedFromWrongDataAfterAFailedChain)
seamfs_add_rule_test(S4.file_digest scenario_test RepairCostTest.OldDiskGetsTheFragmentsThatItLacks)
seamfs_add_rule_test(D2.truncate scenario_test
                     LostChunkTest.BackupDeletesOnlyTheChunksAboveAMissedTruncate)
seamfs_add_rule_test(D2.eviction scenario_test
                     TruncateRecordTest.EvictsTruncatesBeyondTheDataFirst)
seamfs_add_rule_test(D2.growth scenario_test
                     LostChunkTest.GrowthDropsNoBytesThatThePrimaryLacks)
seamfs_add_rule_test(D2.unverified scenario_test
                     LostChunkTest.BytesThatALostWriteReplacedAreNeverServed)
seamfs_add_rule_test(D5.unverified scenario_test
                     LostChunkTest.BytesThatALostWriteReplacedAreNeverServed)
seamfs_add_rule_test(D5 scenario_test
                     LostChunkTest.KnownLossOfFormat3IsNeitherAHoleNorAShorterSize)
seamfs_add_rule_test(D5.size scenario_test
                     LostChunkTest.KnownLossOfFormat3IsNeitherAHoleNorAShorterSize)
seamfs_add_rule_test(D6.format scenario_test
                     LostChunkTest.KnownLossOfFormat3IsNeitherAHoleNorAShorterSize)
seamfs_add_rule_test(D6 scenario_test
                     LostChunkTest.ScrubRepairsThePrimaryAndKeepsTheVersions)
seamfs_add_rule_test(D6.changed scenario_test
                     LostChunkTest.RepairUndoesNoConcurrentWriteOrTruncate)
seamfs_add_rule_test(M5.truncate scenario_test
                     MetadataRecoveryTest.TruncationInOldBackupDropsNoNewerBytes)
seamfs_add_rule_test(U3.truncate scenario_test
                     MissedMigrationTest.BackupAppliesAnUnrecordedTruncate)
seamfs_add_rule_test(U3.abandoned scenario_test
                     MissedMigrationTest.BackupDropsAWriteOfAnUnrecordedEpoch)
seamfs_add_rule_test(D5.unlisted scenario_test
                     LostChunkTest.FullListOfFindingsCoversTheOtherDamagedFilesOnly)
seamfs_add_rule_test(D6.file scenario_test LostFileStateTest.ScrubRestoresNoTruncatedBytes)
seamfs_add_rule_test(D7.absent scenario_test
                     LostFileStateTest.TruncateReachesTheOnlyHolderOfTheFileAfterItsAbsence)
seamfs_add_rule_test(M14.loss scenario_test WriteOnceLossTest.LostRecordIsNoHoleUntilTheSalvage)
seamfs_add_rule_test(M14.unreadable scenario_test
                     WriteOnceLossTest.RepeatOfUnreadableBytesIsNoRefusedOverwrite)
seamfs_add_rule_test(D7 scenario_test
                     LostFileStateTest.ScrubRestoresNoTruncatedBytesAfterALaterWrite)
seamfs_add_rule_test(
  D2.absent scenario_test
  WasPrimary/MissedTruncatesTest.RecordKeepsTheFirstTruncateThatAHolderMissed/0)
seamfs_add_rule_test(D4.absent scenario_test
                     Format2LostReferenceTest.ScrubOfThreeOtherHoldersDoesNotVerifyAnAbsentBackup)
seamfs_add_rule_test(D8.read scenario_test
                     LastIntactCopyTest.SurplusCopyRepairsBytesThatAreCorruptOnAllMembers)
seamfs_add_rule_test(D8.findings scenario_test
                     LastIntactCopyTest.SurplusCopyWithMissingBytesStaysAndCanServeThem)
seamfs_add_rule_test(D4.source scenario_test
                     LastIntactCopyTest.FindingOutlastsTheReplacementOfItsSource)
seamfs_add_rule_test(D4.corrupt scenario_test
                     LastIntactCopyTest.FindingOutlastsTheCorruptionOfItsSource)
seamfs_add_rule_test(D4.unlocated scenario_test
                     LastIntactCopyTest.MissingStripeOutlastsAScrubThatCannotSearchItsSet)
seamfs_add_rule_test(D2.repair scenario_test
                     LastIntactCopyTest.RepairOfACorruptChunkKeepsTheBytesThatItsSourceLacks)
seamfs_add_rule_test(D2.corrupt scenario_test
                     LastIntactCopyTest.ResyncLeavesNoHoleForCorruptBytesThatThePrimaryLacks)
seamfs_add_rule_test(D3.placeholder_version scenario_test
                     LastIntactCopyTest.PlaceholderProvesThatTheBytesOfAReturnedDiskAreCurrent)
seamfs_add_rule_test(D3.placeholder scenario_test
                     LastIntactCopyTest.CorruptBytesDoNotStopTheRebuildOfAnEmptyDisk)
seamfs_add_rule_test(R7.missing_disk scenario_test
                     MissingDiskTest.DiskThatReturnsAfterManyRecoveriesStopsTheGroup)
seamfs_add_rule_test(S6.permitted scenario_test
                     MissingDiskTest.PermittedRewritesDoNotSupersedeTheDisk)
seamfs_add_rule_test(S6.conversion scenario_test
                     MissingDiskTest.ConversionOfInlineBytesDoesNotSupersedeTheDisk)
seamfs_add_rule_test(S6.abandoned scenario_test
                     MissingDiskTest.AbandonedDiskDoesNotWinWithReferencesToDeletedStripes)
seamfs_add_rule_test(S5.rewritten scenario_test
                     MissingDiskTest.PermittedRewritesDoNotSupersedeTheDisk)
seamfs_add_rule_test(D5.truncate scenario_test
                     IsAfterCopies/LostChunkResyncTest.TruncateEndsAFindingOfTheResync/1)
seamfs_add_rule_test(L7.release scenario_test ReportReleaseTest.LinkStaysUntilItsReleasesHaveArrived)
seamfs_add_rule_test(L7.unlisted scenario_test
                     ReportFallbackTest.ClientReportsToAPrimaryThatGetsNoListOfOpenFiles)
seamfs_add_rule_test(R1.fourth_member scenario_test
                     StopModes/DoubleFailureTest.LossOfTwoMembersStallsForLessThanTwoSecondsAndAwaitsNoCopy/0)
seamfs_add_rule_test(S6.narrow scenario_test SmallWriteTest.NarrowStripesAreMerged)
seamfs_add_rule_test(C5.extension scenario_test
                     SlowWriterTest.FlushesTwicePerFsyncBesideAWaitingReader)
seamfs_add_rule_test(C5.poll scenario_test SlowWriterTest.PollsWaitForTheBatch)
seamfs_add_rule_test(C5.queue scenario_test SlowWriterTest.PollBehindAnotherWaitsForOnlyOneBatch)
seamfs_add_rule_test(C5.release scenario_test SlowWriterTest.SerialReaderPrefetchesEachBatch)
seamfs_add_rule_test(C5.backoff scenario_test SlowWriterTest.WriterThatWaitsForItsReaderKeepsItsRate)
seamfs_add_rule_test(C5.rewrite scenario_test SlowWriterTest.WriterThatRewritesAHeartbeatKeepsItsRate)
seamfs_add_rule_test(C5.lag scenario_test SlowWriterTest.WriterThatAppendsAHeartbeatKeepsItsRate)
seamfs_add_rule_test(C5.receipt scenario_test
                     SlowWriterTest.PollWaitsNoLongerThanOtherReadsForAnAbsentWriter)
seamfs_add_rule_test(C5.rounds scenario_test
                     SlowWriterTest.PollOfAHoleBetweenDirtyBytesWaitsForOnlyOneBatch)
seamfs_add_rule_test(S6.scan scenario_test SmallWriteTest.NewPrimaryConvertsTheBytesOfItsPredecessor)
seamfs_add_rule_test(S12 scenario_test SmallWriteTest.SimultaneousRecordsShareStripes)
seamfs_add_rule_test(S10.idle scenario_test
                     StripeWriteTest.WriterThatItsGroupKeepsUpWithSendsNoSmallStripe)
seamfs_add_rule_test(S12.timeout scenario_test
                     SmallWriteTest.CombinedFlushesGoInlineIfTheirStripeStalls)
seamfs_add_rule_test(S12.write_once scenario_test SmallWriteTest.WriteOnceFileIsCombinedAndConverted)
seamfs_add_rule_test(M16 scenario_test AuthorizationTest.ManagerRefusesCallsOutsideTheDirectories)
seamfs_add_rule_test(M16.token scenario_test AuthorizationTest.PrimariesRequireTheTokenOfTheFile)
seamfs_add_rule_test(M16.boundary scenario_test
                     AuthorizationTest.NoRenameOrLinkLeavesATokenForAFileOutside)
seamfs_add_rule_test(M16.recovery scenario_test
                     AuthorizationTest.RecoveryThatLacksAChangeGivesNoAccess)
