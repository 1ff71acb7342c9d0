package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// The phases that a replica reports in its status.
const (
	PhaseStarting   = "starting"
	PhaseRecovering = "recovering"
	PhaseRejoining  = "rejoining"
	PhaseColdStart  = "cold-start"
	PhaseServing    = "serving"
)

// Report tells an operator why a replica does not serve.
type Report struct {
	Phase          string
	WaitingFor     string
	OperatorAction string
	// RecoverySubject is set while a cold start waits for an operator.
	RecoverySubject string
	// DisksUnverified is true if that operator may confirm the disks.
	DisksUnverified bool
}

// NoAction is the OperatorAction of a wait that ends by itself.
const NoAction = "None: this completes automatically."

// WaitingForQuorum is the WaitingFor of a serving replica whose rounds get no quorum.
const WaitingForQuorum = "a majority of voters to confirm that this replica is current"

// WaitingForFirstBoot is the WaitingFor of a cold start whose confirmation would found an empty cluster.
// The admin commands recognize that case by this text, also in the status of an earlier release.
const WaitingForFirstBoot = "an operator: no disk has a history, so this is the first boot, or all machines were restored to before it"

// FreeSpaceAction is the OperatorAction of a replica whose disk has no space for an image.
const FreeSpaceAction = "Free space or grow the file system: the replica keeps its old data until the transfer is installed."

// DivergenceAction is the OperatorAction of a replica whose outcomes differ from those of a voter, while no quorum agrees with either.
const DivergenceAction = "Start any stopped voters. If that does not help, keep the nodes of one side, empty the disks of the others, " +
	"and repeat the recent revocations and deny rules."

// GetCandidatePurpose names the protocol that the candidate ID was drawn for.
func (m *Machine) GetCandidatePurpose() string {
	if m.candidate.isInColdStart() {
		return "cold-start"
	}
	return "rejoin"
}

// SpellCount returns a number of voters as a word.
func SpellCount(count int) string {
	if words := []string{"three", "four", "five", "six"}; count >= 3 && count-3 < len(words) {
		return words[count-3]
	}
	return strconv.Itoa(count)
}

// getMemberModel returns the thresholds of the applied membership, or of the node list if the disk has none.
func (l Local) getMemberModel() model.FaultModel {
	return cmp.Or(membership.NewQuorum(l.Membership).GetFaultModel(), model.NewFaultModel(l.Nodes))
}

// GetNonvoterReport describes a current replica whose Raft ID has yet to become a voter.
func (m *Machine) GetNonvoterReport(local Local) Report {
	faults := local.getMemberModel()
	quorumSize := SpellCount(faults.GetQuorumSize())
	report := Report{
		Phase: PhaseRejoining,
		WaitingFor: fmt.Sprintf("the leader to swap this node's new Raft ID for its old one, which needs %s of the other %s voters",
			quorumSize, SpellCount(faults.GetPeerCount())),
		OperatorAction: fmt.Sprintf("None while %s other voters are running; otherwise start or reconnect them.", quorumSize),
	}
	isPromoting := membership.FindMember(local.Membership, local.RaftID).GetRole() == wire.Member_PROMOTING
	if isPromoting || slices.Contains(membership.ListStandbyNodes(local.Membership), m.node) {
		report.WaitingFor = "the leader to restore this node's vote, which a reduction of the membership has removed"
	}
	return report
}

// GetReport describes a replica that is not current, or is current without a leader.
func (m *Machine) GetReport(local Local) Report {
	voters := membership.ListVoterNames(local.Nodes)
	voterCount, quorumSize := SpellCount(len(voters)), SpellCount(local.getMemberModel().GetQuorumSize())
	var silent, lost []string
	for _, voter := range voters {
		if m.getFreshStatus(voter) == nil {
			silent = append(silent, voter)
		}
	}
	statuses, stalled := m.getAllStatuses(voters), m.ListStalledVoters(local)
	for _, position := range listLostDisks(statuses) {
		lost = append(lost, voters[position])
	}
	switch {
	case m.candidate.fetchCount > 0 && local.Busy:
		return Report{Phase: PhaseRejoining, WaitingFor: "the transfer of the cluster's history from another replica", OperatorAction: NoAction}
	case m.findLeader(voters) != nil:
		return Report{
			Phase:          PhaseRejoining,
			WaitingFor:     "the leader to admit this node's new Raft ID, which needs " + quorumSize + " current voters",
			OperatorAction: NoAction,
		}
	case len(silent) > 0:
		names := strings.Join(silent, ", ")
		return Report{
			Phase: PhaseRecovering,
			WaitingFor: fmt.Sprintf("a leader, which needs %s current voters, or a cold start, which needs all %s; no answer from %s",
				quorumSize, voterCount, names),
			OperatorAction: fmt.Sprintf("Start or reconnect %s. For a machine that is gone, run `grantd node replace`; "+
				"for a lost disk, start its node with an empty data directory.", names),
		}
	case len(stalled) > 0 && (statuses == nil || m.getFreshStatus(stalled[0]).Offer == nil && !needsOperator(statuses) ||
		hasStalledWinner(statuses) && !canSpareStalledDisk(statuses)):
		return Report{
			Phase:          PhaseRecovering,
			WaitingFor:     "a leader, or a cold start, which needs all " + voterCount + " disks; syncs hang at " + strings.Join(stalled, ", "),
			OperatorAction: "Repair each such disk, or start its node with an empty data directory on another.",
		}
	case !needsColdStart(statuses):
		return Report{
			Phase:          PhaseRecovering,
			WaitingFor:     "the current voters to elect a leader",
			OperatorAction: "If this persists, check the network between the voters.",
		}
	case isBlockedByLoss(statuses):
		return Report{
			Phase: PhaseColdStart,
			WaitingFor: fmt.Sprintf(
				"an operator: the disks of %s are old or empty, so acknowledged writes may be missing",
				strings.Join(lost, ", "),
			),
			OperatorAction: "Attach a current disk of one of those nodes, or run `grantd recover accept-data-loss`, which suspends " +
				"all grants and credentials until `grantd recover accept-grants`.",
			RecoverySubject: m.GetRecoverySubject(),
		}
	case isBlockedByConflict(statuses):
		position := findConflict(statuses)
		return Report{
			Phase: PhaseColdStart,
			WaitingFor: fmt.Sprintf("an operator: the logs of %s and %s contradict each other, so acknowledged writes may be missing from either",
				voters[position], statuses[position].ConflictingNode),
			OperatorAction: "Run `grantd recover accept-data-loss`, which suspends all grants and credentials " +
				"until `grantd recover accept-grants`.",
			RecoverySubject: m.GetRecoverySubject(),
		}
	case awaitsConfirmation(statuses) && isFirstBoot(statuses):
		return Report{
			Phase:      PhaseColdStart,
			WaitingFor: WaitingForFirstBoot,
			OperatorAction: "If this cluster has never served, run `grantd recover confirm-disks`, which founds it empty. " +
				"Otherwise attach the current disks, or restore a backup.",
			RecoverySubject: m.GetRecoverySubject(),
			DisksUnverified: true,
		}
	case awaitsConfirmation(statuses) && hasStalledWinner(statuses):
		report := m.getUnverifiedReport(voters, statuses)
		report.WaitingFor = "an operator: syncs hang at " + strings.Join(stalled, ", ") + ", whose log has entries that no other disk has"
		report.OperatorAction = "Repair that disk. Or, if no machine or data directory was restored, run `grantd recover confirm-disks`."
		return report
	case awaitsConfirmation(statuses):
		return m.getUnverifiedReport(voters, statuses)
	default:
		return Report{
			Phase: PhaseColdStart, WaitingFor: "all " + voterCount + " voters to agree on the most up-to-date log", OperatorAction: NoAction,
		}
	}
}

func (m *Machine) getUnverifiedReport(voters []string, statuses []*wire.RecoveryStatus) Report {
	var descriptions []string
	for _, position := range listUnverifiedDisks(statuses) {
		descriptions = append(descriptions, fmt.Sprintf("%s (%s)", voters[position], describeDisk(statuses[position])))
	}
	awaited := "an operator"
	dependsOnTime := func(status *wire.RecoveryStatus) bool { return !status.Evidence.MayBeSnapshot }
	if _, hasTime := getMinRecentFloor(statuses); !hasTime && slices.ContainsFunc(statuses, dependsOnTime) {
		awaited = "the time of three witnesses, or an operator"
	}
	return Report{
		Phase:      PhaseColdStart,
		WaitingFor: fmt.Sprintf("%s: nothing shows that these disks are current: %s", awaited, strings.Join(descriptions, ", ")),
		OperatorAction: "If no machine or data directory was restored, and no replaced machine ran beside its replacement, run " +
			"`grantd recover confirm-disks`. Otherwise, or if you cannot tell, run `grantd recover accept-data-loss`.",
		RecoverySubject: m.GetRecoverySubject(),
		DisksUnverified: true,
	}
}

func describeDisk(status *wire.RecoveryStatus) string {
	switch {
	case status.Condition != wire.DiskCondition_DISK_INTACT:
		return "old or empty"
	case status.Evidence.AwaitsSwap:
		return "an unfinished replacement"
	default:
		return "last written with a clock at " + model.Time(status.Evidence.FloorUnixNanos).ToTime().UTC().Truncate(time.Second).String()
	}
}
