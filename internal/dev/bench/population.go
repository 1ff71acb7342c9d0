package bench

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/history"
)

const (
	// Of every familySize grant numbers, the first is a parent that the caller holds, and the next two are delegations.
	familySize = 16
	// maxProbeCount bounds the search for a grant in a given state.
	maxProbeCount = 16
	// parentMargin keeps a delegation clear of its parent's expiry, and of its own.
	parentMargin = history.Time(5 * time.Second)
)

var (
	actionSets = [][]string{{"read"}, {"read"}, {"read", "write"}, {"list", "read", "write"}}
	services   = []string{"billing", "storage", "compute", "analytics", "identity", "search", "payments", "support"}
)

// grantNumber identifies a grant of the workload, and determines its subject, resource and actions. Zero is none.
type grantNumber uint32

func (n grantNumber) isParent() bool     { return n%familySize == 0 }
func (n grantNumber) isDelegation() bool { return n%familySize == 1 || n%familySize == 2 }

// grantState is the generator's estimate of a grant. It steers the traffic and plays no part in verification.
type grantState struct {
	// expiresAt is zero until the grant is acknowledged. Storing it publishes id.
	expiresAt atomic.Int64
	parent    atomic.Uint32
	// writeCount is the number of writes in flight that change the grant.
	writeCount atomic.Int32
	isRevoked  atomic.Bool
	// isJob is that of the grant's Lifetime.
	isJob    atomic.Bool
	idLength uint8
	id       [31]byte
}

type subjectState struct {
	writeCount     atomic.Int32
	revokedThrough atomic.Uint32
}

// population tracks the grants of a run without pointers, so that millions cost the garbage collector nothing.
type population struct {
	// namespace separates this run from other data in the cluster.
	namespace, caller string
	seed              uint64
	grants            []grantState
	subjects          []subjectState
	busyKeys          busyKeys
	teams             teams
	conditions        conditionalLoad
	lastNumber        atomic.Uint32
	// cascadeParent is the grant that the fault mass-endings revokes. It is set before the load, whose other writes avoid it.
	cascadeParent grantNumber
	// Checks draw their contended targets and some of their denials from these.
	recentlyWritten, recentlyRevoked, recentlyExpired recentGrants
}

// recentGrants is a lossy ring.
type recentGrants struct {
	count   atomic.Uint32
	numbers [256]atomic.Uint32
}

func (r *recentGrants) addGrant(n grantNumber) {
	r.numbers[(r.count.Add(1)-1)%uint32(len(r.numbers))].Store(uint32(n))
}

// drawGrant returns one of the latest window entries, or zero.
func (r *recentGrants) drawGrant(random *rand.Rand, window uint32) grantNumber {
	return grantNumber(r.numbers[(r.count.Load()-1-random.Uint32N(window))%uint32(len(r.numbers))].Load())
}

func newPopulation(workload *Workload, namespace, caller string) *population {
	subjectCount := 2 + int(float64(workload.GrantCount)/workload.GrantsPerSubject)
	return &population{
		namespace: namespace, caller: caller, seed: workload.Seed,
		busyKeys: newBusyKeys(workload.BusyKeyCount, namespace),
		grants:   make([]grantState, workload.getCapacity()+1),
		subjects: make([]subjectState, subjectCount),
		teams:    newTeams(workload, namespace, subjectCount),

		conditions: newConditionalLoad(workload),
	}
}

// allocateNumber returns zero once the capacity is used up.
func (p *population) allocateNumber() grantNumber {
	if n := p.lastNumber.Add(1); int(n) < len(p.grants) {
		return grantNumber(n)
	}
	return 0
}

// allocateJobNumber is allocateNumber for a job, which cannot have the number of a parent.
func (p *population) allocateJobNumber() grantNumber {
	n := p.allocateNumber()
	for n != 0 && n.isParent() {
		n = p.allocateNumber()
	}
	p.grants[n].isJob.Store(n != 0)
	return n
}

func (p *population) isJob(n grantNumber) bool { return p.grants[n].isJob.Load() }

func (p *population) getLastNumber() grantNumber {
	return grantNumber(min(p.lastNumber.Load(), uint32(len(p.grants)-1)))
}

// hashValue is a seeded, stateless source of 64 random bits per pair of values.
func (p *population) hashValue(a, b uint64) uint64 {
	var source rand.PCG
	source.Seed(a^p.seed<<32, b*0x9e3779b97f4a7c15+a)
	return source.Uint64()
}

// getSubjectNumber returns 0 for the caller. Squaring skews the grants per subject.
func (p *population) getSubjectNumber(n grantNumber) int {
	if n.isParent() {
		return 0
	}
	uniform := float64(p.hashValue(uint64(n), 0)>>11) / (1 << 53)
	return 1 + int(uniform*uniform*float64(len(p.subjects)-1))
}

func (p *population) getSubject(n grantNumber) string {
	if p.isJob(n) {
		return "job:" + strconv.Itoa(int(n)) + "@" + p.namespace + ".example"
	}
	return p.formatSubject(p.getSubjectNumber(n))
}

// getSubjectState returns the caller's state for a job, because no write revokes either subject.
func (p *population) getSubjectState(n grantNumber) *subjectState {
	if p.isJob(n) {
		return &p.subjects[0]
	}
	return &p.subjects[p.getSubjectNumber(n)]
}

func (p *population) formatSubject(number int) string {
	if number == 0 {
		return p.caller
	}
	return "user:" + strconv.Itoa(number) + "@" + p.namespace + ".example"
}

// appendRoot appends the path that the grant names, without "/**". A delegation's lies below its parent's.
func (p *population) appendRoot(buffer []byte, n grantNumber, hasWildcard bool) []byte {
	collection := "/projects/"
	if parent := grantNumber(p.grants[n].parent.Load()); parent != 0 {
		buffer, collection = p.appendRoot(buffer, parent, false), "/shared/"
	} else {
		if p.teams.groupCount > 0 {
			buffer = append(buffer, history.GraphPrefix...)
		}
		buffer = append(append(buffer, p.namespace...), '/')
		buffer = append(buffer, services[p.hashValue(uint64(n), 1)%uint64(len(services))]...)
	}
	if hasWildcard {
		collection = "/*/"
	}
	return strconv.AppendUint(append(buffer, collection...), uint64(n), 10)
}

func isSubtree(n grantNumber) bool { return n%4 == 0 }

func getActions(n grantNumber) []string {
	if n.isParent() {
		return []string{"*"}
	}
	return actionSets[n/familySize%grantNumber(len(actionSets))]
}

// newQuery returns a check that the grant allows while it is valid.
func (p *population) newQuery(n grantNumber, variation uint32) client.Query {
	resource := p.appendRoot(make([]byte, 0, 128), n, false)
	if isSubtree(n) {
		resource = strconv.AppendUint(append(resource, "/objects/"...), uint64(variation%1000), 10)
	}
	action := "read"
	if actions := getActions(n); !n.isParent() {
		action = actions[int(variation>>16)%len(actions)]
	}
	return client.Query{Subject: p.getSubject(n), Action: action, Resource: string(resource), Context: p.conditions.selectContext(variation)}
}

// newGrantWrite returns the write that creates n. A delegation for which no parent is live becomes a root grant.
func (p *population) newGrantWrite(n grantNumber, lifetime time.Duration, now history.Time, random *rand.Rand) *pb.Write {
	var parent grantNumber
	if p.isJob(n) {
		parent = p.drawLiveGrant(random, familySize, now+history.Time(lifetime)+parentMargin)
	} else if n.isDelegation() {
		parent = p.drawLiveGrant(random, familySize, now+parentMargin)
	}
	return p.newWriteUnderParent(n, parent, lifetime, now)
}

// newWriteUnderParent returns the delegation that creates n, or the root grant if parent is zero.
func (p *population) newWriteUnderParent(n, parent grantNumber, lifetime time.Duration, now history.Time) *pb.Write {
	p.grants[n].parent.Store(uint32(parent))
	resource := string(p.appendRoot(nil, n, p.hasWildcard(n)))
	if isSubtree(n) {
		resource += "/**"
	}
	subject, group := p.getGrantee(n)
	if parent == 0 {
		actions, sets := p.getRootActions(n)
		request := &pb.GrantRequest{
			OperationId: client.NewOperationID(),
			Subject:     subject,
			Group:       group,
			Resource:    resource,
			Actions:     actions,
			ActionSets:  sets,
			Condition:   p.conditions.conditionName,
			Ttl:         durationpb.New(lifetime),
		}
		if n.isParent() {
			request.DelegationDepth = 1
		}
		return &pb.Write{Operation: &pb.Write_Grant{Grant: request}}
	}
	request := &pb.DelegateRequest{
		OperationId:   client.NewOperationID(),
		ParentGrantId: p.getID(parent),
		Subject:       subject,
		Group:         group,
		Resource:      resource,
		Actions:       getActions(n),
	}
	if end := int64(now + max(history.Time(lifetime), parentMargin)); end < p.grants[parent].expiresAt.Load() {
		request.ExpiresAt = timestamppb.New(time.Unix(0, end))
	}
	return &pb.Write{Operation: &pb.Write_Delegate{Delegate: request}}
}

// drawLiveGrant returns a uniformly drawn multiple of stride that is live at the given time, or zero.
func (p *population) drawLiveGrant(random *rand.Rand, stride grantNumber, at history.Time) grantNumber {
	for range maxProbeCount {
		n := grantNumber(random.Uint32N(uint32(p.getLastNumber()/stride)+1)) * stride
		if n != p.cascadeParent && p.isLive(n, at) && !p.isContended(n) {
			return n
		}
	}
	return 0
}

// setIssued publishes an acknowledged grant. One goroutine calls it, once.
func (p *population) setIssued(n grantNumber, issued *pb.Grant) {
	state := &p.grants[n]
	state.idLength = uint8(copy(state.id[:], issued.GetGrantId()))
	state.expiresAt.Store(issued.GetExpiresAt().AsTime().UnixNano())
}

func (p *population) isIssued(n grantNumber) bool { return p.grants[n].expiresAt.Load() != 0 }

// getID requires isIssued.
func (p *population) getID(n grantNumber) string {
	return string(p.grants[n].id[:p.grants[n].idLength])
}

func (p *population) isLive(n grantNumber, at history.Time) bool {
	return p.grants[n].expiresAt.Load() > int64(at) && !p.isRevoked(n)
}

func (p *population) isRevoked(n grantNumber) bool {
	state, membership := &p.grants[n], p.getMembership(n)
	return state.isRevoked.Load() || p.grants[state.parent.Load()].isRevoked.Load() ||
		p.getSubjectState(n).revokedThrough.Load() >= uint32(n) || membership != nil && membership.isRemoved.Load()
}

// isContended reports whether a write in flight changes the grant, its parent, its subject or its membership.
func (p *population) isContended(n grantNumber) bool {
	state, membership := &p.grants[n], p.getMembership(n)
	return state.writeCount.Load() > 0 || p.grants[state.parent.Load()].writeCount.Load() > 0 ||
		p.getSubjectState(n).writeCount.Load() > 0 || membership != nil && membership.writeCount.Load() > 0
}
