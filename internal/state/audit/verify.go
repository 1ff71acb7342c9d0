package audit

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
)

// Verifier checks the records of an export in order. The zero value checks only the hash chain.
type Verifier struct {
	// WitnessKeys, unless empty, has every accepted public key by node name, and
	// enables the verification of clock evidence.
	WitnessKeys map[string][][]byte
	// RequiresComplete refuses a gap even between the security records at the start.
	RequiresComplete bool

	report Report
	last   *pb.AuditRecord
	// verified has the last verified observation of each node, which later records often repeat.
	verified map[string][]byte
}

// Report summarizes the records that a Verifier has accepted.
type Report struct {
	FirstSequence, LastSequence uint64
	// CompleteSequence is the first record after the last gap. All before it are security records.
	CompleteSequence uint64
	HasRoutineRecord bool
	// PreviousHash links the first record to an earlier export.
	PreviousHash, LastHash                  []byte
	RecordCount, EventCount, SignatureCount int
	// ClocklessRecordCount counts the records of entries that had no clock evidence.
	ClocklessRecordCount int
	DataLossCount        int
	// TornLineCount counts the exports that ended with a torn line, which was ignored.
	TornLineCount int
}

// GetReport returns the summary so far.
func (v *Verifier) GetReport() Report { return v.report }

// VerifyExport adds every record in reader. An error names the line.
func (v *Verifier) VerifyExport(reader io.Reader) error { return v.addRecords(NewDecoder(reader)) }

func (v *Verifier) addRecords(decoder *Decoder) error {
	for {
		record, err := decoder.Decode()
		if errors.Is(err, io.EOF) {
			v.report.TornLineCount += min(decoder.tornBytes, 1)
			return nil
		} else if err != nil {
			return err
		}
		if err := v.AddRecord(record); err != nil {
			return fmt.Errorf("line %d: %w", decoder.GetLineNumber(), err)
		}
	}
}

// AddRecord accepts record if it is intact and follows the previous one.
func (v *Verifier) AddRecord(record *pb.AuditRecord) error {
	for _, verify := range []func(*pb.AuditRecord) error{verifyHash, v.verifyLink, v.verifyEvidence} {
		if err := verify(record); err != nil {
			return fmt.Errorf("record %d %w", record.GetSequence(), err)
		}
	}
	r := &v.report
	if v.last == nil {
		r.FirstSequence, r.PreviousHash = record.GetSequence(), record.GetPreviousHash()
	}
	if v.last == nil || record.GetSequence() != r.LastSequence+1 {
		r.CompleteSequence = record.GetSequence()
	}
	r.HasRoutineRecord = r.HasRoutineRecord || !record.GetSecurity()
	v.last = record
	r.LastSequence = record.GetSequence()
	r.LastHash = record.GetHash()
	r.RecordCount++
	for _, call := range record.GetCalls() {
		r.EventCount += len(call.GetEvents())
	}
	if record.GetInterval() == nil {
		r.ClocklessRecordCount++
	}
	if record.GetColdStart().GetDataLoss() {
		r.DataLossCount++
	}
	return nil
}

func verifyHash(record *pb.AuditRecord) error {
	stated := record.GetHash()
	err := SealRecord(record)
	computed := record.GetHash()
	record.Hash = stated
	if err == nil && !bytes.Equal(stated, computed) {
		// An unknown field is encoded last, whatever its number.
		err = cmp.Or(checkKnownFields(record), fmt.Errorf("was modified: its content has the hash %x, and it states %x", computed, stated))
	}
	return err
}

func (v *Verifier) verifyLink(record *pb.AuditRecord) error {
	last := v.last
	followsGap := record.GetSequence() > last.GetSequence()+1
	securityHash := last.GetPreviousSecurityHash()
	if last.GetSecurity() {
		securityHash = last.GetHash()
	}
	switch {
	case last == nil:
		return nil
	case followsGap && (v.report.HasRoutineRecord || v.RequiresComplete):
		return fmt.Errorf("follows record %d: the records between them are missing or out of order", last.GetSequence())
	case record.GetSequence() <= last.GetSequence():
		return fmt.Errorf("follows record %d: it is repeated or out of order", last.GetSequence())
	case !followsGap && !bytes.Equal(record.GetPreviousHash(), last.GetHash()):
		return fmt.Errorf("has the previous_hash %x, expected %x: the record before it was replaced, or the cluster lost data between them",
			record.GetPreviousHash(), last.GetHash())
	case !bytes.Equal(record.GetPreviousSecurityHash(), securityHash):
		return fmt.Errorf("has the previous_security_hash %x, expected %x: a security record before it is missing, replaced or out of order",
			record.GetPreviousSecurityHash(), securityHash)
	case record.GetIndex() < last.GetIndex():
		return fmt.Errorf("has the index %d, expected at least %d", record.GetIndex(), last.GetIndex())
	case model.TimeFromProto(record.GetTimeFloor()) < model.TimeFromProto(last.GetTimeFloor()) && !record.GetColdStart().GetRestored():
		return fmt.Errorf(
			"has the time_floor %s, expected at least %s",
			model.TimeFromProto(record.GetTimeFloor()),
			model.TimeFromProto(last.GetTimeFloor()),
		)
	}
	return nil
}

// verifyEvidence requires that every observation is signed and was live, and that
// one of them overlaps the interval. The others may come from faulty witnesses.
func (v *Verifier) verifyEvidence(record *pb.AuditRecord) error {
	if len(v.WitnessKeys) == 0 || record.GetInterval() == nil && len(record.GetEvidence()) == 0 {
		return nil
	}
	earliest := model.TimeFromProto(record.GetInterval().GetEarliest())
	latest := model.TimeFromProto(record.GetInterval().GetLatest())
	if floor := model.TimeFromProto(record.GetTimeFloor()); floor != earliest {
		return fmt.Errorf("has the time_floor %s, expected the start of its interval, %s", floor, earliest)
	}
	isSupported := false
	for _, signed := range record.GetEvidence() {
		if err := v.verifySignature(signed); err != nil {
			return err
		}
		minAge := time.Duration(signed.GetMinAgeNanos())
		maxAge := time.Duration(signed.GetMaxAgeNanos())
		if minAge < 0 || maxAge < minAge || maxAge >= evidence.Lifetime {
			return fmt.Errorf(
				"has evidence of node %q with an age of %s to %s, expected less than %s",
				signed.GetNode(),
				minAge,
				maxAge,
				evidence.Lifetime,
			)
		}
		isSupported = isSupported ||
			model.Time(signed.GetEarliestUnixNanos()).Add(minAge) <= latest && earliest <= model.Time(signed.GetLatestUnixNanos()).Add(maxAge)
	}
	if !isSupported {
		return fmt.Errorf("has the interval %s to %s, which none of its evidence overlaps", earliest, latest)
	}
	return nil
}

func (v *Verifier) verifySignature(signed *pb.ClockEvidence) error {
	node := signed.GetNode()
	message := evidence.EncodeSignedFields(toObservation(signed))
	signedMessage := slices.Concat(message, signed.GetSignature())
	if !bytes.Equal(v.verified[node], signedMessage) {
		keys := v.WitnessKeys[node]
		if !slices.ContainsFunc(keys, func(key []byte) bool { return evidence.VerifyEd25519(key, message, signed.GetSignature()) }) {
			return fmt.Errorf("has evidence of node %q that none of its %d given witness keys signed", node, len(keys))
		}
		if v.verified == nil {
			v.verified = map[string][]byte{}
		}
		v.verified[node] = signedMessage
	}
	v.report.SignatureCount++
	return nil
}
