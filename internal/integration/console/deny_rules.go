package console

import (
	"cmp"
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
)

func (r recordReader) fetchDenyRules(pageToken string, pageSize uint32) ([]*pb.DenyRule, string, error) {
	response, err := r.policy.ListDenyRules(r.request.Context(), &pb.ListDenyRulesRequest{PageToken: pageToken, PageSize: pageSize})
	return response.GetDenyRules(), response.GetNextPageToken(), err
}

func showDenyRules(p *page) error {
	rules, err := fetchTable(p, p.records.fetchDenyRules)
	return p.renderResult("deny_rules", rules, err)
}

var denyRuleCreationForm = formHandler{
	nameFields: []string{"actions"},
	describeForm: func(*page) (*form, error) {
		return &form{
			Title: "New deny rule", SubmitLabel: "Deny",
			Description: "It overrides every grant at once, and ends the sessions that it denies. The grants allow again when it ends.",
			Inputs: []input{
				{Kind: nameInput, Name: "name", Label: "Name", IsRequired: true, HasFocus: true},
				{Kind: textInput, Name: "ttl", Label: "Duration", Hint: "Such as 90m or 3d", IsRequired: true},
				{Kind: nameInput, Name: "resource", Label: "Resource", Hint: "A path, or a pattern such as prod/**", IsRequired: true, IsWide: true},
				newSetActionsInput(nil),
				{Kind: linesInput, Name: "except_groups", Label: "Except groups", Hint: "Optional. One stored group on each line", IsWide: true},
				{Kind: textInput, Name: reasonInput.Name, Label: "Reason", Hint: "Optional. The denied subjects can read it.", IsWide: true},
			},
		}, nil
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		ttl, ttlError := parseDurationField(p.request.Form, "ttl")
		groups, groupsError := parseNameLines("except_groups", p.GetField("except_groups"))
		if err := cmp.Or(ttlError, groupsError); err != nil {
			return nil, err
		}
		return p.policy.PutDenyRule(p.request.Context(), &pb.PutDenyRuleRequest{
			OperationId: operationID, Name: p.GetField("name"), Resource: p.GetField("resource"), Actions: splitActionLines(p.GetField("actions")),
			ExceptGroups: groups, Ttl: ttl, Reason: p.getReason(), CreateOnly: true,
		})
	},
	describeOutcome: func(p *page, result *pb.WriteResult) (notice, error) {
		rule := result.GetDenyRule()
		current, err := p.policy.ListDenyRules(p.request.Context(), &pb.ListDenyRulesRequest{Name: rule.GetName()})
		switch {
		case err != nil:
			return notice{}, err
		case len(current.DenyRules) == 0 || current.DenyRules[0].GetChangedIndex() != result.GetIndex():
			return notice{}, newUndoneError("the deny rule has ended or been changed since.")
		default:
			return notice{Text: fmt.Sprintf("Deny rule %s applies until %s UTC.", rule.GetName(), formatTime(rule.GetExpiresAt()))}, nil
		}
	},
}

var denyRuleDeletionForm = formHandler{
	describeForm: func(p *page) (*form, error) {
		return p.forms.newConfirmation("Delete this deny rule?", "The grants that it overrides allow again at once.", "Delete", "name"), nil
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		return p.policy.DeleteDenyRule(p.request.Context(),
			&pb.DeleteDenyRuleRequest{OperationId: operationID, Name: p.GetField("name"), Reason: p.getReason()})
	},
	describeOutcome: func(p *page, result *pb.WriteResult) (notice, error) {
		current, err := p.policy.ListDenyRules(p.request.Context(), &pb.ListDenyRulesRequest{Name: p.GetField("name")})
		if len(current.GetDenyRules()) > 0 {
			err = newUndoneError("a deny rule with this name has been put since.")
		}
		return describeResult("Deny rule deleted.", result), err
	},
}
