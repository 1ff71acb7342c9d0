package grpcapi

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/net/http2"
)

func TestShutdownFramesDoNotExposeTheResponsesToAReplay(t *testing.T) {
	encodeFrames := func(frameTypes ...http2.FrameType) []byte {
		var output bytes.Buffer
		for _, frameType := range frameTypes {
			_ = http2.NewFramer(&output, nil).WriteRawFrame(frameType, 0, 0, make([]byte, 8))
		}
		return output.Bytes()
	}
	expected := encodeFrames(http2.FrameGoAway, http2.FramePing, http2.FrameRSTStream)
	for index := range len(replayResponseFrameTypes) + 1 {
		sent := slices.Insert(slices.Clone(replayResponseFrameTypes), index, http2.FrameGoAway, http2.FramePing)
		c := &connection{hiddenFrameTypes: replayResponseFrameTypes}
		if visible := c.removeHiddenFrames(encodeFrames(append(sent, http2.FrameRSTStream)...)); !bytes.Equal(visible, expected) {
			t.Errorf("of %v and a later RST_STREAM, the client gets %x, expected %x", sent, visible, expected)
		}
	}
}
