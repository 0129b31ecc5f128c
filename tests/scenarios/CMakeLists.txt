seamfs_add_test(scenario_test seamfs_simulation seamfs_api)
seamfs_add_rule_test(M6 scenario_test MetadataRecoveryTest.CorruptInodeIsNeitherServedNorBackedUp)
seamfs_add_rule_test(M7 scenario_test MetadataRecoveryTest.AcknowledgedRenameSurvives)
seamfs_add_rule_test(M8 scenario_test ProtectionTest.SealSavesAcceptedWritesAndServersRefuseLaterOnes)
seamfs_add_rule_test(M7.witness scenario_test
                     WitnessTest.ChangeThatOnlyAMissingServerHasStoredIsReportedAsMissing)
seamfs_add_rule_test(M9.open scenario_test ProtectionTest.EmptyFileIsPurgedUnlessItIsOpen)
seamfs_add_rule_test(R7.accepted scenario_test
                     DiskLossTest.DiskThatReturnsAfterAcceptedLossRestoresItsWrites)
seamfs_add_rule_test(R8.salvage scenario_test
                     DiskLossTest.OlderBytesAndShorterSizeAreServedOnlyAfterSalvage)
seamfs_add_rule_test(S4.watermark_disk scenario_test
                     StripeMaintenanceTest.ReturnedDiskDoesNotGetTheWatermarkOfItsReplacement)
