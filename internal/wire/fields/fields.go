// Package fields reads and rewrites encoded protobuf messages without decoding them, and so without allocating.
package fields

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field is one field of a message. Its slices refer to that message.
type Field struct {
	// Number is 0 for the remainder of a malformed message.
	Number protowire.Number
	// Integer is the value of a varint, and Content that of a string or a nested message.
	Integer uint64
	Content []byte
	// Encoded is the tag and the value.
	Encoded []byte
}

// Iterate yields the fields of message in their encoded order.
func Iterate(message []byte) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		var field Field
		for rest := message; len(rest) > 0; rest = rest[len(field.Encoded):] {
			field.parseFirst(rest)
			if !yield(field) {
				return
			}
		}
	}
}

func (f *Field) parseFirst(message []byte) {
	*f = Field{Encoded: message}
	number, wireType, tagSize := protowire.ConsumeTag(message)
	if tagSize < 0 {
		return
	}
	var valueSize int
	switch value := message[tagSize:]; wireType {
	case protowire.BytesType:
		f.Content, valueSize = protowire.ConsumeBytes(value)
	case protowire.VarintType:
		f.Integer, valueSize = protowire.ConsumeVarint(value)
	default:
		valueSize = protowire.ConsumeFieldValue(number, wireType, value)
	}
	if valueSize >= 0 {
		f.Number, f.Encoded = number, message[:tagSize+valueSize]
	}
}

// Find returns the first field of message with the given number, or the zero Field.
func Find(message []byte, number protowire.Number) Field {
	for field := range Iterate(message) {
		if field.Number == number {
			return field
		}
	}
	return Field{}
}

// AppendNested appends a field whose content is what appendContent appends.
func AppendNested(buffer []byte, number protowire.Number, appendContent func(buffer []byte) []byte) []byte {
	// Most lengths fit the one byte that is reserved here.
	buffer = append(protowire.AppendTag(buffer, number, protowire.BytesType), 0)
	start := len(buffer)
	buffer = appendContent(buffer)
	length := uint64(len(buffer) - start)
	if shift := protowire.SizeVarint(length) - 1; shift > 0 {
		buffer = append(buffer, buffer[:shift]...)
		copy(buffer[start+shift:], buffer[start:])
	}
	binary.PutUvarint(buffer[start-1:], length)
	return buffer
}

// AppendRewritten appends message. The content of each field with the given number is replaced by what appendContent appends for it.
func AppendRewritten(buffer, message []byte, number protowire.Number, appendContent func(buffer, content []byte) []byte) []byte {
	for field := range Iterate(message) {
		if field.Number == number {
			buffer = AppendNested(buffer, number, func(buffer []byte) []byte { return appendContent(buffer, field.Content) })
		} else {
			buffer = append(buffer, field.Encoded...)
		}
	}
	return buffer
}
