package scim

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"
)

const (
	// maxFreeBodyBytes exceeds the body of a user or of a deactivation, which thus never waits for a large group.
	maxFreeBodyBytes = 8 << 10
	// maxReceivedBytes bounds the larger bodies that have been received, or are arriving.
	maxReceivedBytes = 16 * maxBodyBytes
)

var errBodyBudget = newError(http.StatusServiceUnavailable, "", "other large requests are in progress; repeat this one")

// bodyBudget bounds the bytes of the large bodies in progress. A decoded body takes up to 60 times its size until its request ends.
type bodyBudget struct{ received, decoded *semaphore.Weighted }

func newBodyBudget() bodyBudget {
	return bodyBudget{received: semaphore.NewWeighted(maxReceivedBytes), decoded: semaphore.NewWeighted(maxBodyBytes)}
}

// budgetedBody receives a whole body before it waits for the right to decode it. A request that
// waited with unread data would block the other requests of its HTTP/2 connection.
type budgetedBody struct {
	io.ReadCloser
	ctx                         context.Context
	budget                      bodyBudget
	content                     *bytes.Buffer
	receivedBytes, decodedBytes int64
}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	if b.content == nil {
		b.content = &bytes.Buffer{}
		if err := b.receiveContent(); err != nil {
			b.content.Reset()
			return 0, err
		}
	}
	return b.content.Read(buffer)
}

func (b *budgetedBody) receiveContent() error {
	for byteCount := int64(maxFreeBodyBytes); byteCount == maxFreeBodyBytes; {
		if b.content.Len() > 0 {
			if !b.budget.received.TryAcquire(maxFreeBodyBytes) {
				return errBodyBudget
			}
			b.receivedBytes += maxFreeBodyBytes
		}
		var err error
		if byteCount, err = b.content.ReadFrom(io.LimitReader(b.ReadCloser, maxFreeBodyBytes)); err != nil {
			return err
		}
	}
	if b.receivedBytes > 0 {
		if b.budget.decoded.Acquire(b.ctx, int64(b.content.Len())) != nil {
			return errBodyBudget
		}
		b.decodedBytes = int64(b.content.Len())
	}
	return nil
}

func (b *budgetedBody) releaseBudget() {
	b.budget.received.Release(b.receivedBytes)
	b.budget.decoded.Release(b.decodedBytes)
}
