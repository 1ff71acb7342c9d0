package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// The tests in this file compare a connection on an event loop with one that has moved to grpc-go before its first call.

var (
	testResources = []string{"allowed/x", "denied/x", "failing/x", "waiting/x", "allowed//100%é", "allowed/" + strings.Repeat("x/", 200) + "x"}
	// plainHeaders leave a connection on its loop.
	plainHeaders = [][]string{
		{"te", "trailers"}, {"grpc-timeout", "99999999H"}, {"grpc-timeout", "30000m"}, {"grpc-encoding", "identity"},
		{"grpc-trace-bin", "AAE"}, {"grpc-trace-bin", "AAE="}, {"authorization", "Bearer x"},
		{"x-long", strings.Repeat("a", 1500)}, {"x-long", strings.Repeat("b", 2500)}, {"x-empty", ""},
	}
	unusualHeaders = [][]string{
		{"grpc-timeout", "1x"}, {"grpc-timeout", "0n"}, {"grpc-timeout", "+1S"}, {"grpc-timeout", "123456789S"}, {"grpc-encoding", "gzip"},
		{"grpc-trace-bin", "?"}, {"connection", "close"}, {"host", "a", "host", "b"}, {"Upper", "x"}, {"x", "a\nb"}, {":path", "/"},
		{"content-type", "text/plain"}, slices.Repeat([]string{"x-long", strings.Repeat("c", 1000)}, 40),
	}
)

func pickElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func generateCall(random *rand.Rand, isPlain bool) (headers []string, request []byte) {
	headers = listCallHeaders(pb.PermissionService_Check_FullMethodName)
	request = encodeGRPCMessage(newCheckRequest(pickElement(random, testResources)))
	switch random.IntN(8) {
	case 0:
		headers, request = listCallHeaders(healthpb.Health_Check_FullMethodName), encodeGRPCMessage(&healthpb.HealthCheckRequest{})
	case 1:
		headers[len(headers)-1] = "application/grpc+proto"
	case 2:
		batch := &pb.BatchCheckRequest{
			Checks: []*pb.CheckRequest{newCheckRequest("allowed/x"), newCheckRequest(pickElement(random, testResources))},
		}
		headers, request = listCallHeaders(pb.PermissionService_BatchCheck_FullMethodName), encodeGRPCMessage(batch)
	}
	for range random.IntN(3) {
		if added := pickElement(random, plainHeaders); !slices.Contains(headers, added[0]) {
			headers = append(headers, added...)
		}
	}
	if isPlain {
		return headers, request
	}
	switch index := 2 * random.IntN(5); random.IntN(8) {
	case 0:
		headers[index+1] = "/other"
	case 1:
		headers = slices.Delete(headers, index, index+2)
	case 2:
		request = pickElement(
			random,
			[][]byte{nil, request[:3], request[:len(request)-1], append([]byte{1}, request[1:]...), slices.Repeat(request, 2)},
		)
	case 3:
		// The request fits a frame, and the response does not.
		batch := &pb.BatchCheckRequest{Checks: slices.Repeat([]*pb.CheckRequest{newCheckRequest("allowed/x")}, 400)}
		headers, request = listCallHeaders(pb.PermissionService_BatchCheck_FullMethodName), encodeGRPCMessage(batch)
	default:
		headers = append(headers, pickElement(random, unusualHeaders)...)
	}
	return headers, request
}

// generateFrames interleaves the frames of several calls. Unless isPlain, one of those needs grpc-go.
func generateFrames(random *rand.Rand, isPlain bool) (frames [][]byte, resultCount int) {
	const callCount = 6
	type upload struct {
		streamID uint32
		rest     []byte
	}
	var uploads []upload
	script, unusualIndex := newFrameScript(), random.IntN(callCount)
	for resultCount < callCount || len(uploads) > 0 {
		switch choice := random.IntN(10); {
		case choice == 0:
			_ = script.WriteWindowUpdate(0, 1)
		case choice == 1:
			headers, _ := generateCall(random, true)
			_ = script.WriteRSTStream(script.openStream(headers), http2.ErrCodeCancel)
		case choice < 5 && resultCount < callCount:
			headers, request := generateCall(random, isPlain || resultCount != unusualIndex)
			uploads = append(uploads, upload{script.openStream(headers), request})
			resultCount++
		case len(uploads) > 0:
			index := random.IntN(len(uploads))
			next := &uploads[index]
			if random.IntN(2) == 0 {
				byteCount := random.IntN(len(next.rest) + 1)
				_ = script.WriteDataPadded(next.streamID, false, next.rest[:byteCount], make([]byte, random.IntN(3)))
				next.rest = next.rest[byteCount:]
			} else {
				_ = script.WriteData(next.streamID, true, next.rest)
				uploads = slices.Delete(uploads, index, index+1)
			}
		}
	}
	return script.frames, resultCount
}

func TestLoopAnswersFramesLikeGRPCGo(t *testing.T) {
	f := startFixture(t)
	close(f.backend.resumeWaiters)
	client := f.newClient("service:a")
	for seed := range uint64(200) {
		random, isPlain := rand.New(rand.NewPCG(seed, 0)), seed%20 == 0
		frames, resultCount := generateFrames(random, isPlain)
		runFrames := func(frames [][]byte, chunkBytes int) map[uint32]string {
			connection := f.dialFrames(client)
			defer connection.Close()
			for chunk := range slices.Chunk(bytes.Join(frames, nil), chunkBytes) {
				connection.sendBytes(chunk)
			}
			return connection.readResults(resultCount)
		}
		runWithHandOver := func(frameIndex int) map[uint32]string {
			return runFrames(slices.Insert(slices.Clone(frames), frameIndex, handOverFrame), 50+random.IntN(5000))
		}
		expected := runWithHandOver(0)
		requireResults := func(variant string, actual map[uint32]string) {
			for streamID := range expected {
				if actual[streamID] != expected[streamID] {
					t.Fatalf("seed %d, %s, stream %d:\n%s\nexpected\n%s", seed, variant, streamID, actual[streamID], expected[streamID])
				}
			}
		}
		if !isPlain {
			requireResults("unusual call", runFrames(frames, 50+random.IntN(5000)))
			continue
		}
		handOverCount := client.getHandOverCount()
		requireResults("single bytes", runFrames(frames, 1))
		client.requireHandOverCount(handOverCount)
		for frameIndex := range frames {
			requireResults(fmt.Sprint("hand-over after frame ", frameIndex), runWithHandOver(frameIndex+1))
		}
	}
}

func TestLoopAnswersClientLikeGRPCGo(t *testing.T) {
	f := startFixture(t)
	close(f.backend.resumeWaiters)
	// The no-op replica's answer does not matter.
	handOver := func(client *testClient) { _, _ = client.GetGrant(t.Context(), &pb.GetGrantRequest{}) }
	reference := f.newClient("service:a")
	handOver(reference)
	for seed := range 10 {
		client := f.newClient("service:a")
		runCalls := func(handOverIndex int) {
			var callers sync.WaitGroup
			for callerIndex := range uint64(8) {
				random := rand.New(rand.NewPCG(uint64(seed), callerIndex))
				callers.Go(func() {
					for callIndex := range 10 {
						if callerIndex == 0 && callIndex == handOverIndex {
							handOver(client)
						}
						compareRandomCheck(t, random, client, reference)
					}
				})
			}
			callers.Wait()
		}
		runCalls(-1)
		client.requireHandOverCount(1 + seed)
		runCalls(seed)
		client.requireHandOverCount(2 + seed)
	}
}

func compareRandomCheck(t *testing.T, random *rand.Rand, client, reference *testClient) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, "trace-bin", strings.Repeat("\xff", random.IntN(8)*50))
	request := newCheckRequest(pickElement(random, testResources))
	actual, actualError := client.Check(ctx, request)
	expected, expectedError := reference.Check(ctx, request)
	if !proto.Equal(actual, expected) || fmt.Sprintf("%#v", apierror.From(actualError)) != fmt.Sprintf("%#v", apierror.From(expectedError)) {
		t.Errorf("Check(%v) = %v, %v; expected %v, %v", request, actual, actualError, expected, expectedError)
	}
}

// FuzzGRPCFrames requires that no input crashes the server, or keeps a connection open after the client has closed its direction.
func FuzzGRPCFrames(fuzzer *testing.F) {
	for seed := range uint64(8) {
		frames, _ := generateFrames(rand.New(rand.NewPCG(seed, 1)), seed%2 == 0)
		fuzzer.Add(bytes.Join(frames, nil))
	}
	f := startFixture(fuzzer)
	client := f.newClient("service:a")
	fuzzer.Fuzz(func(t *testing.T, input []byte) {
		connection := f.dialFrames(client)
		defer connection.Close()
		// The server may close the connection first.
		_, _ = connection.Write(input)
		_ = connection.Conn.(*tls.Conn).CloseWrite()
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the server did not close the connection")
		}
	})
}
