package console

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// addPartialNote tells a caller that is not an auditor of the whole cluster that view can understate the change.
func (b formBuilder) addPartialNote(view *form) {
	if !b.GetAuthority().IsAuditor {
		view.Notes = append(view.Notes, note{
			Text: "This form shows only what you may read. Other grants, running elevations, deny rules and conditions may be affected too.",
		})
	}
}

func ignoreDenial(err error) error {
	if isDenied(err) {
		return nil
	}
	return err
}

// addActionSetRules names the deny rules that follow the action set with name.
func (b formBuilder) addActionSetRules(view *form, name string) error {
	rules, err := b.policies.listDenyRules()
	for _, rule := range rules.Items {
		if slices.Contains(rule.GetActionSets(), name) {
			view.Notes = append(view.Notes, note{
				Text: "The deny rule " + rule.GetName() + " uses this set. An action that you add is denied on " + escapeInvisible(rule.GetResource()) +
					", and one that you remove stays denied until the rule ends or is replaced.",
				LinkLabel: "List the rules", LinkURL: formatURL("deny-rules"),
			})
		}
	}
	return ignoreDenial(err)
}

// addGroupPolicies names the deny rules and conditions that treat a subject differently once it has left group and the groups above it.
func (b formBuilder) addGroupPolicies(view *form, group string, isDeletion bool) error {
	defer b.addPartialNote(view)
	nestings, nestingsError := b.records.listNestings("", group)
	rules, rulesError := b.policies.listDenyRules()
	conditions, conditionsError := b.policies.listConditions()
	selectLeftGroups := func(groups []string) []string {
		return slices.DeleteFunc(slices.Clone(groups), func(name string) bool {
			return name != group && !slices.ContainsFunc(nestings.Items, func(m *pb.Membership) bool { return m.GetGroup() == name })
		})
	}
	for _, rule := range rules.Items {
		if left := selectLeftGroups(rule.GetExceptGroups()); len(left) > 0 {
			view.Notes = append(view.Notes, note{Text: "The deny rule " + rule.GetName() + " excepts " + formatExamples(left, escapeInvisible) +
				". A subject that is then in no excepted group is denied " + formatExamples(rule.GetActions(), escapeInvisible) + " on " +
				escapeInvisible(rule.GetResource()) + ", whatever grants it has."})
		}
	}
	for _, condition := range conditions.Items {
		left := selectLeftGroups(condition.GetRequiredGroups())
		effect := "Grants with that condition refuse a subject that is then no longer a member."
		if isDeletion && slices.Contains(left, group) {
			effect = "It then never holds, so every grant with that condition allows nothing."
		}
		if len(left) > 0 {
			view.Notes = append(view.Notes,
				note{Text: "The condition " + condition.GetName() + " requires " + formatExamples(left, escapeInvisible) + ". " + effect})
		}
	}
	return cmp.Or(ignoreDenial(nestingsError), ignoreDenial(rulesError), conditionsError)
}
