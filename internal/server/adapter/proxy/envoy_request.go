package proxy

import (
	"cmp"
	"fmt"
	"iter"
	"strings"
	"unicode/utf8"

	authpb "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Envoy sends every header of the proxied request, and proto.Unmarshal allocates for each. This file reads the few
// fields that a check needs from the encoding itself. journal/decisions/unary-grpc.md has the measurements.

// The field numbers of envoy.service.auth.v3.CheckRequest and of the messages in it.
const (
	fieldAttributes                                      = 1
	fieldSource, fieldRequest, fieldExtensions           = 1, 4, 10
	fieldPrincipal                                       = 4
	fieldHTTP                                            = 2
	fieldMethod, fieldHeaders, fieldPath, fieldHeaderMap = 2, 3, 4, 13
	fieldRawHeaders, fieldRawValue                       = 1, 3
	fieldKey, fieldValue                                 = 1, 2
)

const (
	// maxMessageDepth bounds the stack of a decoder. It is also the default limit of the protobuf library that Envoy uses.
	maxMessageDepth = 100
	// maxMergedBytes limits a request that the library has to decode, which takes up to 100 times its size. Envoy sends none.
	maxMergedBytes = 64 << 10
	// maxTargetBytes and maxHeaderValueCount bound the lists into which a path and a header are split.
	maxTargetBytes, maxHeaderValueCount = 1 << 20, 1024
)

var checkRequestDescriptor = (&authpb.CheckRequest{}).ProtoReflect().Descriptor()

// parseCheckRequest accepts what proto.Unmarshal accepts, within the limits above and without groups.
func parseCheckRequest(data []byte) (proxiedRequest, error) {
	plain, err := toPlainMessage(data)
	if err != nil {
		return proxiedRequest{}, err
	}
	request := parsePlainCheckRequest(plain)
	if targetBytes := max(len(request.target), len(request.rawTarget)); targetBytes > maxTargetBytes {
		return proxiedRequest{}, fmt.Errorf("the path has %d bytes, and the limit is %d", targetBytes, maxTargetBytes)
	}
	return request, nil
}

func toPlainMessage(data []byte) (plainMessage, error) {
	isPlain := true
	if err := scanMessage(data, checkRequestDescriptor, maxMessageDepth, &isPlain); err != nil || isPlain {
		return data, err
	} else if len(data) > maxMergedBytes {
		return nil, fmt.Errorf("the request has invalid UTF-8, or repeats a singular field and exceeds the limit of %d bytes", maxMergedBytes)
	}
	request := &authpb.CheckRequest{}
	if err := proto.Unmarshal(data, request); err != nil {
		return nil, err
	}
	return proto.Marshal(request)
}

func parsePlainCheckRequest(message plainMessage) proxiedRequest {
	attributes := message.getField(fieldAttributes)
	request := attributes.getField(fieldRequest).getField(fieldHTTP)
	result := proxiedRequest{method: string(request.getField(fieldMethod)), target: string(request.getField(fieldPath))}
	if strings.Contains(result.target, replacedByte) {
		result.rawTarget = cmp.Or(getRawHeaderValues(request, ":path")...)
	}
	result.resourcePrefix, _ = attributes.findMapValue(fieldExtensions, resourcePrefixSetting)
	result.subjectPrefix, _ = attributes.findMapValue(fieldExtensions, subjectPrefixSetting)
	result.mode, _ = attributes.findMapValue(fieldExtensions, modeSetting)
	contextHeaders, _ := attributes.findMapValue(fieldExtensions, contextHeadersSetting)
	result.checkContext, result.contextError = mapContext(contextHeaders, func(header string) []string {
		return getHeaderValues(request, strings.ToLower(header))
	})
	if name, isSet := attributes.findMapValue(fieldExtensions, subjectHeaderSetting); isSet {
		result.identities = getHeaderValues(request, strings.ToLower(name))
	} else {
		result.identities = []string{string(attributes.getField(fieldSource).getField(fieldPrincipal))}
	}
	return result
}

// getHeaderValues reads both forms of the headers; encode_raw_headers selects the second.
func getHeaderValues(request plainMessage, name string) []string {
	if joined, found := request.findMapValue(fieldHeaders, name); found {
		return strings.SplitN(joined, ",", maxHeaderValueCount) // Envoy joins the values of a repeated header.
	}
	return getRawHeaderValues(request, name)
}

func getRawHeaderValues(request plainMessage, name string) (values []string) {
	for header := range request.getField(fieldHeaderMap).listFields(fieldRawHeaders) {
		if string(header.getField(fieldKey)) == name && len(values) < maxHeaderValueCount {
			values = append(values, string(header.getField(fieldRawValue)))
		}
	}
	return values
}

// scanMessage clears isPlain unless data is a plainMessage of the type descriptor, and may err toward that.
// It refuses malformed fields, and what would make a decoder recurse beyond maxDepth levels.
func scanMessage(data []byte, descriptor protoreflect.MessageDescriptor, maxDepth int, isPlain *bool) error {
	fields := descriptor.Fields()
	var seenSet uint64
	for len(data) > 0 {
		if _, wireType, _ := protowire.ConsumeTag(data); wireType == protowire.StartGroupType || maxDepth == 0 {
			return fmt.Errorf("the request has a protobuf group, or exceeds the nesting limit of %d messages", maxMessageDepth)
		}
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return protowire.ParseError(length)
		}
		*isPlain = *isPlain && number.IsValid()
		if field := fields.ByNumber(number); field != nil && wireType == protowire.BytesType {
			bit := uint64(1) << (field.Index() % 64)
			*isPlain = *isPlain && (seenSet&bit == 0 || field.Cardinality() == protoreflect.Repeated)
			seenSet |= bit
			if kind := field.Kind(); kind != protoreflect.MessageKind {
				*isPlain = *isPlain && (kind == protoreflect.BytesKind || kind == protoreflect.StringKind && utf8.Valid(getFieldContent(data)))
			} else if err := scanMessage(getFieldContent(data), field.Message(), maxDepth-1, isPlain); err != nil {
				return err
			}
		}
		data = data[length:]
	}
	return nil
}

// getFieldContent returns the content of the length-delimited field with which data starts.
func getFieldContent(data []byte) []byte {
	_, _, tagLength := protowire.ConsumeTag(data)
	content, _ := protowire.ConsumeBytes(data[tagLength:])
	return content
}

// plainMessage is a valid encoding in which no singular field is repeated, so that nothing must be merged.
type plainMessage []byte

// listFields yields the content of each length-delimited field that has number.
func (m plainMessage) listFields(number protowire.Number) iter.Seq[plainMessage] {
	return func(yield func(plainMessage) bool) {
		for rest := m; len(rest) > 0; {
			nextNumber, wireType, length := protowire.ConsumeField(rest)
			if nextNumber == number && wireType == protowire.BytesType && !yield(getFieldContent(rest)) {
				return
			}
			rest = rest[length:]
		}
	}
}

func (m plainMessage) getField(number protowire.Number) plainMessage {
	for content := range m.listFields(number) {
		return content
	}
	return nil
}

// findMapValue returns the last value of key in the map field that has number.
func (m plainMessage) findMapValue(number protowire.Number, key string) (value string, found bool) {
	for entry := range m.listFields(number) {
		if string(entry.getField(fieldKey)) == key {
			value, found = string(entry.getField(fieldValue)), true
		}
	}
	return value, found
}
