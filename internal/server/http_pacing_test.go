package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"math"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/server/admission"
)

func TestAnonymousHTTPInputWaitsForAProcessor(t *testing.T) {
	formatRequest := func(line string) string { return line + " HTTP/1.1\r\nHost: grantd\r\n\r\n" }
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	testutil.RequireNoError(t, framer.WriteSettings())
	for range 200 {
		testutil.RequireNoError(t, framer.WriteWindowUpdate(0, 1))
	}
	firstInputs := map[string]string{"http/1.1": formatRequest("GET /healthz"), http2.NextProtoTLS: http2.ClientPreface}
	for name, test := range map[string]struct{ protocol, input string }{
		"liveness probe":     {"http/1.1", formatRequest("GET /healthz")},
		"readiness probe":    {"http/1.1", formatRequest("GET /readyz")},
		"unknown path":       {"http/1.1", formatRequest("GET /missing")},
		"wrong method":       {"http/1.1", formatRequest("GET /v1/check")},
		"missing credential": {"http/1.1", formatRequest("POST /v1/check")},
		"server's options":   {"http/1.1", formatRequest("OPTIONS *")},
		"HTTP/2 frames":      {http2.NextProtoTLS, frames.String()},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.options.CoreCount = 1
			f.startServer(f.backend)
			config := f.newClientWithChain().tlsConfig.Clone()
			config.NextProtos = []string{test.protocol}
			connection := requireValue(tls.Dial("tcp", strings.TrimPrefix(f.httpURL, "https://"), config))
			defer connection.Close()
			requireValue(io.WriteString(connection, firstInputs[test.protocol]))
			requireValue(connection.Read(make([]byte, 1)))
			f.waitForUsedBytes(0, 0)

			running, _ := f.server.API.Admission.StartRequest("user:running", admission.Check)
			defer running.Finish()
			testutil.RequireEqual(t, "error of the step", running.StartStep(t.Context()), nil)
			runningBytes := f.server.API.Admission.GetUsedBytes()
			requireValue(io.WriteString(connection, test.input))
			// Input that waits is a request of its own.
			f.waitForUsedBytes(2*runningBytes, math.MaxInt)
			running.Finish()
			f.waitForUsedBytes(0, 0)
		})
	}
}
