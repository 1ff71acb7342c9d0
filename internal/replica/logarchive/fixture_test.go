package logarchive

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage"
)

func newSigner(clusterID string, keySeed byte) Signer {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{keySeed}, ed25519.SeedSize))
	return Signer{storage.Identity{ClusterID: clusterID, Node: "a1"}, key}
}

var trustedSigner, untrustedSigner = newSigner("cluster", 1), newSigner("cluster", 2)

func isTrusted(publicKey []byte) bool { return bytes.Equal(publicKey, trustedSigner.GetPublicKey()) }

// history is a log from index 1, whose floor equals its index plus floorOffset.
type history struct {
	Span
	signer      Signer
	floorOffset model.Time
	// policy is nil for the headers of version 0.5.0.
	policy *access.Policy
}

// newHistory returns 100 entries. Two histories share the entries before the lower of their nonzero forkIndex values.
func newHistory(forkIndex uint64) history {
	h := history{signer: trustedSigner}
	for index := uint64(1); index <= 100; index++ {
		entry := &raftpb.Entry{Index: new(index), Term: new(index / 10), Data: fmt.Append(nil, "entry ", index, index == forkIndex)}
		h.Entries, h.Last = append(h.Entries, entry), h.Last.ChainEntry(entry)
	}
	return h
}

// encodeFile returns one segment between each two of boundaries.
func (h history) encodeFile(boundaries ...uint64) (content []byte) {
	for index, last := range boundaries[1:] {
		summary := &tables.Summary{Floor: model.Time(last) + h.floorOffset, Access: h.policy}
		content = append(content, h.signer.EncodeSegment(h.selectRange(boundaries[index], last), summary)...)
	}
	return content
}

func requireErrorText(t *testing.T, err error, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if err == nil || !strings.Contains(err.Error(), fragment) {
			t.Fatalf("error = %v, expected one with %q", err, fragment)
		}
	}
}
