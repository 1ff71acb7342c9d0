package audit

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
)

var witnessKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func newRecords() []*pb.AuditRecord {
	var records []*pb.AuditRecord
	for sequence := uint64(1); sequence <= 4; sequence++ {
		interval := model.Interval{Earliest: model.Time(sequence) * 1e9, Latest: model.Time(sequence)*1e9 + 1e6}
		signed := &pb.ClockEvidence{Node: "a1", EarliestUnixNanos: int64(interval.Earliest), LatestUnixNanos: int64(interval.Latest)}
		signed.Signature = ed25519.Sign(witnessKey, evidence.EncodeSignedFields(toObservation(signed)))
		write := &pb.Write{
			Operation: &pb.Write_RevokeSubject{RevokeSubject: &pb.RevokeSubjectRequest{Subject: "alice", Reason: "line\nbreak <é>"}},
		}
		records = append(records, &pb.AuditRecord{
			Sequence:  sequence,
			Index:     10 * sequence,
			TimeFloor: interval.Earliest.ToProto(),
			Interval:  interval.ToProto(),
			Evidence:  []*pb.ClockEvidence{signed},
			Calls:     []*pb.AuditCall{{Caller: &pb.AuditCaller{Subject: "admin"}, Events: []*pb.AuditEvent{{Write: write, Change: &pb.Change{}}}}},
		})
	}
	return sealChain(records)
}

func sealChain(records []*pb.AuditRecord) []*pb.AuditRecord {
	var previousHash, previousSecurityHash []byte
	for _, record := range records {
		record.PreviousHash = previousHash
		record.PreviousSecurityHash = previousSecurityHash
		_ = SealRecord(record)
		if record.Security {
			previousSecurityHash = record.Hash
		}
		previousHash = record.Hash
	}
	return records
}

func formatExport(t testing.TB, records []*pb.AuditRecord) string {
	var export bytes.Buffer
	for _, record := range records {
		if err := WriteRecord(&export, record); err != nil {
			t.Fatal(err)
		}
	}
	return export.String()
}

func verifyText(export string) (Report, error) {
	verifier := Verifier{WitnessKeys: map[string][][]byte{"a1": {make([]byte, 32), witnessKey.Public().(ed25519.PublicKey)}}}
	err := verifier.VerifyExport(strings.NewReader(export))
	return verifier.GetReport(), err
}

func TestIntactExportVerifiesAsEditorsSaveIt(t *testing.T) {
	export := formatExport(t, newRecords()[1:])
	for _, text := range []string{export, byteOrderMark + strings.ReplaceAll(export, "\n", "\r\n\r\n"), strings.TrimSpace(export)} {
		if report, err := verifyText(text); err != nil || report.FirstSequence != 2 || report.EventCount != 3 || report.SignatureCount != 3 {
			t.Errorf("report = %+v, error = %v", report, err)
		}
	}
	if report, err := verifyText(export[:len(export)-9]); err != nil || report.TornLineCount != 1 || report.LastSequence != 3 {
		t.Errorf("report of an export with a torn last line = %+v, error = %v", report, err)
	}
	if _, err := verifyText(export[:len(export)-9] + "\n"); err == nil || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("error = %v, expected one that names line 3", err)
	}
}

func TestVerifierNamesEachKindOfDamage(t *testing.T) {
	type records = []*pb.AuditRecord
	for expected, damage := range map[string]func(records) records{
		"line 2: record 2 was modified":      func(r records) records { r[1].Calls[0].Caller.Subject = "other"; return r },
		"record 3 follows record 1":          func(r records) records { return slices.Delete(r, 1, 2) },
		"record 4 follows record 2":          func(r records) records { return records{r[0], r[1], r[3], r[2]} },
		"repeated":                           func(r records) records { return append(r, r[3]) },
		"record 3 has the previous_hash":     func(r records) records { r[1].Calls = nil; sealChain(r[:2]); return r },
		"none of its 2 given witness keys":   func(r records) records { r[2].Evidence[0].LatestUnixNanos++; return sealChain(r) },
		"none of its 0 given witness keys":   func(r records) records { r[2].Evidence[0].Node = "b1"; return sealChain(r) },
		"none of its evidence overlaps":      func(r records) records { r[2].Evidence = r[1].Evidence; return sealChain(r) },
		"expected less than 1s":              func(r records) records { r[2].Evidence[0].MaxAgeNanos = int64(time.Second); return sealChain(r) },
		"expected the start of its interval": func(r records) records { r[3].TimeFloor = r[3].Interval.Latest; return sealChain(r) },
		"has the index 5, expected at least": func(r records) records { r[2].Index = 5; return sealChain(r) },
	} {
		if _, err := verifyText(formatExport(t, damage(newRecords()))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestVerifierLinksSecurityRecordsAcrossGaps(t *testing.T) {
	// The records 2, 4, 6 and 9 are security records.
	var chain []*pb.AuditRecord
	for sequence := uint64(1); sequence <= 10; sequence++ {
		chain = append(chain, &pb.AuditRecord{Sequence: sequence, Index: sequence / 2, Security: slices.Contains([]uint64{2, 4, 6, 9}, sequence)})
	}
	lines := strings.SplitAfter(formatExport(t, sealChain(chain)), "\n")
	selectLines := func(sequences ...int) (export string) {
		for _, sequence := range sequences {
			export += lines[sequence-1]
		}
		return export
	}
	intact := selectLines(2, 4, 6, 8, 9, 10)
	if report, err := verifyText(intact); err != nil || report.FirstSequence != 2 || report.CompleteSequence != 8 {
		t.Errorf("report = %+v, error = %v", report, err)
	}
	if err := (&Verifier{RequiresComplete: true}).VerifyExport(strings.NewReader(intact)); err == nil {
		t.Error("RequiresComplete accepts a gap")
	}
	chain[3].Members = []string{"forged"}
	for expected, export := range map[string]string{
		"record 6 has the previous_security_hash": selectLines(2, 6, 8),
		"record 8 has the previous_security_hash": selectLines(2, 4, 8),
		"record 4 follows record 6":               selectLines(6, 4, 8),
		"record 10 follows record 8":              selectLines(6, 8, 10),
		"record 6 follows record 4":               selectLines(2, 3, 4, 6),
		"record 4 was modified":                   selectLines(2) + formatExport(t, chain[3:4]),
		"line 3: record 6 has the":                selectLines(2) + formatExport(t, sealChain(chain)[3:4]) + selectLines(6),
	} {
		if _, err := verifyText(export); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}
