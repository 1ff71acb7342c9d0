package console

import (
	pb "polaris.example/grantd/api/grantdv1"
)

func showConditions(p *page) error {
	found, err := fetchTable(p, func(pageToken string, pageSize uint32) ([]*pb.Condition, string, error) {
		response, err := p.policy.ListConditions(p.request.Context(),
			&pb.ListConditionsRequest{Name: p.GetField("name"), PageToken: pageToken, PageSize: pageSize})
		return response.GetConditions(), response.GetNextPageToken(), err
	})
	return p.renderResult("conditions", found, err)
}
