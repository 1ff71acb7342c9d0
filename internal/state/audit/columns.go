package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"polaris.example/grantd/internal/wire/fields"
)

// A field's key is its protobuf tag. StartGroupType stands for a nested message, and EndGroupType for a verbatim field.
// The bits from occurrenceShift on give each element of clock evidence its own columns.
const (
	occurrenceShift      = 32
	maxOccurrenceCount   = 8
	maxColumnBytes       = 1 << 30
	compressionStepBytes = 16 << 10
)

var (
	errMalformedColumns = errors.New("the columns are malformed")

	getDecompressor = sync.OnceValues(func() (*zstd.Decoder, error) { return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxColumnBytes)) })
)

// field holds the values of one field path. Similar values are thus adjacent, and each
// is stored relative to the previous one.
type field struct {
	// control has, for a message, the keys of its fields and a 0. For a byte string it
	// has the length plus 1, or 0 if the string equals the previous one.
	control []byte
	// data has the contents of byte strings, or the differences between integers.
	data []byte

	// buffers has the arrays of control and data, for the next segment.
	buffers [2][]byte

	previousInteger uint64
	previousBytes   []byte
	key             uint64
	children        []*field
}

// columnSet transposes encoded protobuf messages into columns, and back. Decoding needs
// no schema, because both directions meet the fields in the same order.
type columnSet struct {
	root field
	// fields are in the order of their first use. The array has spare ones beyond its length.
	fields    []*field
	usedCount int
	isInvalid bool
	// afterMessage, if set, is called after each message, at any depth.
	afterMessage func()
}

func (f *field) reset() {
	*f = field{control: f.buffers[0][:0], data: f.buffers[1][:0], buffers: f.buffers, children: f.children[:0]}
}

// reset empties c, and keeps its memory.
func (c *columnSet) reset() {
	c.root.reset()
	c.fields = c.fields[:0]
	c.usedCount, c.isInvalid = 0, false
}

func (c *columnSet) addField() *field {
	c.fields = slices.Grow(c.fields, 1)[:len(c.fields)+1]
	added := &c.fields[len(c.fields)-1]
	if *added == nil {
		*added = &field{}
	}
	(*added).reset()
	return *added
}

func (c *columnSet) getChild(parent *field, key uint64) *field {
	for _, child := range parent.children {
		if child.key == key {
			return child
		}
	}
	if c.usedCount == len(c.fields) {
		c.addField()
	}
	child := c.fields[c.usedCount]
	child.key = key
	parent.children = append(parent.children, child)
	c.usedCount++
	return child
}

func (c *columnSet) addMessage(parent *field, descriptor protoreflect.MessageDescriptor, encoded []byte) {
	var evidenceCount uint64
	for len(encoded) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		valueSize := protowire.ConsumeFieldValue(number, wireType, encoded[max(tagSize, 0):])
		if tagSize < 0 || valueSize < 0 {
			c.isInvalid = true
			return
		}
		value := encoded[tagSize : tagSize+valueSize]
		key := protowire.EncodeTag(number, wireType)
		encoded = encoded[tagSize+valueSize:]
		var nested protoreflect.MessageDescriptor
		if wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
			if known := descriptor.Fields().ByNumber(number); known != nil && known.Message() != nil {
				nested, key = known.Message(), protowire.EncodeTag(number, protowire.StartGroupType)
				if nested.Name() == "ClockEvidence" {
					key |= evidenceCount % maxOccurrenceCount << occurrenceShift
					evidenceCount++
				}
			}
		}
		if wireType == protowire.Fixed32Type || wireType == protowire.StartGroupType {
			// Only a field that this version does not know can have these types.
			key = protowire.EncodeTag(number, protowire.EndGroupType)
			value = append(protowire.AppendTag(nil, number, wireType), value...)
		}
		parent.control = binary.AppendUvarint(parent.control, key)
		switch child := c.getChild(parent, key); {
		case nested != nil:
			c.addMessage(child, nested, value)
		case wireType == protowire.VarintType:
			integer, _ := protowire.ConsumeVarint(value)
			child.addInteger(integer)
		case wireType == protowire.Fixed64Type:
			child.addInteger(binary.LittleEndian.Uint64(value))
		default:
			child.addBytes(value)
		}
	}
	parent.control = append(parent.control, 0)
	c.finishMessage()
}

func (c *columnSet) finishMessage() {
	if c.afterMessage != nil {
		c.afterMessage()
	}
}

func (f *field) addInteger(value uint64) {
	f.data = binary.AppendVarint(f.data, int64(value-f.previousInteger))
	f.previousInteger = value
}

func (f *field) addBytes(value []byte) {
	if string(value) == string(f.previousBytes) {
		f.control = append(f.control, 0)
		return
	}
	f.control = binary.AppendUvarint(f.control, uint64(len(value))+1)
	f.data = append(f.data, value...)
	f.previousBytes = f.data[len(f.data)-len(value):]
}

// appendMessage appends the encoding of the next message of parent.
func (c *columnSet) appendMessage(buffer []byte, parent *field) []byte {
	for key := c.takeVarint(&parent.control); key != 0; key = c.takeVarint(&parent.control) {
		child := c.getChild(parent, key)
		switch number, wireType := protowire.DecodeTag(key & math.MaxUint32); wireType {
		case protowire.StartGroupType:
			buffer = fields.AppendNested(buffer, number, func(buffer []byte) []byte { return c.appendMessage(buffer, child) })
		case protowire.VarintType:
			buffer = protowire.AppendVarint(protowire.AppendTag(buffer, number, wireType), c.takeInteger(child))
		case protowire.Fixed64Type:
			buffer = protowire.AppendFixed64(protowire.AppendTag(buffer, number, wireType), c.takeInteger(child))
		case protowire.BytesType:
			buffer = protowire.AppendBytes(protowire.AppendTag(buffer, number, wireType), c.takeBytes(child))
		default:
			buffer = append(buffer, c.takeBytes(child)...)
		}
	}
	c.finishMessage()
	return buffer
}

func (c *columnSet) takeVarint(column *[]byte) uint64 {
	value, size := binary.Uvarint(*column)
	if size <= 0 {
		c.isInvalid = true
		return 0
	}
	*column = (*column)[size:]
	return value
}

func (c *columnSet) takeInteger(f *field) uint64 {
	f.previousInteger += uint64(protowire.DecodeZigZag(c.takeVarint(&f.data)))
	return f.previousInteger
}

func (c *columnSet) takeBytes(f *field) []byte {
	if code := c.takeVarint(&f.control); code > uint64(len(f.data))+1 {
		c.isInvalid = true
	} else if code > 0 {
		f.previousBytes, f.data = f.data[:code-1], f.data[code-1:]
	}
	return f.previousBytes
}

// columnCompressor compresses in steps of compressionStepBytes.
type columnCompressor struct {
	encoder *zstd.Encoder
	level   zstd.EncoderLevel
	output  bytes.Buffer
}

func (z *columnCompressor) selectLevel(preferSpeed bool) {
	level := zstd.SpeedBetterCompression
	if preferSpeed {
		level = zstd.SpeedFastest
	}
	if level != z.level {
		z.level, z.encoder = level, nil
	}
}

// appendColumns appends the two columns of each field, each compressed and length-prefixed.
func (z *columnCompressor) appendColumns(buffer []byte, c *columnSet, afterStep func()) ([]byte, error) {
	for _, f := range append([]*field{&c.root}, c.fields...) {
		f.buffers = [2][]byte{f.control, f.data}
		for _, column := range f.buffers {
			if err := z.compressColumn(column, afterStep); err != nil {
				return nil, fmt.Errorf("compress a column: %w", err)
			}
			buffer = protowire.AppendBytes(buffer, z.output.Bytes())
		}
	}
	return buffer, nil
}

// compressColumn replaces the content of z.output.
func (z *columnCompressor) compressColumn(column []byte, afterStep func()) (err error) {
	if z.encoder == nil {
		z.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false),
			zstd.WithEncoderLevel(z.level), zstd.WithAllLitEntropyCompression(true))
	}
	z.output.Reset()
	if err != nil || len(column) == 0 {
		return err
	}
	z.encoder.ResetContentSize(&z.output, int64(len(column)))
	for chunk := range slices.Chunk(column, compressionStepBytes) {
		_, err := z.encoder.Write(chunk)
		if err = cmp.Or(err, z.encoder.Flush()); err != nil {
			return err
		}
		afterStep()
	}
	return z.encoder.Close()
}

// decompressColumns is the inverse of columnCompressor.appendColumns.
func (c *columnSet) decompressColumns(compressed []byte, afterStep func()) error {
	decompressor, err := getDecompressor()
	if err != nil {
		return err
	}
	c.reset()
	for f := &c.root; len(compressed) > 0; f = c.addField() {
		for position, buffer := range f.buffers {
			value, size := protowire.ConsumeBytes(compressed)
			if size < 0 {
				return errMalformedColumns
			}
			f.buffers[position], err = decompressor.DecodeAll(value, buffer[:0])
			if err != nil {
				return fmt.Errorf("decompress a column: %w", err)
			}
			compressed = compressed[size:]
		}
		f.control, f.data = f.buffers[0], f.buffers[1]
		afterStep()
	}
	return nil
}
