package console

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"polaris.example/grantd/internal/model/apierror"
)

const (
	// pageSize is the number of rows of a paginated table.
	pageSize = 50
	// maxListedCount and maxListCalls bound a list without pagination, and the count of the rows after a page.
	maxListedCount = 1000
	maxListCalls   = 10
	// maxExampleCount bounds the items that a sentence names.
	maxExampleCount = 10
	// maxPreviousPageCount bounds the earlier positions that a URL holds.
	maxPreviousPageCount = 20
	// positionField has one value "OFFSET.TOKEN" for each page after the first, up to the present one.
	positionField = "page"
)

// list is the start of a paginated list.
type list[T any] struct {
	Items []T
	// NextPageToken is empty if Items is the whole list.
	NextPageToken string
}

// appendList adds the items of other. The result is truncated if either list is.
func (l *list[T]) appendList(other list[T]) {
	l.Items, l.NextPageToken = append(l.Items, other.Items...), cmp.Or(l.NextPageToken, other.NextPageToken)
}

type pageFetcher[T any] func(pageToken string, pageSize uint32) (items []T, nextPageToken string, err error)

// fetchList follows short pages from pageToken until it has count items.
func fetchList[T any](pageToken string, count int, fetchPage pageFetcher[T]) (list[T], error) {
	result := list[T]{NextPageToken: pageToken}
	for range maxListCalls {
		items, nextPageToken, err := fetchPage(result.NextPageToken, uint32(min(count-len(result.Items), maxListedCount)))
		if err != nil {
			return list[T]{}, err
		}
		result.Items = append(result.Items, items...)
		result.NextPageToken = nextPageToken
		if nextPageToken == "" || len(result.Items) >= count {
			break
		}
	}
	return result, nil
}

// fetchWholeList reads all pages of a list whose pages are limited only in bytes.
func fetchWholeList[T any](fetchPage pageFetcher[T]) (all []T, err error) {
	for items, pageToken := []T(nil), ""; ; {
		items, pageToken, err = fetchPage(pageToken, math.MaxInt32)
		if all = append(all, items...); pageToken == "" {
			return all, err
		}
	}
}

// FormatCount returns a text such as "3 grants" or "at least 1000 grants".
func (l list[T]) FormatCount(noun string) string {
	if l.NextPageToken != "" {
		return "at least " + formatCount(len(l.Items), noun)
	}
	return formatCount(len(l.Items), noun)
}

// formatExamples lists the first items, and counts the others.
func formatExamples[T any](items []T, formatItem func(T) string) string {
	var texts []string
	for _, item := range items[:min(len(items), maxExampleCount)] {
		texts = append(texts, formatItem(item))
	}
	if len(items) > maxExampleCount {
		return fmt.Sprintf("%s and %d more", joinList(texts), len(items)-maxExampleCount)
	}
	return joinList(texts)
}

// searchList returns the items whose texts contain every word of the search field, in any letter case.
// A word that is a path also matches the entitlements and requests that cover it.
func searchList[T any](p *page, fetchPage pageFetcher[T], listTexts func(T) []string) (list[T], error) {
	words := strings.Fields(p.GetField("search"))
	return fetchMatches(fetchPage, func(item T) bool {
		text := strings.ToLower(strings.Join(listTexts(item), " "))
		source, isBundle := any(item).(bundle)
		return !slices.ContainsFunc(words, func(word string) bool {
			isMatch := strings.Contains(text, strings.ToLower(word)) || isBundle && includesPath(source, word)
			return !isMatch
		})
	})
}

// fetchMatches applies a filter that the API lacks.
func fetchMatches[T any](fetchPage pageFetcher[T], isMatch func(T) bool) (list[T], error) {
	return fetchList("", maxListedCount, func(pageToken string, pageSize uint32) ([]T, string, error) {
		items, nextPageToken, err := fetchPage(pageToken, pageSize)
		return slices.DeleteFunc(items, func(item T) bool { return !isMatch(item) }), nextPageToken, err
	})
}

// table is the page of a list that the URL selects. A link that does not apply is empty.
type table[T any] struct {
	Items []T
	// FirstRow and LastRow count from 1.
	FirstRow, LastRow, RowCount    int
	IsCountExact                   bool
	FirstURL, PreviousURL, NextURL string
}

func fetchTable[T any](p *page, fetchPage pageFetcher[T]) (result table[T], err error) {
	query := p.request.URL.Query()
	positions := query[positionField]
	offset := 0
	pageToken := ""
	formatPageURL := func(positions []string) string {
		query[positionField] = positions[max(0, len(positions)-maxPreviousPageCount-1):]
		return p.request.URL.EscapedPath() + "?" + query.Encode()
	}
	if count := len(positions); count > 0 {
		var offsetText string
		offsetText, pageToken, _ = strings.Cut(positions[count-1], ".")
		if offset, err = strconv.Atoi(offsetText); err != nil || offset < 0 {
			return result, apierror.NewInvalid(positionField, "%.64q is not a position in this list", positions[count-1])
		}
		result.FirstURL = formatPageURL(nil)
		if count > 1 || offset <= pageSize {
			result.PreviousURL = formatPageURL(positions[:count-1])
		}
	}
	current, err := fetchList(pageToken, pageSize, fetchPage)
	result.Items = current.Items
	result.FirstRow = offset + 1
	result.LastRow = offset + len(current.Items)
	result.RowCount = result.LastRow
	result.IsCountExact = current.NextPageToken == ""
	if result.IsCountExact {
		return result, err
	}
	later, nextPageToken, err := fetchPage(current.NextPageToken, maxListedCount)
	result.RowCount += len(later)
	result.IsCountExact = nextPageToken == ""
	if len(later) > 0 || !result.IsCountExact {
		result.NextURL = formatPageURL(append(positions, fmt.Sprintf("%d.%s", result.LastRow, current.NextPageToken)))
	}
	return result, err
}
