package publisher

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/sublease"
)

func TestPublisherWithoutAgentsKeepsNoOffer(t *testing.T) {
	p := New(nil)
	p.offer.Store(&sublease.Offer{})
	p.runOffers()
	testutil.RequireEqual(t, "the offer", p.offer.Load(), nil)
}
