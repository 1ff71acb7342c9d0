package scim

import (
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"
)

// maxFreeBodyBytes exceeds the body of a user or of a deactivation, which thus never waits for a large group.
const maxFreeBodyBytes = 8 << 10

var errBodyBudget = newError(http.StatusServiceUnavailable, "", "other large requests are in progress; repeat this one")

// budgetedBody waits for its size in budget before it returns more than maxFreeBodyBytes.
// A body's decoded form takes up to 60 times its size, and lives until the request ends.
type budgetedBody struct {
	io.ReadCloser
	request                 *http.Request
	budget                  *semaphore.Weighted
	readBytes, chargedBytes int64
}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	if b.readBytes > maxFreeBodyBytes && b.chargedBytes == 0 {
		byteCount := min(b.request.ContentLength, maxBodyBytes)
		if byteCount < 0 {
			byteCount = maxBodyBytes
		}
		if b.budget.Acquire(b.request.Context(), byteCount) != nil {
			return 0, errBodyBudget
		}
		b.chargedBytes = byteCount
	}
	byteCount, err := b.ReadCloser.Read(buffer)
	b.readBytes += int64(byteCount)
	return byteCount, err
}

func (b *budgetedBody) releaseBudget() { b.budget.Release(b.chargedBytes) }
