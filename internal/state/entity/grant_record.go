package entity

import (
	"fmt"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"polaris.example/grantd/internal/model"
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
	conditionTag          = 32<<3 | uint64(protowire.BytesType)
)

// The tags of the other fields of wire.StoredGrant. No check depends on these fields.
const (
	delegationDepthTag = 7<<3 | uint64(protowire.VarintType)
	issuerTag          = 8<<3 | uint64(protowire.BytesType)
	reasonTag          = 9<<3 | uint64(protowire.BytesType)
	requestKeyTag      = 11<<3 | uint64(protowire.BytesType)
	breakGlassTag      = 12<<3 | uint64(protowire.VarintType)
	bucketTag          = 13<<3 | uint64(protowire.VarintType)
	renewedAtTag       = 19<<3 | uint64(protowire.Fixed64Type)
	revocationTag      = 25<<3 | uint64(protowire.BytesType)
	rootOfGroupTag     = 26<<3 | uint64(protowire.BytesType)
	createdAtTag       = 29<<3 | uint64(protowire.Fixed64Type)
	quotaBytesTag      = 30<<3 | uint64(protowire.VarintType)
	indirectIssuerTag  = 31<<3 | uint64(protowire.BytesType)

	inheritedConditionTag = 33<<3 | uint64(protowire.BytesType)
	ownerTag              = 40<<3 | uint64(protowire.BytesType)
)

// DecodeRecord sets record from value, an encoded wire.StoredGrant. It is the only conversion from the store to the check index,
// so a write, a restart and an agent's snapshot get the same record. It refuses an unknown field, which could restrict the grant.
//
// Unlike the generated decoder it does not allocate: the strings refer to value, and the arrays of record are reused.
func DecodeRecord(record *model.Record, id model.ID, value []byte) error {
	*record = model.Record{
		ID: id, Path: record.Path[:0],
		Permission: model.Permission{
			Actions: record.Actions[:0], ActionSets: record.ActionSets[:0],
			RequestedActions: record.RequestedActions[:0], RequestedActionSets: record.RequestedActionSets[:0],
		},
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
			record.Parent = ParseOptionalID(content)
		case revokedIndexTag:
			record.RevokedIndex = number
		case actionSetTag:
			record.ActionSets = append(record.ActionSets, text)
		case requestedActionTag:
			record.RequestedActions = append(record.RequestedActions, text)
		case requestedActionSetTag:
			record.RequestedActionSets = append(record.RequestedActionSets, text)
		case conditionTag:
			record.Condition = text
		case hasWildcardsTag:
			record.HasWildcards = number != 0
		case memberOfTag:
			record.MemberOf = text
		case pathKeyTag:
			record.Path = append(record.Path, ParseOptionalID(content))
		case renewedIndexTag:
			record.RenewedIndex = number
		case delegationDepthTag, issuerTag, reasonTag, requestKeyTag, breakGlassTag, bucketTag, renewedAtTag, revocationTag,
			rootOfGroupTag, createdAtTag, quotaBytesTag, indirectIssuerTag, inheritedConditionTag, ownerTag:
		default:
			return fmt.Errorf("the stored grant has the unknown field number %d with wire type %d", tag>>3, tag&7)
		}
	}
	return nil
}
