package grpcapi

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/server/rpc"
)

// These values are fixed by RFC 7541. The patterns are the first byte of a field's representation.
const (
	patternIndexed             = 0x80
	patternIncrementalIndexing = 0x40
	patternWithoutIndexing     = 0x00
	maxPrefixValue             = 0x7f
	statusOKIndex              = 8
	firstDynamicIndex          = 62
)

var (
	requestPseudoHeaders = [...]string{":method", ":scheme", ":path", ":authority"}
	timeoutUnits         = [math.MaxUint8 + 1]time.Duration{
		'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
	}
	// responseHeaderBlocks has the response headers for each content type that a loop accepts. No response of a loop
	// uses the client's dynamic table, so that is still empty if grpc-go continues the connection.
	responseHeaderBlocks = map[string][]byte{
		"application/grpc":       encodeResponseHeaders("application/grpc"),
		"application/grpc+proto": encodeResponseHeaders("application/grpc+proto"),
	}
	successTrailerBlock = appendStatus(nil, nil)
)

// headerDecoder decodes the header blocks of one connection.
type headerDecoder struct {
	decoder *hpack.Decoder
	// fields and listBytes belong to the block in progress.
	fields    []hpack.HeaderField
	listBytes int
}

func newHeaderDecoder() *headerDecoder {
	d := &headerDecoder{}
	d.decoder = hpack.NewDecoder(headerTableBytes, func(field hpack.HeaderField) {
		if d.listBytes <= rpc.MaxHeaderBytes {
			d.fields = append(d.fields, field)
			d.listBytes += int(field.Size())
		}
	})
	return d
}

// decodeBlock reuses the memory of buffer. It returns no field after the one that exceeds rpc.MaxHeaderBytes.
func (d *headerDecoder) decodeBlock(block []byte, buffer []hpack.HeaderField) (fields []hpack.HeaderField, listBytes int, err error) {
	d.fields, d.listBytes = buffer[:0], 0
	_, err = d.decoder.Write(block)
	fields, d.fields = d.fields, nil
	return fields, d.listBytes, cmp.Or(err, d.decoder.Close())
}

// appendTable appends the fields that give an empty decoder the dynamic table of d.
func (d *headerDecoder) appendTable(block []byte) []byte {
	var entries []hpack.HeaderField
	for index := firstDynamicIndex; ; index++ {
		entry, _, err := d.decodeBlock(appendInteger(nil, patternIndexed, index), nil)
		if err != nil {
			break
		}
		entries = append(entries, entry...)
	}
	// hpack.Encoder would omit an entry that equals another, and so change the indexes.
	for _, entry := range slices.Backward(entries) {
		block = appendLiteral(block, patternIncrementalIndexing, entry.Name, entry.Value)
	}
	return block
}

// appendInteger appends value with a prefix of 7 bits.
func appendInteger(block []byte, pattern byte, value int) []byte {
	if value < maxPrefixValue {
		return append(block, pattern|byte(value))
	}
	return binary.AppendUvarint(append(block, pattern|maxPrefixValue), uint64(value-maxPrefixValue))
}

func appendLiteral(block []byte, pattern byte, name, value string) []byte {
	block = append(block, pattern)
	block = append(appendInteger(block, 0, len(name)), name...)
	return append(appendInteger(block, 0, len(value)), value...)
}

func appendField(block []byte, name, value string) []byte {
	return appendLiteral(block, patternWithoutIndexing, name, value)
}

func encodeResponseHeaders(contentType string) []byte {
	return slices.Clip(appendField(appendInteger(nil, patternIndexed, statusOKIndex), "content-type", contentType))
}

// appendStatus appends the trailers of a call. A nil result is a success.
func appendStatus(block []byte, result *status.Status) []byte {
	var message []byte
	// The conversion to runes replaces invalid UTF-8.
	for _, character := range []byte(string([]rune(result.Message()))) {
		if character < ' ' || character > '~' || character == '%' {
			message = fmt.Appendf(message, "%%%02X", character)
		} else {
			message = append(message, character)
		}
	}
	block = appendField(block, "grpc-status", strconv.Itoa(int(result.Code())))
	block = appendField(block, "grpc-message", string(message))
	detailed := result.Proto()
	if encoded, err := proto.Marshal(detailed); err == nil && len(detailed.GetDetails()) > 0 {
		block = appendField(block, "grpc-status-details-bin", base64.RawStdEncoding.EncodeToString(encoded))
	}
	return block
}

// requestHead is what a loop uses of a call's headers.
type requestHead struct {
	path, authorization string
	responseHeaderBlock []byte
	// timeout is 0 if the call has none.
	timeout time.Duration
}

// parseRequestHead accepts only fields that grpc-go would pass to a handler, and that request no compression.
func parseRequestHead(fields []hpack.HeaderField) (head requestHead, isPlain bool) {
	var pseudoHeaderSet uint
	// Of repeated values, the first applies.
	for index, field := range slices.Backward(fields) {
		isValid := httpguts.ValidHeaderFieldValue(field.Value)
		if index >= len(requestPseudoHeaders) {
			isValid = isValid && httpguts.ValidHeaderFieldName(field.Name) && strings.ToLower(field.Name) == field.Name
		} else if bitIndex := slices.Index(requestPseudoHeaders[:], field.Name); bitIndex >= 0 {
			pseudoHeaderSet |= 1 << bitIndex
		}
		if !isValid || !head.addField(field.Name, field.Value) {
			return head, false
		}
	}
	return head, pseudoHeaderSet == 1<<len(requestPseudoHeaders)-1 && head.responseHeaderBlock != nil
}

func (h *requestHead) addField(name, value string) (isPlain bool) {
	switch name {
	case ":method":
		return value == http.MethodPost
	case ":path":
		h.path = value
	case "authorization":
		h.authorization = value
	case "content-type":
		isFirst := h.responseHeaderBlock == nil
		h.responseHeaderBlock = responseHeaderBlocks[value]
		return isFirst && h.responseHeaderBlock != nil
	case "grpc-timeout":
		isFirst := h.timeout == 0
		h.timeout = parseTimeout(value)
		return isFirst && h.timeout > 0
	case "grpc-encoding":
		return value == "identity"
	case "connection", "host":
		return false
	}
	return !strings.HasSuffix(name, "-bin") || isBase64(value)
}

// maxTimeout replaces any longer grpc-timeout of a call on a loop.
const maxTimeout = 24 * time.Hour

// parseTimeout returns 0 unless value is at most 8 digits and a unit.
func parseTimeout(value string) time.Duration {
	const maxDigitCount = 8
	digitCount := len(value) - 1
	if digitCount < 1 || digitCount > maxDigitCount {
		return 0
	}
	unit := timeoutUnits[value[digitCount]]
	count, err := strconv.ParseUint(value[:digitCount], 10, 32)
	if err != nil || unit == 0 {
		return 0
	}
	return min(time.Duration(count), maxTimeout/unit) * unit
}

func isBase64(value string) bool {
	encoding := base64.RawStdEncoding
	if strings.HasSuffix(value, "=") {
		encoding = base64.StdEncoding
	}
	_, err := encoding.DecodeString(value)
	return err == nil
}
