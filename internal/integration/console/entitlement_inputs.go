package console

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const additionalResourcesField = "additional_resources"

var entitlementNameFields = []string{"actions", "requesters.subjects", "approvers.subjects"}

// listEntitlementInputs is the inverse of parseEntitlement, without the name.
func listEntitlementInputs(e *pb.Entitlement) []input {
	var partLines []string
	for _, part := range e.GetAdditionalResources() {
		partLines = append(partLines, strings.Join(part.GetActions(), ",")+" "+part.GetResource())
	}
	breakGlass := input{Kind: checkboxInput, Name: "break_glass", Label: "Break-glass: no approval, and flagged in the audit trail"}
	if e.GetBreakGlass() {
		breakGlass.Value = "on"
	}
	maxSignInAge := ""
	if e.GetMaxSignInAge() != nil {
		maxSignInAge = formatDuration(e.GetMaxSignInAge())
	}
	return slices.Concat([]input{
		{Kind: textInput, Name: "description", Label: "Description", Value: e.GetDescription(), IsWide: true},
		{
			Kind:       nameInput,
			Name:       "resource",
			Label:      "Resource",
			Value:      e.GetResource(),
			Hint:       "Such as prod/db/**",
			IsRequired: true,
			IsWide:     true,
		},
		{Kind: nameInput, Name: "actions", Label: "Actions", Value: joinList(e.GetActions()), Hint: listHint},
		{Kind: nameInput, Name: "action_sets", Label: "Action sets", Value: joinList(e.GetActionSets()), Hint: listHint},
		{Kind: linesInput, Name: additionalResourcesField, Label: "Additional resources", Value: strings.Join(partLines, "\n"), IsWide: true,
			Hint: "One approval also covers these. One on each line, actions first: login,sudo ssh/prod/**"},
		{Kind: textInput, Name: "max_ttl", Label: "Maximum duration", Value: formatDuration(e.GetMaxTtl()), IsRequired: true},
		{Kind: textInput, Name: "approval_timeout", Label: "Approval timeout", Value: formatDuration(e.GetApprovalTimeout()), IsRequired: true},
		{Kind: textInput, Name: "required_approvals", Label: "Required approvals", Value: fmt.Sprint(e.GetRequiredApprovals()), IsRequired: true},
		breakGlass,
		{Kind: textInput, Name: "max_sign_in_age", Label: "Maximum age of the sign-in", Value: maxSignInAge, Hint: "Optional, such as 10m"},
		{Kind: nameInput, Name: "ticket_pattern", Label: "Ticket pattern", Value: e.GetTicketPattern(), Hint: "Optional, such as INC-[0-9]+"},
		{Kind: linesInput, Name: "delegates", Label: "Delegates", Value: strings.Join(e.GetDelegates(), "\n"), IsWide: true,
			Hint: "Optional. Granted access may be delegated to these subjects. One on each line, such as bot:deploy or bot:*"},
	}, listPrincipalInputs(e), []input{reasonInput})
}

// listPrincipalInputs alternates between the requesters and the approvers, which puts each in one column.
func listPrincipalInputs(e *pb.Entitlement) (inputs []input) {
	for _, kind := range []struct {
		field, label string
		listNames    func(*pb.Principals) []string
	}{
		{"subjects", "subjects", (*pb.Principals).GetSubjects},
		{"groups", "credential groups", (*pb.Principals).GetGroups},
		{"stored_groups", "stored groups", (*pb.Principals).GetStoredGroups},
	} {
		newInput := func(role string, principals *pb.Principals) input {
			return input{
				Kind: linesInput, Name: role + "." + kind.field, Label: capitalizeText(role) + ": " + kind.label,
				Value: formatLines(kind.listNames(principals)), Hint: "One on each line",
			}
		}
		inputs = append(inputs, newInput("requesters", e.GetRequesters()), newInput("approvers", e.GetApprovers()))
	}
	return inputs
}

// areTypable reports whether actions would be read back unchanged from a comma-separated input.
func areTypable(actions []string) bool { return slices.Equal(splitList(joinList(actions)), actions) }

func hasTypableActions(e *pb.Entitlement) bool {
	return areTypable(e.GetActions()) && !slices.ContainsFunc(e.GetAdditionalResources(), func(part *pb.ResourceAccess) bool {
		return !areTypable(part.GetActions()) || strings.Contains(strings.Join(part.GetActions(), ""), " ")
	})
}

func parseEntitlement(values url.Values) (*pb.Entitlement, error) {
	maxTTL, ttlError := parseDurationField(values, "max_ttl")
	approvalTimeout, timeoutError := parseDurationField(values, "approval_timeout")
	approvalCount, countError := parseCountField(values, "required_approvals")
	requesters, requestersError := parsePrincipals(values, "requesters")
	approvers, approversError := parsePrincipals(values, "approvers")
	definition := &pb.Entitlement{
		Name: values.Get("name"), Description: normalizeLineBreaks(values.Get("description")), Resource: values.Get("resource"),
		Actions: splitList(values.Get("actions")), ActionSets: splitList(values.Get("action_sets")),
		Requesters: requesters, Approvers: approvers,
		MaxTtl: maxTTL, ApprovalTimeout: approvalTimeout, RequiredApprovals: uint32(approvalCount), BreakGlass: values.Get("break_glass") != "",
		TicketPattern: values.Get("ticket_pattern"), Delegates: splitLines(values.Get("delegates")),
	}
	var ageError error
	if strings.TrimSpace(values.Get("max_sign_in_age")) != "" {
		definition.MaxSignInAge, ageError = parseDurationField(values, "max_sign_in_age")
	}
	if definition.BreakGlass && approvers.SizeVT() == 0 {
		definition.RequiredApprovals = 0 // The checkbox says "no approval", and the count has a default of 1.
	}
	for _, line := range splitLines(values.Get(additionalResourcesField)) {
		actions, resource, hasResource := strings.Cut(line, " ")
		if !hasResource || strings.HasSuffix(actions, ",") {
			return nil, apierror.NewInvalid(additionalResourcesField,
				`%s is not actions without spaces and then a resource, such as "read,write db/**"`, model.Quote(line))
		}
		definition.AdditionalResources = append(
			definition.AdditionalResources,
			&pb.ResourceAccess{Resource: resource, Actions: splitList(actions)},
		)
	}
	return definition, cmp.Or(ttlError, timeoutError, ageError, countError, requestersError, approversError)
}

func parsePrincipals(values url.Values, role string) (*pb.Principals, error) {
	parseField := func(name string) ([]string, error) { return parseNameLines(name, values.Get(name)) }
	subjects, subjectsError := parseField(role + ".subjects")
	groups, groupsError := parseField(role + ".groups")
	storedGroups, storedGroupsError := parseField(role + ".stored_groups")
	return &pb.Principals{
			Subjects:     subjects,
			Groups:       groups,
			StoredGroups: storedGroups,
		}, cmp.Or(
			subjectsError,
			groupsError,
			storedGroupsError,
		)
}

func parseCountField(values url.Values, name string) (uint64, error) {
	count, err := strconv.ParseUint(strings.TrimSpace(values.Get(name)), 10, 32)
	if err != nil {
		return 0, apierror.NewInvalid(name, "%s is not a whole number such as 1", model.Quote(values.Get(name)))
	}
	return count, nil
}
