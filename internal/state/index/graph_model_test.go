package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// graphRecord is a grant or a membership with all its versions.
type graphRecord struct {
	model.Record
	versions     []model.Record
	parent       *graphRecord
	dependencies []*graphRecord
	// cascadedIndex is the lowest index that revoked the record, its subject or a dependency.
	cascadedIndex uint64
}

// graphModel is the specification of an Index with groups, action sets, wildcards and renewals. It
// forgets nothing, cascades revocations when they are written, and reads everything for each check.
type graphModel struct {
	records    []*graphRecord
	actionSets []model.ActionSet
}

// graphState is the model as one reader sees it.
type graphState struct {
	*graphModel
	at       model.Horizon
	interval model.Interval
}

func (g *graphRecord) getExpiry(index uint64) (expiresAt model.Time) {
	for _, version := range g.versions {
		if version.RenewedIndex <= index {
			expiresAt = version.ExpiresAt
		}
	}
	return expiresAt
}

func (m *graphModel) findRecord(id model.ID) *graphRecord {
	return m.records[slices.IndexFunc(m.records, func(record *graphRecord) bool { return record.ID == id })]
}

func (s graphState) getReason(record *graphRecord) pb.Reason {
	switch expiresAt := record.getExpiry(s.at.Index); {
	case record.ID.GetIndex() > s.at.Index || s.at.Floor >= expiresAt.Add(model.RetryWindow):
		return pb.Reason_NO_GRANT
	case record.cascadedIndex != 0 && record.cascadedIndex <= s.at.Index:
		return pb.Reason_REVOKED
	default:
		return model.EvaluateValidity(record.NotBefore, expiresAt, s.interval)
	}
}

var ranksByReason = [...]rank{
	pb.Reason_ALLOWED: rankAllowed, pb.Reason_VALIDITY_UNCERTAIN: rankUncertain, pb.Reason_NOT_YET_VALID: rankNotYetValid,
	pb.Reason_EXPIRED: rankEnded, pb.Reason_REVOKED: rankEnded, pb.Reason_NO_GRANT: rankNone,
}

func (s graphState) hasAction(grant *graphRecord, action string) bool {
	actions := slices.Clone(grant.Actions)
	for _, name := range grant.ActionSets {
		var current []string
		for _, version := range s.actionSets {
			if version.Name == name && version.ChangedIndex <= s.at.Index {
				current = version.Actions
			}
		}
		actions = append(actions, current...)
	}
	return model.CoversActions(actions, []string{action}) && (grant.parent == nil || s.hasAction(grant.parent, action))
}

// rankGrantees returns the rank of the best path from subject to each group, and rankAllowed for subject.
func (s graphState) rankGrantees(subject string) map[string]rank {
	ranks := map[string]rank{subject: rankAllowed}
	for isChanged := true; isChanged; {
		isChanged = false
		for _, record := range s.records {
			if record.MemberOf == "" {
				continue
			}
			if key, extended := model.GetGroupKey(
				record.MemberOf,
			), min(
				ranks[record.Subject],
				ranksByReason[s.getReason(record)],
			); extended > ranks[key] {
				ranks[key], isChanged = extended, true
			}
		}
	}
	return ranks
}

// findBestGrants returns the best rank for a query, and the grants that have it, oldest first.
func (s graphState) findBestGrants(query model.Query) (best rank, ids []model.ID) {
	ranks := s.rankGrantees(query.Subject)
	for _, grant := range s.records {
		grantRank := min(ranks[grant.Subject], ranksByReason[s.getReason(grant)])
		pattern := model.Pattern{Text: grant.Resource, HasWildcards: grant.HasWildcards}
		if grantRank < max(best, rankEnded) || !pattern.Covers(model.Pattern{Text: query.Resource}) || !s.hasAction(grant, query.Action) {
			continue
		}
		if grantRank > best {
			best, ids = grantRank, nil
		}
		ids = append(ids, grant.ID)
	}
	return best, ids
}

// graphHistory generates random log entries and applies them to a graphModel.
type graphHistory struct {
	graphModel
	random             *rand.Rand
	floors             []model.Time
	subjectRevocations []func(*Index)
	// writes has the calls that apply the entries not yet taken.
	writes []func(*Index)

	subjectCount, groupCount, segmentCount, maxSegments, maxLifetimeSteps int
}

const (
	graphStep      = 20 * time.Second
	actionSetCount = 3
)

func newGraphHistory(seed uint64) *graphHistory {
	random := rand.New(rand.NewPCG(seed, 1))
	return &graphHistory{
		random: random, floors: []model.Time{startTime}, subjectCount: pickOne(random, 2, 5, 20), groupCount: pickOne(random, 3, 10, 50),
		segmentCount: pickOne(random, 2, 4, 30), maxSegments: pickOne(random, 2, 4), maxLifetimeSteps: pickOne(random, 8, 40, 200),
	}
}

func (h *graphHistory) getLastIndex() uint64 { return uint64(len(h.floors) - 1) }

func (h *graphHistory) drawName(prefix string, count int) string {
	return fmt.Sprint(prefix, h.random.IntN(count))
}

func (h *graphHistory) drawDuration(maxSteps int) time.Duration {
	return graphStep * time.Duration(h.random.IntN(maxSteps+1))
}

// drawGrantee gives subjects and groups the same names.
func (h *graphHistory) drawGrantee(groupPercent int) string {
	if h.random.IntN(100) < groupPercent {
		return model.GetGroupKey(h.drawName("n", h.groupCount))
	}
	return h.drawName("n", h.subjectCount)
}

func (h *graphHistory) drawPath() string {
	segments := make([]string, 1+h.random.IntN(h.maxSegments))
	for position := range segments {
		segments[position] = pickOne(
			h.random,
			"*",
			h.drawName("s", h.segmentCount),
			h.drawName("s", h.segmentCount),
			h.drawName("s", h.segmentCount),
		)
	}
	return strings.Join(segments, "/")
}

// drawQuery mostly aims at a recent grant.
func (h *graphHistory) drawQuery() model.Query {
	path := h.drawPath()
	if grant := h.drawRecord(); grant != nil && grant.MemberOf == "" {
		path = strings.NewReplacer("**", "s0", "*", pickOne(h.random, "*", "s1")).Replace(grant.Resource)
	}
	return newQuery(h.drawGrantee(0), h.drawName("a", 4), path)
}

func (h *graphHistory) drawRecord() *graphRecord {
	if len(h.records) == 0 {
		return nil
	}
	return h.records[len(h.records)-1-h.random.IntN(min(len(h.records), pickOne(h.random, 3, 30, 100)))]
}

func (h *graphHistory) drawState(index uint64) graphState {
	earliest := h.floors[index].Add(h.drawDuration(pickOne(h.random, 0, 2, 10)))
	interval := model.Interval{Earliest: earliest, Latest: earliest.Add(h.drawDuration(2))}
	return graphState{&h.graphModel, model.Horizon{Index: index, Floor: h.floors[index]}, interval}
}

func (h *graphHistory) addWrite(write func(*Index)) { h.writes = append(h.writes, write) }

func (h *graphHistory) addRecord(record *graphRecord) {
	for _, dependency := range record.dependencies {
		record.NotBefore, record.ExpiresAt = max(record.NotBefore, dependency.NotBefore), min(record.ExpiresAt, dependency.ExpiresAt)
	}
	if first := record.Record; first.NotBefore < first.ExpiresAt {
		record.versions, h.records = []model.Record{first}, append(h.records, record)
		h.addWrite(func(x *Index) { x.Add(first) })
	}
}

func (h *graphHistory) drawLiveRecord(floor model.Time) *graphRecord {
	if record := h.drawRecord(); record != nil && record.cascadedIndex == 0 && record.ExpiresAt > floor {
		return record
	}
	return nil
}

func (h *graphHistory) addGrant(grant *graphRecord, floor model.Time) {
	grant.Subject, grant.Resource = h.drawGrantee(80), h.drawPath()+pickOne(h.random, "", "", "/**")
	grant.HasWildcards, grant.Actions = h.random.IntN(4) > 0, []string{pickOne(h.random, "*", h.drawName("a", 4), h.drawName("a", 4))}
	if parent := h.drawLiveRecord(floor); parent != nil && parent.MemberOf == "" {
		grant.Subject, grant.parent, grant.Parent, grant.dependencies = h.drawGrantee(30), parent, parent.ID, []*graphRecord{parent}
		grant.Actions = []string{h.drawName("a", 4), h.drawName("a", 4)}
		if len(parent.ActionSets) == 0 && !model.CoversActions(parent.Actions, grant.Actions) {
			grant.Actions = parent.Actions
		}
		for range 4 {
			if membership := h.drawLiveRecord(floor); membership != nil && membership.MemberOf != "" {
				grant.Path, grant.dependencies = append(grant.Path, membership.ID), append(grant.dependencies, membership)
			}
		}
	} else if h.random.IntN(2) == 0 {
		grant.Actions = grant.Actions[:h.random.IntN(2)]
		grant.ActionSets = []string{h.drawName("a", actionSetCount), h.drawName("a", actionSetCount)}
	}
	h.addRecord(grant)
}

func (h *graphHistory) putActionSet(name string, index uint64) {
	version := model.ActionSet{Name: name, ChangedIndex: index}
	for range h.random.IntN(4) {
		version.Actions = append(version.Actions, h.drawName("a", 4))
	}
	h.actionSets = append(h.actionSets, version)
	h.addWrite(func(x *Index) { x.PutActionSet(version) })
}

func (h *graphHistory) renewRecord(record *graphRecord, index uint64) {
	expiresAt := record.ExpiresAt.Add(h.drawDuration(10))
	for _, dependency := range record.dependencies {
		expiresAt = min(expiresAt, dependency.ExpiresAt)
	}
	if expiresAt > record.ExpiresAt {
		record.ExpiresAt, record.RenewedIndex = expiresAt, index
		record.versions = append(record.versions, record.Record)
	}
	h.addWrite(func(x *Index) { x.Renew(record.ID, index, expiresAt) })
}

func (h *graphHistory) revokeWhere(index uint64, isTarget func(*graphRecord) bool) {
	isRevoked := func(record *graphRecord) bool { return record.cascadedIndex != 0 }
	for _, record := range h.records {
		if !isRevoked(record) && (isTarget(record) || slices.ContainsFunc(record.dependencies, isRevoked)) {
			record.cascadedIndex = index
		}
	}
}

// appendEntry extends the history by one entry and returns the calls that apply it to an Index.
func (h *graphHistory) appendEntry() []func(*Index) {
	floor := h.floors[len(h.floors)-1].Add(h.drawDuration(1))
	h.floors, h.writes = append(h.floors, floor), nil
	index := h.getLastIndex()
	for len(h.actionSets) < actionSetCount {
		h.putActionSet(fmt.Sprint("a", len(h.actionSets)), index)
	}
	for position := range 1 + h.random.IntN(3) {
		h.appendWrite(newTestID(index, position), floor)
	}
	budget := h.random.IntN(8)
	return append(h.writes, func(x *Index) { x.Reclaim(floor, budget) })
}

func (h *graphHistory) appendWrite(id model.ID, floor model.Time) {
	index, target := id.GetIndex(), h.drawLiveRecord(floor)
	created := &graphRecord{Record: model.Record{ID: id, NotBefore: floor.Add(h.drawDuration(pickOne(h.random, 0, 0, 20)))}}
	created.ExpiresAt = created.NotBefore.Add(graphStep + h.drawDuration(h.maxLifetimeSteps))
	switch choice := h.random.IntN(100); {
	case choice < 1:
		grantee := h.drawGrantee(50)
		h.revokeWhere(index, func(record *graphRecord) bool { return record.Subject == grantee })
		h.subjectRevocations = append(h.subjectRevocations, func(x *Index) { x.RevokeSubject(grantee, index, id) })
		h.addWrite(h.subjectRevocations[len(h.subjectRevocations)-1])
	case choice < 6:
		h.putActionSet(h.drawName("a", actionSetCount), index)
	case choice < 20 && target != nil:
		target.RevokedIndex = index
		h.revokeWhere(index, func(record *graphRecord) bool { return record == target })
		h.addWrite(func(x *Index) { x.Revoke(target.ID, index) })
	case choice < 35 && target != nil:
		h.renewRecord(target, index)
	case choice < 60:
		// Cycles are not avoided: a search meets them among ended memberships anyway.
		created.Subject, created.MemberOf = h.drawGrantee(50), h.drawName("n", h.groupCount)
		h.addRecord(created)
	default:
		h.addGrant(created, floor)
	}
}

// loadIndex builds an Index as a restart does, from the latest versions alone.
func (h *graphHistory) loadIndex() *Index {
	x := New()
	batch := x.NewBatch()
	for _, record := range h.records {
		if record.ExpiresAt.Add(model.RetryWindow) > h.floors[h.getLastIndex()] {
			batch.Append(&record.Record)
		}
	}
	x.AddBatch(batch, func() {})
	applyWrites(x, h.subjectRevocations)
	isLoaded := map[string]bool{}
	for _, version := range slices.Backward(h.actionSets) {
		if !isLoaded[version.Name] {
			isLoaded[version.Name] = true
			x.PutActionSet(version)
		}
	}
	return x
}
