package queries

import (
	"cmp"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/tables"
)

const (
	// DefaultPageSize applies to a request without page_size.
	DefaultPageSize = 100
	// MaxPageSize is the highest page_size of any list.
	MaxPageSize = 1000
	// maxPageBytes keeps a page of the largest grants below gRPC's default message limit.
	maxPageBytes = 3 << 20
)

// page collects the matches of a list query, within the bounds on their number, their size and the candidates examined.
type page[Item tables.Message] struct {
	items []Item
	// nextToken is empty unless a candidate did not fit.
	nextToken string

	size, byteCount, examinedCount int
	lastToken                      string
}

func newPage[Item tables.Message](pageSize uint32) (*page[Item], *apierror.Error) {
	size, refusal := resolvePageSize(pageSize)
	return &page[Item]{size: size}, refusal
}

// addCandidate takes the next candidate and the token that resumes after it. It returns false if the page ends before it.
func (p *page[Item]) addCandidate(item Item, token string, isMatch bool) bool {
	if p.examinedCount == tables.MaxExaminedGrants || isMatch && (len(p.items) == p.size || p.byteCount >= maxPageBytes) {
		p.nextToken = p.lastToken
		return false
	}
	if isMatch {
		p.items, p.byteCount = append(p.items, item), p.byteCount+item.SizeVT()
	}
	p.examinedCount, p.lastToken = p.examinedCount+1, token
	return true
}

func resolvePageSize(pageSize uint32) (int, *apierror.Error) {
	if pageSize > MaxPageSize {
		return 0, apierror.NewForField(apierror.LimitExceeded, "page_size", "is %d, and the limit is %d", pageSize, MaxPageSize)
	}
	return cmp.Or(int(pageSize), DefaultPageSize), nil
}
