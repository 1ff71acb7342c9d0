package scim

import (
	"cmp"
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/scim2/filter-parser/v2"

	pb "polaris.example/grantd/api/grantdv1"
)

const (
	// maxFilterBytes bounds the lookups of one filter.
	maxFilterBytes = 4096
	// maxParenthesisCount bounds the nesting, on which the parser's time depends more than linearly.
	maxParenthesisCount = 64
)

var escapePattern = regexp.MustCompile(`\\(u[[:xdigit:]]{4}|\\)`)

var errUnsupportedFilter = newBadRequest(invalidFilter, `filter must have at most %d bytes and %d pairs of parentheses, and compare `+
	`id, externalId, a user's userName or a group's displayName with "eq"; "or" combines those, and "and" also adds active or members`,
	maxFilterBytes, maxParenthesisCount)

// parseFilter returns nil if text is invalid or exceeds a limit.
func parseFilter(text string) filter.Expression {
	if len(text) > maxFilterBytes || strings.Count(text, "(") > maxParenthesisCount {
		return nil
	}
	// Unlike JSON, the parser accepts only uppercase hexadecimal digits.
	text = escapePattern.ReplaceAllStringFunc(text, func(escape string) string { return escape[:2] + strings.ToUpper(escape[2:]) })
	expression, err := filter.ParseFilter([]byte(strings.TrimSpace(text)))
	if err != nil {
		return nil
	}
	return expression
}

// getComparedText returns the string that comparison requires its attribute to equal. The parser leaves JSON's escapes in it.
func getComparedText(comparison *filter.AttributeExpression) (text string, isValid bool) {
	escaped, isText := comparison.CompareValue.(string)
	isValid = isText && comparison.Operator == filter.EQ && json.Unmarshal([]byte(`"`+escaped+`"`), &text) == nil
	return text, isValid
}

// listSelectedIDs returns the IDs in an expression of the form value eq "ID" or value eq "ID".
func listSelectedIDs(expression filter.Expression) (ids []string, isValid bool) {
	switch e := expression.(type) {
	case *filter.AttributeExpression:
		id, isText := getComparedText(e)
		return []string{id}, isText && strings.EqualFold(e.AttributePath.String(), valueAttribute)
	case *filter.LogicalExpression:
		left, isLeftValid := listSelectedIDs(e.Left)
		right, isRightValid := listSelectedIDs(e.Right)
		return append(left, right...), e.Operator == filter.OR && isLeftValid && isRightValid
	default:
		return nil, false
	}
}

// findMatches evaluates a filter by lookups of unique attributes, and refuses one that would need a scan.
func (c collection) findMatches(ctx context.Context, text string) ([]*pb.DirectoryEntry, error) {
	plan, err := c.planFilter(ctx, parseFilter(text))
	if err != nil || !plan.hasCandidates {
		return nil, cmp.Or(err, errUnsupportedFilter)
	}
	slices.SortFunc(plan.candidates, func(a, b *pb.DirectoryEntry) int { return cmp.Compare(a.EntryId, b.EntryId) })
	var matches []*pb.DirectoryEntry
	for _, entry := range slices.CompactFunc(plan.candidates, func(a, b *pb.DirectoryEntry) bool { return a.EntryId == b.EntryId }) {
		isMatch, err := plan.matchEntry(entry)
		if err != nil {
			return nil, err
		}
		if isMatch {
			matches = append(matches, entry)
		}
	}
	return matches, nil
}

// filterPlan is an expression after its lookups. With hasCandidates, every match is among candidates.
type filterPlan struct {
	candidates    []*pb.DirectoryEntry
	hasCandidates bool
	matchEntry    func(*pb.DirectoryEntry) (bool, error)
}

func (c collection) planFilter(ctx context.Context, expression filter.Expression) (filterPlan, error) {
	switch e := expression.(type) {
	case *filter.AttributeExpression:
		return c.planComparison(ctx, e)
	case *filter.ValuePath:
		attribute, _ := c.splitPath(e.AttributePath.String())
		if ids, isValid := listSelectedIDs(e.ValueFilter); isValid && attribute == membersAttribute {
			return c.planMembership(ctx, ids), nil
		}
	case *filter.LogicalExpression:
		left, leftErr := c.planFilter(ctx, e.Left)
		right, rightErr := c.planFilter(ctx, e.Right)
		return combinePlans(left, right, e.Operator == filter.OR), cmp.Or(leftErr, rightErr)
	}
	return filterPlan{}, errUnsupportedFilter
}

func combinePlans(left, right filterPlan, isDisjunction bool) filterPlan {
	plan := filterPlan{candidates: append(left.candidates, right.candidates...), hasCandidates: left.hasCandidates || right.hasCandidates}
	if isDisjunction {
		plan.hasCandidates = left.hasCandidates && right.hasCandidates
	}
	plan.matchEntry = func(entry *pb.DirectoryEntry) (bool, error) {
		if isMatch, err := left.matchEntry(entry); isMatch == isDisjunction || err != nil {
			return isMatch, err
		}
		return right.matchEntry(entry)
	}
	return plan
}

func (c collection) planComparison(ctx context.Context, comparison *filter.AttributeExpression) (filterPlan, error) {
	attribute, suffix := c.splitPath(comparison.AttributePath.String())
	text, isText := getComparedText(comparison)
	isActive, isBoolean := comparison.CompareValue.(bool)
	uniqueAttribute, isUnique := map[string]pb.DirectoryEntry_Attribute{
		"id": pb.DirectoryEntry_ENTRY_ID, externalIDAttribute: pb.DirectoryEntry_EXTERNAL_ID,
		strings.ToLower(c.nameAttribute): pb.DirectoryEntry_NAME,
	}[attribute+suffix]
	switch {
	case isUnique && isText:
		entries, err := c.api.findEntries(ctx, c.kind, uniqueAttribute, text)
		if users, isUserStore := c.store.(userStore); isUserStore && uniqueAttribute == pb.DirectoryEntry_NAME {
			entries = slices.DeleteFunc(entries, users.hasUnconfirmedName)
		}
		return filterPlan{entries, true, func(entry *pb.DirectoryEntry) (bool, error) {
			return slices.ContainsFunc(entries, func(match *pb.DirectoryEntry) bool { return match.EntryId == entry.EntryId }), nil
		}}, err
	case attribute == membersAttribute && isText && (suffix == "" || strings.EqualFold(suffix[1:], valueAttribute)):
		return c.planMembership(ctx, []string{text}), nil
	case attribute+suffix == activeAttribute && isBoolean && comparison.Operator == filter.EQ:
		return filterPlan{matchEntry: func(entry *pb.DirectoryEntry) (bool, error) {
			return entry.Kind == pb.DirectoryEntry_USER && entry.Active == isActive, nil
		}}, nil
	case isText && strings.EqualFold(comparison.AttributePath.AttributeName, "manager"):
		// Entra ID asks whether this reference is set. It is never stored.
		return filterPlan{matchEntry: func(*pb.DirectoryEntry) (bool, error) { return false, nil }}, nil
	default:
		return filterPlan{}, errUnsupportedFilter
	}
}

// planMembership matches the groups that have one of ids as a member.
func (c collection) planMembership(ctx context.Context, ids []string) filterPlan {
	return filterPlan{matchEntry: func(entry *pb.DirectoryEntry) (bool, error) {
		if entry.Kind != pb.DirectoryEntry_GROUP {
			return false, nil
		}
		for _, id := range ids {
			if isMember, err := c.api.hasMember(ctx, entry, id); isMember || err != nil {
				return isMember, err
			}
		}
		return false, nil
	}}
}
