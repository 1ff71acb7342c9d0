package eventloop

import (
	"strings"
	"testing"
)

func TestUnsentOutputSurvivesTheEndOfTheInput(t *testing.T) {
	response := strings.Repeat("x", 16<<20)
	client := connectClient(t, startGroup(t), "a", func(h *lineHandler, _ string) bool {
		h.sendText(response)
		// The turn that produces the output reads the end of the input too.
		for !h.hasInputEnded {
			h.endpoint.Socket.mayHaveInput = true
			h.readInput()
		}
		if h.hasStep() {
			h.runStep()
		}
		return true
	})
	client.sendText("request\n")
	_ = client.CloseWrite()
	client.requireText(response)
	client.requireEnd()
}
