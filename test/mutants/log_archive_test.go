//go:build integration

package mutants

// logArchiveMutants break the log archive, and the restore that applies it.
var logArchiveMutants = []mutant{
	{
		name: "a restore skips the archived log",
		edits: []edit{{
			"ops/backup/apply_log.go",
			"if replacesLog {",
			"if false {",
		}},
		testPackage:     "ops/backup",
		scenario:        "TestOffboardingAfterARestoreFindsARenamedUserWhoseFormerNameWasReused",
		expectedFailure: "is NO_GRANT, expected ALLOWED",
	},
	{
		name: "a restore trusts any signer of a backup",
		edits: []edit{{
			"ops/backup/trust.go",
			"case isSigned && !p.isTrusted(header.SignerKey):",
			"case false:",
		}},
		testPackage:     "ops/backup",
		scenario:        "TestRestoreRequiresTheSignatureOfAPresentNode",
		expectedFailure: "expected one with .--trust-key",
	},
	{
		name: "a restore drops the audit archive",
		edits: []edit{{
			"ops/backup/node_archives.go",
			"if a == nil || len(sources) == 0 {",
			"if true {",
		}},
		testPackage:     "ops/backup",
		scenario:        "TestRestoreKeepsAuditRecordsThatHaveLeftTheState",
		expectedFailure: "CURSOR_EXPIRED|RECOVERING",
	},
	{
		name: "a voter archives entries that are not released",
		edits: []edit{{
			"replica/logarchive/archiver.go",
			"ReadEntriesAfter(span.Previous, releasedIndex, stepSize)",
			"ReadEntriesAfter(span.Previous, a.disk.GetAppliedPosition().Index, stepSize)",
		}},
		testPackage:     "replica/logarchive",
		scenario:        "TestArchiverWritesOnlyReleasedEntries",
		expectedFailure: "last archived index is 2",
	},
	{
		name: "a chain ends silently at a gap",
		edits: []edit{{
			"replica/logarchive/chain.go",
			"case connectedCount < len(tips):",
			"case false:",
		}},
		testPackage:     "replica/logarchive",
		scenario:        "TestChainOfRandomFilesIsCompleteOrRefused",
		expectedFailure: "are missing",
	},
}
