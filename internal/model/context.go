package model

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"polaris.example/grantd/internal/model/apierror"
)

// The limits of a Context.
const (
	MaxContextBytes = 4096
	// MaxContextElements bounds each object and each list.
	MaxContextElements = 128
	MaxContextDepth    = 8
	// MaxContextNumber bounds the magnitude of a number. Beyond it, different integers round to the same float64.
	MaxContextNumber = 1<<53 - 1
)

// The tags of google.protobuf.Struct, its map entries, ListValue and Value.
const (
	tagElement     = 1<<3 | byte(protowire.BytesType)
	tagEntryKey    = 1<<3 | byte(protowire.BytesType)
	tagEntryValue  = 2<<3 | byte(protowire.BytesType)
	tagNullValue   = 1<<3 | byte(protowire.VarintType)
	tagNumberValue = 2<<3 | byte(protowire.Fixed64Type)
	tagStringValue = 3<<3 | byte(protowire.BytesType)
	tagBoolValue   = 4<<3 | byte(protowire.VarintType)
	tagStructValue = 5<<3 | byte(protowire.BytesType)
	tagListValue   = 6<<3 | byte(protowire.BytesType)
)

const contextField = "context"

// Context is the JSON object that a caller asserts about a check. It is immutable, and its zero value is the empty object.
// It stays encoded, so that a check pays only for the keys that a condition reads.
type Context struct {
	// encoded is a google.protobuf.Struct that isPlainContainer accepts.
	encoded string
}

// NewContext encodes fields, which may be nil, and refuses it beyond the limits.
func NewContext(fields *structpb.Struct) (Context, *apierror.Error) {
	if fields == nil {
		return Context{}, nil
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(fields)
	if err != nil {
		return Context{}, apierror.NewInvalid(contextField, "has text that is not valid UTF-8")
	}
	if failure := ValidateContextSize(contextField, len(encoded)); failure != nil {
		return Context{}, failure
	}
	result, isValid := AliasContext(encoded)
	if !isValid {
		return Context{}, newContextShapeError()
	}
	return result, nil
}

func newContextShapeError() *apierror.Error {
	return apierror.NewForField(apierror.LimitExceeded, contextField,
		"must be JSON with at most %d levels, at most %d elements in each object or list, and numbers of a magnitude up to %d; "+
			"send a larger number as a string", MaxContextDepth, MaxContextElements, int64(MaxContextNumber))
}

// validateJSONShape refuses the levels and values that no context can have, before they cost stack and memory.
// It leaves syntax errors to the decoder.
func validateJSONShape(text []byte) *apierror.Error {
	// A value has at least minValueBytes as protobuf, and one of JSON's delimiters precedes it.
	const minValueBytes = 4
	depth, delimiterCount, isInString := 0, 0, false
	for offset := 0; offset < len(text); offset++ {
		switch character := text[offset]; {
		case character == '\\':
			offset++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '{' || character == '[':
			if depth, delimiterCount = depth+1, delimiterCount+1; depth > MaxContextDepth {
				return newContextShapeError()
			}
		case character == '}' || character == ']':
			depth--
		case character == ',':
			delimiterCount++
		}
	}
	// An empty object or list has a delimiter without a value, so there can be two for each value.
	if delimiterCount > 2*MaxContextBytes/minValueBytes+1 {
		return apierror.NewForField(apierror.LimitExceeded, contextField, "has more values than fit into the limit of %d bytes", MaxContextBytes)
	}
	return nil
}

// ParseContext is NewContext for a JSON object. Empty text and null are the empty object.
func ParseContext(text []byte) (Context, *apierror.Error) {
	// maxJSONBytes admits a valid context in which every character is escaped.
	const maxJSONBytes = 8 * MaxContextBytes
	if len(text) == 0 || string(text) == "null" {
		return Context{}, nil
	}
	if len(text) > maxJSONBytes {
		return Context{}, ValidateContextSize(contextField, len(text))
	}
	if failure := validateJSONShape(text); failure != nil {
		return Context{}, failure
	}
	fields := &structpb.Struct{}
	if fields.UnmarshalJSON(text) != nil {
		return Context{}, apierror.NewInvalid(contextField, `%s is not a JSON object with distinct keys, such as {"mfa": true}`,
			Quote(string(text)))
	}
	return NewContext(fields)
}

// ValidateContextSize refuses a context of byteCount bytes beyond MaxContextBytes.
func ValidateContextSize(field string, byteCount int) *apierror.Error {
	if byteCount > MaxContextBytes {
		return apierror.NewForField(apierror.LimitExceeded, field, "has %d bytes; the limit is %d bytes", byteCount, MaxContextBytes)
	}
	return nil
}

// AliasContext returns a Context that refers to encoded, a google.protobuf.Struct, without an allocation.
// If isValid is false, the protobuf library and NewContext have to decode or refuse encoded.
func AliasContext(encoded []byte) (_ Context, isValid bool) {
	if len(encoded) > MaxContextBytes || !isPlainContainer(encoded, true, 1) {
		return Context{}, false
	}
	return Context{unsafe.String(unsafe.SliceData(encoded), len(encoded))}, true
}

// GetEncoding returns c as a google.protobuf.Struct. The caller must not modify the result.
func (c Context) GetEncoding() []byte {
	return unsafe.Slice(unsafe.StringData(c.encoded), len(c.encoded))
}

// ToProto returns nil for the empty object.
func (c Context) ToProto() *structpb.Struct {
	if c.encoded == "" {
		return nil
	}
	fields := &structpb.Struct{}
	_ = proto.Unmarshal(c.GetEncoding(), fields) // AliasContext has validated the encoding.
	return fields
}

// GetMaxLength returns the highest number of elements in c, or in any object or list within it.
func (c Context) GetMaxLength() int { return getMaxLength(structpb.NewStructValue(c.ToProto())) }

func getMaxLength(value *structpb.Value) int {
	elements := slices.AppendSeq(value.GetListValue().GetValues(), maps.Values(value.GetStructValue().GetFields()))
	length := len(elements)
	for _, element := range elements {
		length = max(length, getMaxLength(element))
	}
	return length
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (c Context) MarshalBinary() ([]byte, error) { return []byte(c.encoded), nil }

// UnmarshalBinary is the inverse of MarshalBinary.
func (c *Context) UnmarshalBinary(encoded []byte) error {
	var isValid bool
	if *c, isValid = AliasContext(bytes.Clone(encoded)); !isValid {
		return errors.New("the encoded context is invalid")
	}
	return nil
}

// FindValue returns the value of key as a bool, a float64, a string, or else a *structpb.Value. It returns nil if key is absent.
func (c Context) FindValue(key string) any {
	var value []byte
	// As in protobuf, the last entry of a key applies.
	for rest := c.GetEncoding(); len(rest) > 0; {
		entry, _ := cutField(&rest, tagElement)
		if entryKey, _ := cutField(&entry, tagEntryKey); string(entryKey) == key {
			value, _ = cutField(&entry, tagEntryValue)
		}
	}
	if value == nil {
		return nil
	}
	switch value[0] {
	case tagBoolValue:
		return value[1] != 0
	case tagNumberValue:
		return decodeNumber(value)
	case tagStringValue:
		text, _ := cutField(&value, tagStringValue)
		return string(text)
	default:
		decoded := &structpb.Value{}
		_ = proto.Unmarshal(value, decoded) // AliasContext has validated the encoding.
		return decoded
	}
}

func decodeNumber(value []byte) float64 {
	bits, _ := protowire.ConsumeFixed64(value[1:])
	return math.Float64frombits(bits)
}

// cutField removes from data its first field, if that has tag, and returns the field's content.
func cutField(data *[]byte, tag byte) (content []byte, isFound bool) {
	if len(*data) == 0 || (*data)[0] != tag {
		return nil, false
	}
	content, length := protowire.ConsumeBytes((*data)[1:])
	if length < 0 {
		return nil, false
	}
	*data = (*data)[1+length:]
	return content, true
}

// isPlainContainer reports whether data is a Struct or a ListValue within the limits, in the form that protobuf encoders produce.
func isPlainContainer(data []byte, isStruct bool, depth int) bool {
	for count := 1; len(data) > 0; count++ {
		value, isValid := cutField(&data, tagElement)
		if entry := value; isValid && isStruct {
			key, hasKey := cutField(&entry, tagEntryKey)
			value, _ = cutField(&entry, tagEntryValue)
			isValid = hasKey && utf8.Valid(key) && len(entry) == 0
		}
		if !isValid || count > MaxContextElements || !isPlainValue(value, depth) {
			return false
		}
	}
	return true
}

func isPlainValue(value []byte, depth int) bool {
	if len(value) < 2 {
		return false
	}
	switch tag := value[0]; tag {
	case tagNullValue, tagBoolValue:
		return len(value) == 2 && value[1] <= 1
	case tagNumberValue:
		return len(value) == 1+protowire.SizeFixed64() && math.Abs(decodeNumber(value)) <= MaxContextNumber
	case tagStringValue:
		text, isFound := cutField(&value, tag)
		return isFound && len(value) == 0 && utf8.Valid(text)
	case tagStructValue, tagListValue:
		content, isFound := cutField(&value, tag)
		return isFound && len(value) == 0 && depth < MaxContextDepth && isPlainContainer(content, tag == tagStructValue, depth+1)
	default:
		return false
	}
}
