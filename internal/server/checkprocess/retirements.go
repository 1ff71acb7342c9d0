package checkprocess

import (
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/protocol/check"
)

// encodedRetirements is View.EncodedRetirements in the page.
type encodedRetirements struct {
	length uint64
	data   [trust.MaxEncodedRetirementBytes]byte
}

// shareRetirements must precede the store of a state that has the discovery digest of view.
func (h *Host) shareRetirements(view *check.View) {
	if view.DiscoveryDigest != h.retirementsDigest {
		h.retirementsDigest = view.DiscoveryDigest
		encoded := &encodedRetirements{}
		encoded.length = uint64(copy(encoded.data[:], view.EncodedRetirements))
		h.page.retirements.Store(encoded)
	}
}

// AppendRetirements implements check.RetirementSource.
func (b *Backend) AppendRetirements(response []byte) []byte {
	var encoded encodedRetirements
	b.page.retirements.Load(&encoded)
	return append(response, encoded.data[:encoded.length]...)
}
