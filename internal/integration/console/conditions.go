package console

import (
	pb "polaris.example/grantd/api/grantdv1"
)

// newConditionFetcher lists the condition with name, or all if name is empty.
func (r recordReader) newConditionFetcher(name string) pageFetcher[*pb.Condition] {
	return func(pageToken string, pageSize uint32) ([]*pb.Condition, string, error) {
		response, err := r.policy.ListConditions(
			r.request.Context(),
			&pb.ListConditionsRequest{Name: name, PageToken: pageToken, PageSize: pageSize},
		)
		return response.GetConditions(), response.GetNextPageToken(), err
	}
}

func showConditions(p *page) error {
	found, err := fetchTable(p, p.records.newConditionFetcher(p.GetField("name")))
	return p.renderResult("conditions", found, err)
}
