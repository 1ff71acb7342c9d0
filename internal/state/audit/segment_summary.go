package audit

import (
	"bytes"
	"fmt"
	"slices"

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
	for position, source := range records {
		record := source.Record
		floor := int64(model.TimeFromProto(record.TimeFloor))
		if record.Sequence != header.FirstSequence+uint64(position) || floor < header.MinFloorUnixNanos || floor > header.MaxFloorUnixNanos {
			return fmt.Errorf("its header does not cover the sequence or the time of record %d", record.Sequence)
		}
		if !filter.coversRecord(source) {
			return fmt.Errorf("its filter hides record %d from searches", record.Sequence)
		}
	}
	return nil
}

// storedFilter has the blocks of a segment's filter.
type storedFilter [][]byte

func (f storedFilter) hasKey(kind keyKind, value string) bool {
	block, positions := locateKey(kind.hashKey(value), uint32(len(f)))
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
