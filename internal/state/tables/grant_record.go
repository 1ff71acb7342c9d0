package tables

import (
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
)

// The tags of the fields of wire.StoredGrant that the check index needs.
const (
	subjectTag      = 1<<3 | uint64(protowire.BytesType)
	resourceTag     = 2<<3 | uint64(protowire.BytesType)
	actionTag       = 3<<3 | uint64(protowire.BytesType)
	notBeforeTag    = 4<<3 | uint64(protowire.Fixed64Type)
	expiresAtTag    = 5<<3 | uint64(protowire.Fixed64Type)
	parentKeyTag    = 6<<3 | uint64(protowire.BytesType)
	revokedIndexTag = 10<<3 | uint64(protowire.VarintType)
	actionSetTag    = 14<<3 | uint64(protowire.BytesType)
	hasWildcardsTag = 15<<3 | uint64(protowire.VarintType)
	memberOfTag     = 16<<3 | uint64(protowire.BytesType)
	pathKeyTag      = 17<<3 | uint64(protowire.BytesType)
	renewedIndexTag = 18<<3 | uint64(protowire.VarintType)

	requestedActionTag    = 27<<3 | uint64(protowire.BytesType)
	requestedActionSetTag = 28<<3 | uint64(protowire.BytesType)
)

// decodeGrantRecord sets record to what Grant.ToRecord returns for a stored key and value.
// Unlike the generated decoder it does not allocate: the strings refer to value,
// and the arrays of record are reused.
func decodeGrantRecord(record *model.Record, key, value []byte) error {
	*record = model.Record{
		ID: parseTrailingID(key), Actions: record.Actions[:0], ActionSets: record.ActionSets[:0], Path: record.Path[:0],
		RequestedActions: record.RequestedActions[:0], RequestedActionSets: record.RequestedActionSets[:0],
	}
	for len(value) > 0 {
		tag, length := protowire.ConsumeVarint(value)
		if length < 0 {
			return protowire.ParseError(length)
		}
		value = value[length:]
		var number uint64
		var content []byte
		switch fieldNumber, wireType := protowire.DecodeTag(tag); wireType {
		case protowire.BytesType:
			content, length = protowire.ConsumeBytes(value)
		case protowire.Fixed64Type:
			number, length = protowire.ConsumeFixed64(value)
		case protowire.VarintType:
			number, length = protowire.ConsumeVarint(value)
		default:
			length = protowire.ConsumeFieldValue(fieldNumber, wireType, value)
		}
		if length < 0 {
			return protowire.ParseError(length)
		}
		value = value[length:]
		switch text := unsafe.String(unsafe.SliceData(content), len(content)); tag {
		case subjectTag:
			record.Subject = text
		case resourceTag:
			record.Resource = text
		case actionTag:
			record.Actions = append(record.Actions, text)
		case notBeforeTag:
			record.NotBefore = model.Time(number)
		case expiresAtTag:
			record.ExpiresAt = model.Time(number)
		case parentKeyTag:
			record.Parent = entity.ParseOptionalID(content)
		case revokedIndexTag:
			record.RevokedIndex = number
		case actionSetTag:
			record.ActionSets = append(record.ActionSets, text)
		case requestedActionTag:
			record.RequestedActions = append(record.RequestedActions, text)
		case requestedActionSetTag:
			record.RequestedActionSets = append(record.RequestedActionSets, text)
		case hasWildcardsTag:
			record.HasWildcards = number != 0
		case memberOfTag:
			record.MemberOf = text
		case pathKeyTag:
			record.Path = append(record.Path, entity.ParseOptionalID(content))
		case renewedIndexTag:
			record.RenewedIndex = number
		}
	}
	return nil
}
