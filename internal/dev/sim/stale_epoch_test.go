package sim

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/wire"
)

// Each boot draws its epochs at random, so a delayed message can have higher ones than the present link.
func TestMessageOfAnEarlierBootCostsNoTrust(t *testing.T) {
	for name, raiseEpoch := range map[string]func(*wire.Envelope){
		"of the sender":    func(envelope *wire.Envelope) { envelope.FromEpoch++ },
		"of the recipient": func(envelope *wire.Envelope) { envelope.ToEpoch++ },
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
