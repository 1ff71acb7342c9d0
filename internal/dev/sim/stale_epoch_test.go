package sim

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/wire"
)

// Each boot draws its epochs at random, so a delayed message can have higher ones than the present link.
// Its other epoch then differs too, or its link has made no round trip.
func TestMessageOfAnEarlierBootCostsNoTrust(t *testing.T) {
	for name, raiseEpoch := range map[string]func(*wire.Envelope){
		"of the sender":                    func(envelope *wire.Envelope) { envelope.FromEpoch++; envelope.LinkCounter = 2 },
		"of the recipient":                 func(envelope *wire.Envelope) { envelope.ToEpoch++; envelope.LinkCounter = 2 },
		"of both, higher at the sender":    func(envelope *wire.Envelope) { envelope.FromEpoch++; envelope.ToEpoch-- },
		"of both, higher at the recipient": func(envelope *wire.Envelope) { envelope.FromEpoch--; envelope.ToEpoch++ },
		"of both, higher at both":          func(envelope *wire.Envelope) { envelope.FromEpoch++; envelope.ToEpoch++ },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.isolateNodes("a1", "b1")
			s.runFor(failoverTimeout)
			s.network.intercept = func(path link, envelope *wire.Envelope) bool {
				if path == (link{"a2", "b2"}) && envelope.GetLinkHeartbeat() != nil {
					s.network.intercept = nil
					delayed := proto.CloneOf(envelope)
					raiseEpoch(delayed)
					s.network.sendEnvelope(path.from, path.to, delayed)
				}
				return false
			}
			s.runFor(failoverTimeout)
			s.verifyService(s.getMachines("a2", "b2", "c1"))
		})
	}
}
