package storage

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func FuzzDecodeEntry(f *testing.F) {
	entry := &raftpb.Entry{Index: new(uint64(1)), Term: new(uint64(2)), Type: raftpb.EntryNormal.Enum(), Data: []byte("data")}
	f.Add(appendEntry(nil, record{position: position{}.chainEntry(entry), entry: entry}))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeEntry(position{}, encoded); err == nil && !bytes.Equal(appendEntry(nil, decoded), encoded) {
			t.Fatalf("%x decodes to an entry that encodes as %x", encoded, appendEntry(nil, decoded))
		}
	})
}
