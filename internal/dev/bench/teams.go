package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/history"
)

const (
	// The number of a subject's direct groups is log-normal, except that one subject in wideSubjectPeriod has the maximum.
	medianDirectGroups, maxDirectGroups = 10, 1000
	directGroupsSigma                   = 0.7
	wideSubjectPeriod                   = 1000
	// The groups form trees in which each has subgroupCount subgroups, teamDepth deep.
	subgroupCount, teamDepth = 3, 8
	membershipLifetime       = 7 * 24 * time.Hour
	// membershipWriteShare adds 20 changes a second to 400 other writes.
	membershipWriteShare = 20.0 / 420
)

// teams has the groups and the direct memberships of a workload. Its zero value has none.
type teams struct {
	namespace string
	// The groups below rootCount have no parent.
	groupCount, rootCount int
	// memberships[firstMemberships[s]:firstMemberships[s+1]] are those of subject number s.
	memberships      []membershipState
	firstMemberships []int32
	// removed has memberships that wait to be added again.
	removed chan *membershipState
}

// membershipState is the generator's estimate of a membership. It steers the traffic and plays no part in verification.
type membershipState struct {
	subject, group int32
	writeCount     atomic.Int32
	isRemoved      atomic.Bool
}

func newTeams(workload *Workload, namespace string, subjectCount int) teams {
	t := teams{namespace: namespace, groupCount: workload.GroupCount}
	if t.groupCount == 0 {
		return t
	}
	treeSize := (int(math.Pow(subgroupCount, teamDepth)) - 1) / (subgroupCount - 1)
	t.rootCount, t.removed, t.firstMemberships = 1+(t.groupCount-1)/treeSize, make(chan *membershipState, 256), []int32{0, 0}
	random := rand.New(rand.NewPCG(workload.Seed, 0))
	for subject := 1; subject < subjectCount; subject++ {
		count := math.Round(medianDirectGroups * math.Exp(directGroupsSigma*random.NormFloat64()))
		if subject%wideSubjectPeriod == 0 {
			count = maxDirectGroups
		}
		isChosen := map[int32]bool{}
		for len(isChosen) < max(min(int(count), maxDirectGroups, t.groupCount/4), 1) {
			// The product leaves the highest numbers, which are leaves, with a few members, and gives the roots most.
			if group := int32(random.Float64() * random.Float64() * float64(t.groupCount)); !isChosen[group] {
				isChosen[group], t.memberships = true, append(t.memberships, membershipState{subject: int32(subject), group: group})
			}
		}
		t.firstMemberships = append(t.firstMemberships, int32(len(t.memberships)))
	}
	return t
}

func (t *teams) getGroupName(group int) string { return t.namespace + "-team-" + strconv.Itoa(group) }

func (t *teams) getActionSetName(actions []string) string {
	return t.namespace + "-role-" + strconv.Itoa(len(actions))
}

func (t *teams) getParentGroup(group int) int { return (group - t.rootCount) / subgroupCount }

func (t *teams) getMemberships(subject int) []membershipState {
	if t.groupCount == 0 {
		return nil
	}
	return t.memberships[t.firstMemberships[subject]:t.firstMemberships[subject+1]]
}

// The traits of a grant. Each is an argument of hashValue.
const (
	traitGroup = 16 + iota
	traitActionSet
	traitWildcard
	traitAncestor
)

// hasTrait selects count of every total grant numbers other than parents, in a workload with groups.
func (p *population) hasTrait(n grantNumber, trait, count, total uint64) bool {
	return p.teams.groupCount > 0 && !n.isParent() && p.hashValue(uint64(n), trait)%total < count
}

// hasWildcard is true for a tenth of all grants.
func (p *population) hasWildcard(n grantNumber) bool {
	return p.hasTrait(n, traitWildcard, familySize, 10*(familySize-1))
}

// getMembership returns nil or, for half of all grants, the first membership on the path from the checked subject.
func (p *population) getMembership(n grantNumber) *membershipState {
	if !p.hasTrait(n, traitGroup, familySize/2, familySize-1) || p.isJob(n) {
		return nil
	}
	memberships := p.teams.getMemberships(p.getSubjectNumber(n))
	return &memberships[p.hashValue(uint64(n), traitGroup)>>32%uint64(len(memberships))]
}

// getGrantee returns either the subject or the group of a grant. Each level of nesting is half as likely as the one below it.
func (p *population) getGrantee(n grantNumber) (subject, group string) {
	membership := p.getMembership(n)
	if membership == nil {
		return p.getSubject(n), ""
	}
	number := int(membership.group)
	for bits := p.hashValue(uint64(n), traitAncestor); bits&1 != 0 && number >= p.teams.rootCount; bits >>= 1 {
		number = p.teams.getParentGroup(number)
	}
	return "", p.teams.getGroupName(number)
}

// getRootActions returns either the actions or, for half of all grants, the action set of a root grant.
func (p *population) getRootActions(n grantNumber) (actions, sets []string) {
	if p.hasTrait(n, traitActionSet, familySize/2, familySize-3) {
		return nil, []string{p.teams.getActionSetName(getActions(n))}
	}
	return getActions(n), nil
}

func newAddMemberWrite(group, subject, memberGroup string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_AddMember{AddMember: &pb.AddMemberRequest{
		OperationId: client.NewOperationID(), Group: group, Subject: subject, MemberGroup: memberGroup, Ttl: durationpb.New(membershipLifetime),
	}}}
}

func (p *population) planMembershipChange(membership *membershipState, class writeClass) *plannedWrite {
	group, subject := p.teams.getGroupName(int(membership.group)), p.formatSubject(int(membership.subject))
	request := newAddMemberWrite(group, subject, "")
	if class == revokeClass {
		removal := &pb.RemoveMemberRequest{OperationId: client.NewOperationID(), Group: group, Subject: subject}
		request.Operation = &pb.Write_RemoveMember{RemoveMember: removal}
	}
	write := newPlannedWrite(request, class, 0, &membership.writeCount)
	write.membership = membership
	return write
}

// planMembershipWrite removes a member that a live grant depends on, or adds one again. It returns nil if it finds neither.
func (p *population) planMembershipWrite(now history.Time, random *rand.Rand) *plannedWrite {
	if random.IntN(2) == 0 {
		select {
		case membership := <-p.teams.removed:
			return p.planMembershipChange(membership, grantClass)
		default:
		}
	}
	for range maxProbeCount {
		n := p.drawLiveGrant(random, 1, now)
		if membership := p.getMembership(n); membership != nil {
			write := p.planMembershipChange(membership, revokeClass)
			write.number = n
			return write
		}
	}
	return nil
}

func (t *teams) setRemoved(membership *membershipState) {
	membership.isRemoved.Store(true)
	select {
	case t.removed <- membership:
	default:
	}
}

// loadTeams creates the groups, the action sets and the memberships.
func (d *Driver) loadTeams(ctx context.Context) error {
	p, t := d.population, &d.population.teams
	if t.groupCount == 0 {
		return nil
	}
	for _, phase := range []struct {
		count    int
		newWrite func(int) *pb.Write
	}{
		{len(actionSets), func(i int) *pb.Write {
			request := &pb.ActionSetRequest{OperationId: client.NewOperationID(), Name: t.getActionSetName(actionSets[i]), Actions: actionSets[i]}
			return &pb.Write{Operation: &pb.Write_PutActionSet{PutActionSet: request}}
		}},
		{t.groupCount, func(i int) *pb.Write {
			request := &pb.CreateGroupRequest{OperationId: client.NewOperationID(), Group: t.getGroupName(i)}
			return &pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: request}}
		}},
		{t.groupCount - t.rootCount, func(i int) *pb.Write {
			return newAddMemberWrite(t.getGroupName(t.getParentGroup(t.rootCount+i)), "", t.getGroupName(t.rootCount+i))
		}},
		{len(t.memberships), func(i int) *pb.Write {
			return newAddMemberWrite(t.getGroupName(int(t.memberships[i].group)), p.formatSubject(int(t.memberships[i].subject)), "")
		}},
	} {
		if err := d.loadWrites(ctx, phase.count, phase.newWrite); err != nil {
			return fmt.Errorf("load groups: %w", err)
		}
	}
	return nil
}

// loadWrites executes newWrite(0) to newWrite(count-1) in concurrent batches.
func (d *Driver) loadWrites(ctx context.Context, count int, newWrite func(int) *pb.Write) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(1, loadConcurrency/d.shardCount))
	for first := 0; first < count && groupContext.Err() == nil; first += loadBatchSize {
		group.Go(func() error {
			batch := make([]*plannedWrite, min(loadBatchSize, count-first))
			for i := range batch {
				batch[i] = &plannedWrite{request: newWrite(first + i), class: retryClass} // That class changes no estimate.
			}
			return d.executeUntilResolved(groupContext, d.sites[first/loadBatchSize%len(d.sites)], batch)
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}
