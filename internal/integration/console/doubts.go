package console

import (
	"fmt"
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// confirmedDoubtsField has a hash of the doubts about which the form has asked.
const confirmedDoubtsField = "confirmed_doubts"

// doubt describes a value that is valid, but is probably a mistake.
type doubt struct{ field, text string }

// checkDoubts refuses the first submission of a form with doubtful values.
func (p *page) checkDoubts(h formHandler) error {
	doubts := append(p.findSpacedNames(h.nameFields),
		findReversedScope("actions", p.GetField("resource"), splitList(p.GetField("actions")))...)
	if h.findDoubts != nil {
		doubts = append(doubts, h.findDoubts(p)...)
	}
	if len(doubts) == 0 {
		return nil
	}
	var texts []string
	for _, d := range doubts {
		texts = append(texts, d.text)
	}
	if p.doubtsHash = hashValue(joinList(texts)); p.doubtsHash == p.GetField(confirmedDoubtsField) {
		return nil
	}
	return apierror.NewInvalid(doubts[0].field, "%s. Nothing was sent. Correct it, or send the form again if it is right",
		strings.Join(texts, ". "))
}

// findSpacedNames doubts a name with an inner space in one of fields, because it may be two names.
func (p *page) findSpacedNames(fields []string) (doubts []doubt) {
	for _, field := range fields {
		names := slices.DeleteFunc(splitActionLines(p.GetField(field)),
			func(name string) bool { return len(strings.Fields(name)) < 2 || needsQuotes(name) })
		if len(names) > 0 {
			doubts = append(doubts, doubt{field, formatExamples(names, model.Quote) + " has a space, so it is one name and not a list"})
		}
	}
	return doubts
}

// isReversedScope reports whether action looks like a path, and resource does not.
func isReversedScope(resource, action string) bool {
	return resource != "" && !strings.ContainsAny(resource, "/*") && strings.Contains(action, "/")
}

func findReversedScope(field, resource string, actions []string) []doubt {
	if len(actions) != 1 || !isReversedScope(resource, actions[0]) {
		return nil
	}
	return []doubt{
		{field, fmt.Sprintf("the action %s and the resource %s seem to be reversed", model.Quote(actions[0]), model.Quote(resource))},
	}
}

func findEntitlementDoubts(p *page) (doubts []doubt) {
	definition, _ := parseEntitlement(p.request.Form) // The write reports the error.
	for _, part := range definition.GetAdditionalResources() {
		doubts = append(doubts, findReversedScope(additionalResourcesField, part.GetResource(), part.GetActions())...)
	}
	approvers := definition.GetApprovers()
	subjects := slices.Compact(slices.Sorted(slices.Values(approvers.GetSubjects())))
	if len(approvers.GetGroups())+len(approvers.GetStoredGroups()) > 0 || len(subjects) != int(definition.GetRequiredApprovals()) {
		return doubts
	}
	blocked := slices.DeleteFunc(
		subjects,
		func(subject string) bool { return !slices.Contains(definition.GetRequesters().GetSubjects(), subject) },
	)
	if len(blocked) > 0 {
		doubts = append(doubts, doubt{"approvers.subjects",
			"a request of " + formatExamples(blocked, model.Quote) + " could never be approved, because nobody approves their own"})
	}
	return doubts
}
