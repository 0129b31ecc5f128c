seamfs_add_library(seamfs_replication_fixture seamfs_replication seamfs_placement
                   seamfs_simulation_runtime seamfs_simulation_disk)
seamfs_add_test(replication_test seamfs_replication_fixture)
seamfs_add_rule_test(R9.version replication_test
                     ScatteredDamageTest.RepairUsesAnOlderChunkForAnExtentThatARepairCopied)
seamfs_add_rule_test(R1.memory replication_test
                     QuorumTest.BacklogOfALaggingMemberIsBounded)
seamfs_add_rule_test(R3.grantors replication_test
                     QuorumTest.NewPrimaryWaitsForLeasesThatOtherMembersGranted)
seamfs_add_rule_test(R3.shrink replication_test
                     QuorumTest.SetKeepsItsQuorumWhileAnEarlierPrimaryServes)
seamfs_add_rule_test(R3.tail replication_test
                     Members/DoubleLossTest.SurvivorsServeWithinTwoSecondsWithoutAResync/5)
seamfs_add_rule_test(R4.quorum replication_test
                     QuorumTest.LaggingMemberDoesNotRecoverAlone)
seamfs_add_rule_test(R4.witnesses replication_test
                     QuorumTest.LaggingMemberAndOldDiskAreTooFewWitnesses)
seamfs_add_rule_test(R5.lagging replication_test
                     QuorumTest.SetShrinksOnlyOnceTheLaggingMemberHasCaughtUp)
seamfs_add_rule_test(R5.tail replication_test QuorumTest.ReturningMemberGetsOnlyWhatItMissed)
seamfs_add_rule_test(R6.lagging replication_test
                     QuorumTest.TwoOldDisksAndTheLaggingMemberWaitForTheFourth)
seamfs_add_rule_test(D5.tail replication_test
                     QuorumTest.LaggingMemberRevivesNoFindingThatATruncateHasEnded)
seamfs_add_rule_test(P10.one_member replication_test
                     QuorumTest.FullTailRemovesOnlyTheSlowestOfSeveralDemotedMembers)
seamfs_add_rule_test(P10.recovery replication_test QuorumTest.RecoveryDoesNotWaitForADemotedMember)
