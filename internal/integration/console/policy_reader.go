package console

import (
	"sync"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// policyReader reads each of its lists at most once for a page. The lists have only what the caller may read.
type policyReader struct {
	listDenyRules      func() (list[*pb.DenyRule], error)
	listConditions     func() (list[*pb.Condition], error)
	listEveryoneGrants func() (list[*pb.Grant], error)
	// listFirstOwnAccesses returns the start of listOwnAccesses, whose length follows the number of all grants to everyone.
	listFirstOwnAccesses, listOwnAccesses func() (list[*pb.Access], error)
}

func newPolicyReader(r recordReader) policyReader {
	fetchOwnAccesses := func(pageToken string, pageSize uint32) ([]*pb.Access, string, error) {
		return r.newAccessFetcher(r.Caller.GetSubject(), "", "", nil)(pageToken, pageSize)
	}
	return policyReader{
		listDenyRules:        cacheList(r.fetchDenyRules),
		listConditions:       cacheList(r.newConditionFetcher("")),
		listEveryoneGrants:   cacheList(r.newGrantFetcher(&pb.ListGrantsRequest{Group: model.EveryoneGroup})),
		listFirstOwnAccesses: sync.OnceValues(func() (list[*pb.Access], error) { return fetchList("", 2*pageSize, fetchOwnAccesses) }),
		listOwnAccesses:      cacheList(fetchOwnAccesses),
	}
}

func cacheList[T any](fetchPage pageFetcher[T]) func() (list[T], error) {
	return sync.OnceValues(func() (list[T], error) { return fetchList("", maxListCalls*maxListedCount, fetchPage) })
}
