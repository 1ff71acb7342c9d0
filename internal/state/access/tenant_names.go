package access

import (
	"iter"
	"maps"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// NamePrefixEnds has the characters in which a name prefix can end, so that the prefix "acme." does not cover "acme2.admins".
const NamePrefixEnds = ".-_:/"

// TenantNames is the names of stored groups and action sets that start with the name prefix of a present binding.
type TenantNames struct {
	// SeparatesNestedPrefixes is true if migration.NamePrefixesDoNotOverlap holds.
	SeparatesNestedPrefixes bool
	// scopeCountsByPrefix counts, for each name prefix, the bindings that have it with each resource pattern.
	scopeCountsByPrefix shardedMap[string, map[string]int]
	// formerScopesByPrefix lists the resource patterns that a binding with each name prefix has lost, in ascending order.
	// The groups of that prefix can still have grants in them.
	formerScopesByPrefix shardedMap[string, []string]
	// longerPrefixes lists the keys of both maps that start with a key. The values of all three are replaced, never modified.
	longerPrefixes shardedMap[string, []string]
}

func (n *TenantNames) markShared() {
	n.scopeCountsByPrefix.markShared()
	n.formerScopesByPrefix.markShared()
	n.longerPrefixes.markShared()
}

// walkPrefixes yields each beginning of name that could be a name prefix.
func walkPrefixes(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := range len(name) {
			if strings.IndexByte(NamePrefixEnds, name[index]) >= 0 && !yield(name[:index+1]) {
				return
			}
		}
	}
}

// Contains reports whether name is one of n.
func (n *TenantNames) Contains(name string) bool {
	for prefix := range walkPrefixes(name) {
		if len(n.scopeCountsByPrefix.getValue(prefix)) > 0 {
			return true
		}
	}
	return false
}

// CanListName reports whether a caller with permission for ReadTenantNames may list the stored group or action set with name.
// belongsToTenant is that record's field, which keeps the name hidden while its tenant has no binding.
func (n *TenantNames) CanListName(permission *Permission, name string, belongsToTenant bool) bool {
	return permission.CoversName(name) || !belongsToTenant && !n.Contains(name)
}

// CheckNewPrefix refuses to bind a new prefix with patterns if it starts with that of a tenant whose scopes do not cover them.
// The new tenant would get groups and action sets of the other one, with their grants. field names the request's prefix.
// A prefix can always get its former scopes back.
func (n *TenantNames) CheckNewPrefix(field, prefix string, patterns []string) *apierror.Error {
	if prefix == "" || len(n.scopeCountsByPrefix.getValue(prefix)) > 0 {
		return nil
	}
	for shorter := range walkPrefixes(prefix[:len(prefix)-1]) {
		var outer Permission
		outerScopes := slices.Collect(maps.Keys(n.scopeCountsByPrefix.getValue(shorter)))
		if len(outerScopes) == 0 {
			outerScopes = n.formerScopesByPrefix.getValue(shorter)
		}
		for _, pattern := range outerScopes {
			outer.Patterns = append(outer.Patterns, model.NewPattern(pattern))
		}
		position := slices.IndexFunc(patterns, func(pattern string) bool {
			return !outer.Covers(model.NewPattern(pattern)) && !slices.Contains(n.formerScopesByPrefix.getValue(prefix), pattern)
		})
		if len(outer.Patterns) > 0 && position >= 0 {
			return apierror.NewForField(apierror.FailedPrecondition, field,
				"the prefix %s would take groups and action sets from the prefix %s, none of whose scopes covers %s; "+
					"give the two tenants prefixes of which neither starts with the other",
				model.Quote(prefix), model.Quote(shorter), model.Quote(patterns[position]))
		}
	}
	return nil
}

// listForeignPrefixes returns the prefixes that start with one of holder's, and that have or had a scope which holder does not cover.
func (n *TenantNames) listForeignPrefixes(holder *Permission) (foreign []string) {
	isUncovered := func(pattern string) bool { return !holder.Covers(model.NewPattern(pattern)) }
	for _, prefix := range holder.NamePrefixes {
		for _, longer := range n.longerPrefixes.getValue(prefix) {
			if !slices.Contains(holder.NamePrefixes, longer) && slices.ContainsFunc(n.listScopes(longer), isUncovered) {
				foreign = append(foreign, longer)
			}
		}
	}
	return foreign
}

// listScopes returns the present and the former scopes of prefix, in no order.
func (n *TenantNames) listScopes(prefix string) []string {
	return slices.AppendSeq(slices.Clone(n.formerScopesByPrefix.getValue(prefix)), maps.Keys(n.scopeCountsByPrefix.getValue(prefix)))
}

// AddFormerScope records that a binding has lost the scope pattern with the name prefix prefix.
func (n *TenantNames) AddFormerScope(prefix, pattern string) {
	patterns := n.formerScopesByPrefix.getValue(prefix)
	if position, isKnown := slices.BinarySearch(patterns, pattern); !isKnown {
		n.formerScopesByPrefix.setValue(prefix, slices.Insert(slices.Clone(patterns), position, pattern))
		n.indexPrefix(prefix)
	}
}

// replaceScopes counts the scopes of one binding as next in place of previous.
func (n *TenantNames) replaceScopes(previous, next []*pb.RoleScope) {
	changed := map[string]map[string]int{}
	countScopes := func(scopes []*pb.RoleScope, sign int) {
		for _, scope := range scopes {
			prefix := scope.NamePrefix
			if prefix == "" {
				continue
			}
			if changed[prefix] == nil {
				changed[prefix] = map[string]int{}
				maps.Copy(changed[prefix], n.scopeCountsByPrefix.getValue(prefix))
			}
			if changed[prefix][scope.Resource] += sign; changed[prefix][scope.Resource] == 0 {
				delete(changed[prefix], scope.Resource)
			}
		}
	}
	countScopes(previous, -1)
	countScopes(next, 1)
	for _, prefix := range slices.Sorted(maps.Keys(changed)) {
		n.setScopeCounts(prefix, changed[prefix])
	}
}

func (n *TenantNames) setScopeCounts(prefix string, counts map[string]int) {
	if len(counts) > 0 {
		n.scopeCountsByPrefix.setValue(prefix, counts)
	} else {
		n.scopeCountsByPrefix.deleteKey(prefix)
	}
	n.indexPrefix(prefix)
}

// indexPrefix updates longerPrefixes after a change of the present or the former scopes of prefix.
func (n *TenantNames) indexPrefix(prefix string) {
	hasScopes := len(n.scopeCountsByPrefix.getValue(prefix))+len(n.formerScopesByPrefix.getValue(prefix)) > 0
	for shorter := range walkPrefixes(prefix[:len(prefix)-1]) {
		longer := n.longerPrefixes.getValue(shorter)
		switch position, isListed := slices.BinarySearch(longer, prefix); {
		case isListed == hasScopes:
		case hasScopes:
			n.longerPrefixes.setValue(shorter, slices.Insert(slices.Clone(longer), position, prefix))
		case len(longer) > 1:
			n.longerPrefixes.setValue(shorter, slices.Delete(slices.Clone(longer), position, position+1))
		default:
			n.longerPrefixes.deleteKey(shorter)
		}
	}
}
