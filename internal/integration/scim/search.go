package scim

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"

	pb "polaris.example/grantd/api/grantdv1"
)

const (
	searchPath  = ".search"
	maxPageSize = 100
)

// searchScope is the collections that one endpoint searches, in the order of their results.
type searchScope []collection

func newListResponse(resources []object, startIndex, totalCount int) response {
	return response{http.StatusOK, object{
		"schemas":      []string{messageSchemaPrefix + "ListResponse"},
		"totalResults": totalCount, "startIndex": startIndex, "itemsPerPage": len(resources), "Resources": resources,
	}}
}

func (s searchScope) searchByQuery(request *http.Request) (response, error) {
	// Without the filter that failed to decode, the provider would match its user with another.
	if _, err := url.ParseQuery(request.URL.RawQuery); err != nil {
		return response{}, newBadRequest(invalidSyntax, "the query is not URL-encoded: %v", err)
	}
	return s.searchResources(request, getQuery(request))
}

func (s searchScope) searchByBody(request *http.Request) (response, error) {
	parameters, err := readBody(request)
	if err != nil {
		return response{}, err
	}
	return s.searchResources(request, parameters)
}

func (s searchScope) searchResources(request *http.Request, parameters object) (response, error) {
	startIndex, startErr := parseInteger(parameters, "startIndex", 1)
	pageSize, sizeErr := parseInteger(parameters, "count", maxPageSize)
	if err := cmp.Or(startErr, sizeErr); err != nil {
		return response{}, err
	}
	startIndex = max(startIndex, 1)
	pageSize = min(max(pageSize, 0), maxPageSize)
	resources, totalCount := []object{}, 0
	for _, c := range s {
		offset := max(startIndex-1-totalCount, 0)
		entries, matchCount, err := c.listEntries(request.Context(), getField(parameters, "filter"), offset)
		if err != nil {
			return response{}, err
		}
		totalCount += matchCount
		isSelected := c.newProjection(parameters)
		for _, entry := range entries[:min(len(entries), pageSize-len(resources))] {
			resource, err := c.formatResource(request, isSelected, entry)
			if err != nil {
				return response{}, err
			}
			resources = append(resources, resource)
		}
	}
	return newListResponse(resources, startIndex, totalCount), nil
}

// listEntries returns at least a page of the matches after the first offset. filterValue is nil without a filter.
func (c collection) listEntries(ctx context.Context, filterValue any, offset int) (entries []*pb.DirectoryEntry, matchCount int, _ error) {
	if filterValue == nil || filterValue == "" {
		request := &pb.ListDirectoryEntriesRequest{Kind: c.kind, Offset: uint32(offset), PageSize: maxPageSize}
		page, err := c.api.groups.ListDirectoryEntries(ctx, request)
		return page.GetEntries(), int(page.GetTotalCount()), err
	}
	text, _ := filterValue.(string)
	matches, err := c.findMatches(ctx, text)
	return matches[min(offset, len(matches)):], len(matches), err
}

// parseInteger clamps the parameter to 32 bits.
func parseInteger(parameters object, name string, defaultValue int) (int, error) {
	value := getField(parameters, name)
	if value == nil || value == "" {
		return defaultValue, nil
	}
	text, _ := convertToText(value)
	number, err := strconv.ParseInt(text, 10, 32)
	if errors.Is(err, strconv.ErrSyntax) {
		return 0, newBadRequest(invalidValue, "%s must be an integer", name)
	}
	return int(number), nil
}
