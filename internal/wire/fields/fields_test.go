package fields

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"polaris.example/grantd/internal/base/testutil"
)

func encodeMessage(content []byte) []byte {
	message := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), 300)
	message = protowire.AppendBytes(protowire.AppendTag(message, 20, protowire.BytesType), content)
	return protowire.AppendFixed64(protowire.AppendTag(message, 3, protowire.Fixed64Type), 7)
}

func TestAppendRewrittenEncodesEveryLength(t *testing.T) {
	for _, length := range []int{0, 1, 127, 128, 16383, 16384, 1 << 21} {
		content := bytes.Repeat([]byte("abc"), length)[:length]
		rewritten := AppendRewritten(nil, encodeMessage([]byte("old")), 20, func(buffer, old []byte) []byte {
			testutil.RequireEqual(t, "old content", string(old), "old")
			return append(buffer, content...)
		})
		testutil.RequireEqual(t, "the message has the new content", bytes.Equal(rewritten, encodeMessage(content)), true)
		testutil.RequireEqual(t, "field 1", Find(rewritten, 1).Integer, 300)
	}
}

func TestIterateYieldsEveryByteOfATruncatedMessage(t *testing.T) {
	message := encodeMessage([]byte("content"))
	for length := range len(message) {
		var yielded []byte
		for field := range Iterate(message[:length]) {
			yielded = append(yielded, field.Encoded...)
		}
		testutil.RequireEqual(t, "yielded bytes", string(yielded), string(message[:length]))
	}
}
