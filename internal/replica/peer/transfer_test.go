package peer

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// openTestTransfer requests a transfer with min_index 5 through a proxy.
func openTestTransfer(ctx context.Context, t *testing.T, serve func(io.Writer, *wire.TransferRequest) error) (io.Reader, *blackHoleProxy) {
	t.Helper()
	b := startNode(t, "b", func(options *Options) { options.ServeTransfer = serve })
	proxy := startProxy(t, b.GetAddress())
	a := startNode(t, "a", routeThrough(proxy))
	introduceNodes(a, b)
	var reader io.ReadCloser
	var err error
	// On a busy machine, a handshake can exceed handshakeTimeout.
	testutil.WaitUntil(t, testTimeout, "a handshake ends in time", func() bool {
		reader, err = a.OpenTransfer(ctx, "b", &wire.TransferRequest{MinIndex: 5})
		return !errors.Is(err, context.DeadlineExceeded)
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, reader.Close()) })
	return reader, proxy
}

func serveUntilError(writer io.Writer, _ *wire.TransferRequest) error {
	for chunk := make([]byte, transferChunkSize); ; time.Sleep(time.Millisecond) {
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
	}
}

func TestTransferSurvivesSlowSource(t *testing.T) {
	t.Parallel()
	expected := make([]byte, 5*transferChunkSize+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	reader, _ := openTestTransfer(t.Context(), t, func(writer io.Writer, request *wire.TransferRequest) error {
		_, err := writer.Write(expected[:len(expected)-int(request.MinIndex)])
		time.Sleep(transferReadTimeout + 2*heartbeatInterval)
		_, lastErr := writer.Write(expected[len(expected)-5:])
		return errors.Join(err, lastErr)
	})
	if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes with error %v, expected %d", len(actual), err, len(expected))
	}
}

func TestTransferReportsSourceError(t *testing.T) {
	t.Parallel()
	reader, _ := openTestTransfer(t.Context(), t, func(io.Writer, *wire.TransferRequest) error { return errors.New("below min_index") })
	if _, err := io.ReadAll(reader); err == nil || !strings.Contains(err.Error(), "below min_index") {
		t.Fatalf("error is %v", err)
	}
}

func TestTransferTimesOutInPartition(t *testing.T) {
	t.Parallel()
	reader, proxy := openTestTransfer(t.Context(), t, serveUntilError)
	proxy.dropsReplies.Store(true)
	if _, err := io.Copy(io.Discard, reader); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error is %v", err)
	}
}

func TestTransferEndsWithContext(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	reader, _ := openTestTransfer(ctx, t, serveUntilError)
	cancel()
	if _, err := io.Copy(io.Discard, reader); !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v", err)
	}
}

func TestTransferWithOnlyHeartbeatsTimesOut(t *testing.T) {
	t.Parallel()
	reader, writer := io.Pipe()
	defer reader.Close()
	go sendHeartbeats(t.Context(), func() error { return frame.Write(writer, nil) })
	if _, err := io.ReadAll(&transferDecoder{reader: reader, stallTimeout: 2 * heartbeatInterval}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error is %v", err)
	}
}

func encodeFrames(t testing.TB, payloads ...[]byte) []byte {
	var buffer bytes.Buffer
	for _, payload := range payloads {
		testutil.RequireNoError(t, frame.Write(&buffer, payload))
	}
	return buffer.Bytes()
}

// FuzzTransferDecoder checks that only an end frame completes a transfer.
func FuzzTransferDecoder(f *testing.F) {
	f.Add([]byte{transferData, 'x'}, []byte{transferEnd})
	f.Add([]byte{transferData, 'x'}, []byte{})
	f.Add([]byte{}, []byte{transferError, 'x'})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		_, err := io.ReadAll(&transferDecoder{reader: bytes.NewReader(encodeFrames(t, first, second)), stallTimeout: testTimeout})
		if end := []byte{transferEnd}; err == nil && !bytes.HasPrefix(first, end) && !bytes.HasPrefix(second, end) {
			t.Fatalf("frames %x and %x were read as a complete transfer", first, second)
		}
	})
}

// openDistantTransfer returns a transfer whose receiver takes its round trip for that of three stripes.
func openDistantTransfer(t *testing.T, serve func(io.Writer, *wire.TransferRequest) error) (*transferStream, *blackHoleProxy) {
	reader, proxy := openTestTransfer(t.Context(), t, serve)
	stream := reader.(*transferStream)
	stream.connection.roundTrip = 2 * roundTripPerStripe
	return stream, proxy
}

// serveUntilStriped writes random data until isStriped is set, and then minStripedSize more.
func serveUntilStriped(isStriped *atomic.Bool, digest io.Writer) func(io.Writer, *wire.TransferRequest) error {
	return func(writer io.Writer, _ *wire.TransferRequest) (err error) {
		random, output := rand.NewChaCha8([32]byte{}), io.MultiWriter(digest, writer)
		for err == nil && !isStriped.Load() {
			_, err = io.CopyN(output, random, 100_000)
		}
		_, lastErr := io.CopyN(output, random, minStripedSize)
		return errors.Join(err, lastErr)
	}
}

// readUntilStriped copies from stream to output until the source has used a stripe.
func readUntilStriped(t *testing.T, stream *transferStream, output io.Writer) {
	t.Helper()
	_, err := io.CopyN(output, stream, minStripedSize)
	testutil.RequireNoError(t, err)
	waits, isUsed := stream.decoder.stripes.waitForStripes, false
	testutil.RequireEqual(t, "stripe count", len(waits), 3)
	for number, waitForStripe := range waits {
		waits[number] = func() (*connection, error) {
			isUsed = true
			return waitForStripe()
		}
	}
	for deadline := time.Now().Add(testTimeout); !isUsed && err == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		_, err = io.CopyN(output, stream, transferChunkSize)
	}
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "a stripe is used", isUsed, true)
}

func TestStripedTransferArrivesWholeAndInOrder(t *testing.T) {
	t.Parallel()
	var isStriped atomic.Bool
	received, digests := crc32.NewIEEE(), make(chan uint32, 8)
	stream, _ := openDistantTransfer(t, func(writer io.Writer, request *wire.TransferRequest) error {
		sent := crc32.NewIEEE()
		err := serveUntilStriped(&isStriped, sent)(writer, request)
		if err == nil {
			digests <- sent.Sum32()
		}
		return err
	})
	readUntilStriped(t, stream, received)
	isStriped.Store(true)
	_, err := io.Copy(received, stream)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "checksum", received.Sum32(), <-digests)
}

func TestStripedTransferTimesOutInPartition(t *testing.T) {
	t.Parallel()
	stream, proxy := openDistantTransfer(t, serveUntilError)
	readUntilStriped(t, stream, io.Discard)
	proxy.dropsReplies.Store(true)
	if _, err := io.Copy(io.Discard, stream); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error is %v", err)
	}
}

func TestStripedTransferFailsIfAStripeCloses(t *testing.T) {
	t.Parallel()
	stream, _ := openDistantTransfer(t, serveUntilError)
	readUntilStriped(t, stream, io.Discard)
	for _, waitForStripe := range stream.decoder.stripes.waitForStripes {
		if stripe, err := waitForStripe(); err == nil {
			stripe.cancel(os.ErrClosed)
		}
	}
	if _, err := io.Copy(io.Discard, stream); err == nil {
		t.Fatal("the transfer ended without an error")
	}
}
