package audit

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// VerifySummary fails if the header or the filter of segment, which no hash covers, would hide one of its records from a search.
// records are the result of DecodeSegment. It requires only the keys that every version has added, so that no intact segment fails.
func VerifySummary(segment []byte, records []*wire.SegmentRecord) error {
	reader := bytes.NewReader(segment)
	header, err := ReadSegmentHeader(reader)
	if err != nil {
		return err
	}
	var filter storedFilter
	for range max(header.FilterBlockCount, 1) {
		block, err := frame.Read(reader, nil, filterBlockBytes)
		if err != nil || len(block) != filterBlockBytes || header.FilterBlockCount == 0 {
			return fmt.Errorf("filter block %d is invalid", len(filter))
		}
		filter = append(filter, block)
	}
	validity := &filterBuilder{hasOnlyRequiredValidityKeys: true}
	for position, source := range records {
		record := source.Record
		floor := int64(model.TimeFromProto(record.TimeFloor))
		if record.Sequence != header.FirstSequence+uint64(position) || floor < header.MinFloorUnixNanos || floor > header.MaxFloorUnixNanos {
			return fmt.Errorf("its header does not cover the sequence or the time of record %d", record.Sequence)
		}
		if !filter.coversRecord(source) {
			return fmt.Errorf("its filter hides record %d from searches", record.Sequence)
		}
		if source.HasUnknownCascade && !header.HasUnknownCascade {
			return fmt.Errorf("its header hides that record %d has an unknown cascade", record.Sequence)
		}
		if header.HasValidityKeys {
			validity.addDecodedRecord(source)
		}
	}
	return filter.verifyValidityKeys(header, validity)
}

// addDecodedRecord adds the changes of source, in the form in which a SegmentBuilder has read them.
func (b *filterBuilder) addDecodedRecord(source *wire.SegmentRecord) {
	record := proto.CloneOf(&pb.AuditRecord{Calls: source.Record.Calls})
	OmitRepeatedFields(record)
	b.floor = model.TimeFromProto(source.Record.TimeFloor)
	(&eventScanner{filter: b, afterEvent: func() {}}).scanRecord(appendMessage(nil, record))
	for _, end := range source.CascadeEnds {
		b.addChange(parseChange(appendMessage(nil, end.Change), nil))
	}
}

// verifyValidityKeys fails unless f and header show to a past lookup all that expected has.
func (f storedFilter) verifyValidityKeys(header *wire.SegmentHeader, expected *filterBuilder) error {
	if expected.hasPolicyChange && !header.HasPolicyChange || int64(expected.broadGrantsEnd) > header.BroadGrantsEndUnixNanos {
		return errors.New("its header hides a change of the policy or a broad grant from past lookups")
	}
	for _, keys := range &expected.partitions {
		if slices.ContainsFunc(keys, func(key uint64) bool { return !f.hasHash(key) }) {
			return errors.New("its filter hides a record from past lookups")
		}
	}
	return nil
}

// storedFilter has the blocks of a segment's filter.
type storedFilter [][]byte

func (f storedFilter) hasKey(kind keyKind, value string) bool { return f.hasHash(kind.hashKey(value)) }

func (f storedFilter) hasHash(key uint64) bool {
	block, positions := locateKey(key, uint32(len(f)))
	return hasAllBits(f[block], positions)
}

func (f storedFilter) coversRecord(source *wire.SegmentRecord) bool {
	isHidden := func(change *pb.Change) bool { return change != nil && !f.coversChange(change) }
	for _, call := range source.Record.Calls {
		if !f.hasKey(keySubject, call.GetCaller().GetSubject()) || slices.ContainsFunc(call.Events, func(event *pb.AuditEvent) bool {
			return isHidden(event.GetChange()) || slices.ContainsFunc(event.GetAdditionalChanges(), isHidden)
		}) {
			return false
		}
	}
	return (!source.Record.Security || f.hasKey(keySecurity, "")) &&
		!slices.ContainsFunc(source.CascadeEnds, func(end *wire.CascadeEnd) bool { return isHidden(end.GetChange()) })
}

func (f storedFilter) coversChange(change *pb.Change) bool {
	resource := widenWildcards(model.Pattern{Text: change.Resource, HasWildcards: change.HasWildcards})
	for end := range len(resource) {
		if resource[end] == '/' && resource[end+1:] != model.AllResources && !f.hasKey(keyDirectory, resource[:end]) {
			return false
		}
	}
	return f.hasKey(keySubject, change.Subject) && f.hasKey(keyResource, resource) &&
		(change.Group == "" || f.hasKey(keyGroup, change.Group) && f.hasKey(keyGroup, change.MemberGroup)) &&
		(!change.BreakGlass || f.hasKey(keyBreakGlass, ""))
}
