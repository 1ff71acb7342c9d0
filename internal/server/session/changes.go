package session

import (
	"hash/maphash"
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

const (
	// maxPrefixSegmentCount is the number of leading segments by which a change selects resources.
	maxPrefixSegmentCount = 3
	// maxSourceKeyCount bounds a session's keys of records and holders. A session with more has anyRevocationKey for the later ones.
	maxSourceKeyCount = 24
)

var errStateReplaced = apierror.New(
	apierror.Recovering,
	"the replica's state was replaced or changed too fast; register the sessions again",
)

// impact says what a change can do to a session. Each value includes those before it.
type impact uint8

const (
	noImpact impact = iota
	mayExtend
	mayShorten
	// mayRevoke is mayShorten for a change that names one of the session's own records or holders.
	mayRevoke
)

// key is the hash of something that sessions depend on and that changes name. A collision costs only an evaluation.
type key uint64

var (
	keySeed          = maphash.MakeSeed()
	anyRevocationKey = newRecordKey(model.ID{})
	// reachKey stands for the sessions that reach further resources, so that any deny rule may end them.
	reachKey = newHolderKey("")
	// delegatorKey stands for the sessions whose search has read the groups of a delegator, so that any membership may extend them.
	delegatorKey = newHolderKey("\x00delegator")
)

func newRecordKey(id model.ID) key { return key(maphash.Comparable(keySeed, id)) }

func newHolderKey(holder string) key { return key(maphash.String(keySeed, holder)) }

// newScopeKey stands for the sessions of subject, or of every subject if it is empty, whose resource has prefix.
func newScopeKey(subject, prefix string) key {
	return key(maphash.Comparable(keySeed, [2]string{subject, prefix}))
}

// spellingSubject is no subject's name. With it, a scope key stands for the sessions of URLs, by their normalized spelling.
const spellingSubject = "\x00spelling"

// listPrefixes returns the empty prefix, and then each longer one of a path or pattern that has no wildcard segment.
func listPrefixes(resource string) []string {
	prefixes, end := append(make([]string, 0, maxPrefixSegmentCount+1), ""), -1
	for segment := range strings.SplitSeq(resource, "/") {
		if len(prefixes) > maxPrefixSegmentCount || strings.Trim(segment, "*") == "" {
			break
		}
		end += 1 + len(segment)
		prefixes = append(prefixes, resource[:end])
	}
	return prefixes
}

// listKeys returns the keys of every change that can alter access, which is that to query.
func listKeys(snapshot *index.Snapshot, query model.Query, access *index.ContinuousAccess) (keys []key) {
	// The records that allow at present come first, and only their revocation can end the session at once.
	for _, id := range access.Records {
		snapshot.WalkRevocationSources(id, func(source model.ID, holder string) {
			for _, sourceKey := range [...]key{newRecordKey(source), newHolderKey(holder)} {
				if len(keys) <= maxSourceKeyCount && !slices.Contains(keys, sourceKey) {
					keys = append(keys, sourceKey)
				}
			}
		})
		if len(keys) > maxSourceKeyCount {
			keys[maxSourceKeyCount] = anyRevocationKey
			break
		}
	}
	if access.HasReadDelegatorGroups {
		keys = append(keys, delegatorKey)
	}
	if reach, _ := query.Context.GetReach(); len(reach.Resources) > 0 {
		keys = append(keys, reachKey)
	} else if reach.URLRoot != "" {
		for _, prefix := range listPrefixes(model.NormalizeSpelling(query.Resource))[1:] {
			keys = append(keys, newScopeKey(spellingSubject, prefix))
		}
	}
	for _, prefix := range listPrefixes(query.Resource) {
		keys = append(keys, newScopeKey("", prefix), newScopeKey(query.Subject, prefix))
	}
	return keys
}

// changeSet has the impact of some changes on the sessions of each key.
type changeSet map[key]impact

// readChanges returns the changes of the check index from previous to next.
func readChanges(previous, next state.AppliedState) (changeSet, *apierror.Error) {
	entries, err := next.Machine.GetFeedLog().ReadEntries(previous.Summary.GetCursor(), next.Summary.Index)
	if err != nil || next.Machine != previous.Machine {
		return nil, errStateReplaced
	}
	snapshot := next.Machine.GetIndex().OpenSnapshot(next.Summary.GetHorizon(), model.Interval{})
	defer snapshot.Close()
	changes := changeSet{}
	for _, entry := range entries {
		for _, change := range entry.Changes {
			changes.addChange(snapshot, change)
		}
	}
	return changes, nil
}

// addChange needs a case only for a kind of change that is frequent. Any other kind
// can shorten every session within the change's resource, or every session if it has none.
func (c changeSet) addChange(snapshot *index.Snapshot, change feed.Change) {
	var decoded wire.IndexChange
	if decoded.UnmarshalVT(change.Encoded) != nil {
		decoded.Kind = nil
	}
	switch kind := decoded.Kind.(type) {
	case *wire.IndexChange_Add:
		c.addExtension(kind.Add.GetSubject(), kind.Add.GetResource())
	case *wire.IndexChange_Renew:
		if holder, root, isFound := snapshot.FindHolder(model.IDFromKey(kind.Renew.GetId())); isFound {
			c.addExtension(holder, root)
		}
	case *wire.IndexChange_Revoke:
		c.addRevocation(newRecordKey(model.IDFromKey(kind.Revoke.GetId())))
	case *wire.IndexChange_Shorten:
		c.addRevocation(newRecordKey(model.IDFromKey(kind.Shorten.GetId())))
	case *wire.IndexChange_Remove:
		c.addRevocation(newRecordKey(model.IDFromKey(kind.Remove)))
	case *wire.IndexChange_RevokeSubject:
		c.addRevocation(newHolderKey(kind.RevokeSubject.GetSubject()))
	case *wire.IndexChange_SetSubjectSuspension:
		c.addRevocation(newHolderKey(model.GetGroupKey(model.EveryoneGroup)))
		c.addExtension(kind.SetSubjectSuspension.GetSubject(), "")
	default:
		if decoded.GetAddDenyRule() != nil || decoded.GetEndDenyRule() != nil {
			c[reachKey] = mayShorten
			c.addScope(spellingSubject, model.NormalizeSpelling(change.Resource.Text), mayShorten)
		}
		c.addScope("", change.Resource.Text, mayShorten)
	}
}

func (c changeSet) addRevocation(revoked key) {
	c[revoked], c[anyRevocationKey] = mayRevoke, mayShorten
}

// addExtension takes a new or renewed grant, or a membership, whose pattern is empty.
func (c changeSet) addExtension(holder, pattern string) {
	if _, isGroup := model.ParseGroupKey(holder); isGroup {
		holder = ""
	}
	if c.addScope(holder, pattern, mayExtend); pattern == "" {
		c[delegatorKey] = mayExtend
	}
}

func (c changeSet) addScope(subject, pattern string, changeImpact impact) {
	prefixes := listPrefixes(pattern)
	scope := newScopeKey(subject, prefixes[len(prefixes)-1])
	c[scope] = max(c[scope], changeImpact)
}
