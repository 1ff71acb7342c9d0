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
	// maxResultBytes limits the results of a response, however large one of them is. The rest of 4 MiB is for its other fields.
	maxResultBytes = 4<<20 - 64<<10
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

// optionalPageRequest is the request of a list that returns pages only to a caller that asks for them.
type optionalPageRequest interface {
	GetPageSize() uint32
	GetPageToken() string
}

// itemOverheadBytes bounds the tag and the length of an element of a repeated field.
const itemOverheadBytes = 5

// selectPage returns the page of items that request selects. describeItem returns an item's size and its key, by which items is sorted.
// A request without page_size and page_token may be from a caller that ignores next_page_token, so it gets all items or an error.
func selectPage[Item any](
	items []Item, request optionalPageRequest, describeItem func(Item) (key string, byteCount int),
) (selected []Item, nextToken string, refusal *apierror.Error) {
	token, pageBytes, lastKey := request.GetPageToken(), 0, ""
	for _, item := range items {
		key, byteCount := describeItem(item)
		if key <= token {
			continue
		}
		pageBytes += byteCount + itemOverheadBytes
		if pageBytes > maxPageBytes && request.GetPageSize() == 0 && token == "" {
			return nil, "", apierror.NewForField(apierror.LimitExceeded, "page_size",
				"is required, because the %d items exceed %d bytes; set it, and follow next_page_token", len(items), maxPageBytes)
		}
		if len(selected) > 0 && (pageBytes > maxPageBytes || len(selected) == int(request.GetPageSize())) {
			return selected, lastKey, nil
		}
		selected, lastKey = append(selected, item), key
	}
	return selected, "", nil
}

func describeName(name string) (key string, byteCount int) { return name, len(name) }
