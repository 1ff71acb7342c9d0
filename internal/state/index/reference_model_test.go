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

const startTime = model.Time(1_800_000_000 * int64(time.Second))

func newTestID(index uint64, position int) model.ID {
	return model.NewID(index, position, [16]byte{byte(index)})
}

func newQuery(subject, action, resource string) model.Query {
	return model.Query{Subject: subject, Action: action, Resource: resource}
}

type modelGrant struct {
	model.Record
	parent *modelGrant
	// cascadedIndex is the lowest index that revoked the grant, its subject or an ancestor.
	cascadedIndex uint64
}

type modelSuspension struct {
	through model.ID
	index   uint64
}

// referenceModel is the specification of Index: a list that forgets nothing, cascades
// revocations when they are written, and is scanned in full by every check.
type referenceModel struct {
	grants      []*modelGrant
	suspensions []modelSuspension
}

func (m *referenceModel) revokeWhere(index uint64, isTarget func(*modelGrant) bool) {
	for _, grant := range m.grants {
		if grant.cascadedIndex == 0 && (isTarget(grant) || grant.parent != nil && grant.parent.cascadedIndex != 0) {
			grant.cascadedIndex = index
		}
	}
}

func (m *referenceModel) decideQuery(query model.Query, at model.Horizon, interval model.Interval) model.Decision {
	var suspendedThrough model.ID
	for _, setting := range m.suspensions {
		if setting.index <= at.Index {
			suspendedThrough = setting.through
		}
	}
	precedence := map[pb.Reason]int{
		pb.Reason_REVOKED: 1, pb.Reason_EXPIRED: 1, pb.Reason_NOT_YET_VALID: 2, pb.Reason_VALIDITY_UNCERTAIN: 3, pb.Reason_ALLOWED: 4,
	}
	best := model.Decision{Reason: pb.Reason_NO_GRANT}
	for _, grant := range m.grants {
		if grant.ID.GetIndex() > at.Index || at.Floor >= grant.ExpiresAt.Add(model.RetryWindow) || grant.Subject != query.Subject ||
			!coversResource(grant.Resource, query.Resource) || !model.CoversActions(grant.Actions, []string{query.Action}) {
			continue
		}
		reason := model.EvaluateValidity(grant.NotBefore, grant.ExpiresAt, interval)
		if grant.cascadedIndex != 0 && grant.cascadedIndex <= at.Index || grant.ID.Compare(suspendedThrough) <= 0 {
			reason = pb.Reason_REVOKED
		}
		if precedence[reason] > precedence[best.Reason] || precedence[reason] == 1 && precedence[best.Reason] == 1 {
			best = model.Decision{Reason: reason, GrantID: grant.ID, NotBefore: grant.NotBefore, ExpiresAt: grant.ExpiresAt}
		}
	}
	return best
}

// history generates random log entries and applies them to a model.
type history struct {
	referenceModel
	random *rand.Rand
	// floors[i] is the time floor at log index i.
	floors             []model.Time
	subjectRevocations []func(*Index)

	// The shape varies with the seed, from a few long chains to many short ones.
	subjectCount, maxSegments, actionCount int
	step                                   time.Duration
	revokePercent, futurePercent           int
}

func newHistory(seed uint64) *history {
	random := rand.New(rand.NewPCG(seed, 0))
	return &history{
		random:        random,
		floors:        []model.Time{startTime},
		subjectCount:  pickOne(random, 1, 2, 5, 60),
		maxSegments:   pickOne(random, 1, 1, 3),
		actionCount:   pickOne(random, 1, 2, 5),
		step:          pickOne(random, time.Second, 10*time.Second, 25*time.Second),
		revokePercent: pickOne(random, 5, 30, 50),
		futurePercent: pickOne(random, 0, 20, 90),
	}
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (h *history) getLastIndex() uint64 { return uint64(len(h.floors) - 1) }

// drawDuration returns whole steps, so that times often coincide with validity bounds.
func (h *history) drawDuration(maxSteps int) time.Duration {
	return h.step * time.Duration(h.random.IntN(maxSteps+1))
}

func (h *history) drawQuery() model.Query {
	// The long segment makes root lengths coincide modulo 32.
	segments := []string{"a", "ab", "a123456789012345678901234567890/a"}
	path := pickOne(h.random, segments[:h.maxSegments]...)
	for range h.random.IntN(h.maxSegments) {
		path += "/" + pickOne(h.random, segments...)
	}
	// Subjects and actions share names, as they may in the intern table.
	return newQuery(fmt.Sprint("n", h.random.IntN(h.subjectCount)), fmt.Sprint("n", h.random.IntN(h.actionCount)), path)
}

// drawReadPoint returns the horizon at index and a random interval for it.
func (h *history) drawReadPoint(index uint64) (model.Horizon, model.Interval) {
	earliest := h.floors[index].Add(h.drawDuration(pickOne(h.random, 0, 2, 30)))
	return model.Horizon{Index: index, Floor: h.floors[index]}, model.Interval{Earliest: earliest, Latest: earliest.Add(h.drawDuration(2))}
}

// drawRecentGrant returns one of the latest grants, or nil if that one no longer exists.
func (h *history) drawRecentGrant(floor model.Time) *modelGrant {
	if len(h.grants) == 0 {
		return nil
	}
	grant := h.grants[len(h.grants)-1-h.random.IntN(min(len(h.grants), pickOne(h.random, 1, 3, 100)))]
	if floor >= grant.ExpiresAt.Add(model.RetryWindow) {
		return nil
	}
	return grant
}

func (h *history) addGrant(id model.ID, floor model.Time) model.Record {
	query := h.drawQuery()
	grant := &modelGrant{Record: model.Record{ID: id, Subject: query.Subject, NotBefore: floor}}
	grant.Resource = pickOne(h.random, query.Resource, query.Resource, query.Resource, query.Resource+"/**", query.Resource+"/**", "**")
	grant.Actions = []string{query.Action, h.drawQuery().Action, pickOne(h.random, "*", "n0", "n1")}[:1+h.random.IntN(3)]
	if h.random.IntN(100) < h.futurePercent {
		grant.NotBefore = floor.Add(h.drawDuration(200))
	}
	grant.ExpiresAt = grant.NotBefore.Add(h.step + h.drawDuration(pickOne(h.random, 1, 4, 4, 40)))
	if parent := h.drawRecentGrant(floor); parent != nil && parent.cascadedIndex == 0 && parent.ExpiresAt > floor && h.random.IntN(2) == 0 {
		grant.parent, grant.Parent = parent, parent.ID
		grant.NotBefore, grant.ExpiresAt = parent.NotBefore, max(parent.NotBefore+1, min(grant.ExpiresAt, parent.ExpiresAt))
	}
	h.grants = append(h.grants, grant)
	return grant.Record
}

// appendEntry extends the history by one entry and returns the calls that apply it to an Index.
func (h *history) appendEntry() (writes []func(*Index)) {
	floor := h.floors[len(h.floors)-1].Add(h.drawDuration(1))
	h.floors = append(h.floors, floor)
	index := h.getLastIndex()
	for position := range 1 + h.random.IntN(3) {
		id := newTestID(index, position)
		target := h.drawRecentGrant(floor)
		switch choice := h.random.IntN(1000); {
		case choice < 3:
			through := pickOne(h.random, id, model.ID{})
			h.suspensions = append(h.suspensions, modelSuspension{through, index})
			writes = append(writes, func(x *Index) { x.SetSuspension(through, index) })
		case choice < 2*h.revokePercent:
			subject := h.drawQuery().Subject
			h.revokeWhere(index, func(grant *modelGrant) bool { return grant.Subject == subject })
			revocation := func(x *Index) { x.RevokeSubject(subject, index, id) }
			h.subjectRevocations, writes = append(h.subjectRevocations, revocation), append(writes, revocation)
		case choice < 10*h.revokePercent && target != nil:
			if target.RevokedIndex == 0 {
				target.RevokedIndex = index
			}
			h.revokeWhere(index, func(grant *modelGrant) bool { return grant == target })
			writes = append(writes, func(x *Index) { x.Revoke(target.ID, index) })
		default:
			record := h.addGrant(id, floor)
			writes = append(writes, func(x *Index) { x.Add(record) })
		}
	}
	budget := h.random.IntN(8)
	return append(writes, func(x *Index) { x.Reclaim(floor, budget) })
}

// loadIndex builds an Index as a restart does, with the subject revocations shuffled among the grants.
func (h *history) loadIndex() *Index {
	var records []model.Record
	for _, grant := range h.grants {
		records = append(records, grant.Record)
	}
	var writes []func(*Index)
	x := New()
	batch := x.NewBatch()
	for group := range slices.Chunk(records, 1+h.random.IntN(40)) {
		writes = append(writes, func(x *Index) {
			for position := range group {
				batch.Append(&group[position])
			}
			x.AddBatch(batch, func() {})
		})
	}
	for _, position := range h.random.Perm(len(h.subjectRevocations)) {
		writes = slices.Insert(writes, pickOne(h.random, 0, len(writes), h.random.IntN(len(writes))), h.subjectRevocations[position])
	}
	applyWrites(x, writes)
	for _, setting := range h.suspensions {
		x.SetSuspension(setting.through, setting.index)
	}
	return x
}

func applyWrites(x *Index, writes []func(*Index)) {
	for _, write := range writes {
		write(x)
	}
}

// coversResource reports whether the pattern parent covers every path that
// child, a pattern or a path, names. Both must be valid.
func coversResource(parent, child string) bool {
	if parent == model.AllResources || parent == child {
		return true
	}
	root, isSubtree := strings.CutSuffix(parent, model.SubtreeSuffix)
	if !isSubtree {
		return false
	}
	rest, hasRoot := strings.CutPrefix(child, root)
	return hasRoot && (rest == "" || rest[0] == '/')
}
