package server

import (
	"crypto/tls"
	"io"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"polaris.example/grantd/internal/base/testutil"
)

// A data race on the encoder's table fails this test under the race detector, and can end the process without it.
func TestHeaderTableSizeChangesBetweenHTTP2Requests(t *testing.T) {
	const roundCount, requestsPerRound = 20, 25
	// This is the HPACK encoding of GET https://localhost/healthz.
	const headerBlock = "\x82\x87\x04\x08/healthz\x01\x09localhost"
	f := startFixture(t)
	config := f.newClient("user:a").tlsConfig.Clone()
	config.NextProtos = []string{http2.NextProtoTLS}
	connection := requireValue(tls.Dial("tcp", strings.TrimPrefix(f.httpURL, "https://"), config))
	defer connection.Close()
	testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	requireValue(io.WriteString(connection, http2.ClientPreface))
	framer := http2.NewFramer(connection, connection)
	testutil.RequireNoError(t, framer.WriteSettings())
	streamID := uint32(1)
	for range roundCount {
		for range requestsPerRound {
			head := http2.HeadersFrameParam{StreamID: streamID, BlockFragment: []byte(headerBlock), EndStream: true, EndHeaders: true}
			testutil.RequireNoError(t, framer.WriteHeaders(head))
			streamID += 2
			for _, tableBytes := range []uint32{0, 4096, 0, 4096, 0, 4096} {
				testutil.RequireNoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: tableBytes}))
			}
		}
		for responseCount := 0; responseCount < requestsPerRound; {
			if data, isData := requireValue(framer.ReadFrame()).(*http2.DataFrame); isData && data.StreamEnded() {
				responseCount++
			}
		}
	}
}
