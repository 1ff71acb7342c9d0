// Package doctor derives root causes from the statuses of all nodes. It is pure.
//
// One fault shows on many nodes: too many dead witnesses make every node refuse. The
// rules therefore run from causes to symptoms, and a node that only reports the
// lack of a quorum gets no finding of its own once an earlier rule has found a cause.
package doctor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// Observation is one node's answer. Exactly one of Status and Err is set.
type Observation struct {
	Node   string
	Status *pb.GetStatusResponse
	Err    *apierror.Error
}

// Input is what Diagnose works from.
type Input struct {
	Observations []Observation
	// Now is the wall clock of the operator's machine: the only time that is independent of the witnesses.
	Now time.Time
	// CredentialExpiresAt is the end of the operator's own certificate, if it has one.
	CredentialExpiresAt time.Time
}

// Severity ranks a Finding.
type Severity string

const (
	// Critical means that callers get no answers, or wrong ones.
	Critical Severity = "critical"
	// Warning means that the cluster serves with less margin.
	Warning Severity = "warning"
)

// Finding is one root cause. docs/operations.md lists the codes.
type Finding struct {
	Severity Severity `json:"severity"`
	Code     string   `json:"code"`
	Nodes    []string `json:"nodes"`
	Cause    string   `json:"cause"`
	NextStep string   `json:"next_step"`
}

// Diagnosis lists critical findings first.
type Diagnosis struct {
	NodeCount  int       `json:"node_count"`
	ReadyCount int       `json:"ready_count"`
	Findings   []Finding `json:"findings"`
	// ClusterFormat is the newest that any node has applied; 0 if none answered.
	ClusterFormat uint32 `json:"cluster_format"`
	// ToleratedFailureCount is how many more voters, whichever they are, can fail while the cluster serves. It is nil if it does not serve.
	ToleratedFailureCount *int `json:"tolerated_failure_count,omitempty"`
	// Membership is nil if no node reports one.
	Membership *Membership `json:"membership,omitempty"`
	Proofs     []Proof     `json:"proofs,omitempty"`
}

// diagnosisState is the state of one Diagnose.
type diagnosisState struct {
	Input
	Diagnosis
	// statuses holds the answers, in the order of their nodes' names.
	statuses []*pb.GetStatusResponse
	// faultSeverity is that of a fault that stops nodes: critical if none is left.
	faultSeverity Severity
}

// Diagnose returns the root causes that input shows.
func Diagnose(input Input) Diagnosis {
	s := newDiagnosisState(input)
	s.examineFailedCalls()
	return s.finishDiagnosis()
}

func newDiagnosisState(input Input) *diagnosisState {
	s := &diagnosisState{
		Input:         input,
		Diagnosis:     Diagnosis{NodeCount: len(input.Observations), Findings: []Finding{}},
		faultSeverity: Critical,
	}
	s.Observations = slices.SortedFunc(slices.Values(input.Observations), func(a, b Observation) int { return cmp.Compare(a.Node, b.Node) })
	for _, observation := range s.Observations {
		if observation.Status != nil {
			s.statuses = append(s.statuses, observation.Status)
		}
		if observation.Status.GetReady() {
			s.ReadyCount, s.faultSeverity = s.ReadyCount+1, Warning
		}
	}
	return s
}

// finishDiagnosis applies the rules for the nodes that gave their status.
func (s *diagnosisState) finishDiagnosis() Diagnosis {
	s.examineUnsupportedFormat()
	s.examineLinks()
	s.examineStagedNodes()
	s.examineDivergence()
	s.examineWitnesses()
	s.examineRecovery()
	s.examineRetainedStores()
	s.examineClusterTime()
	s.examineStalls()
	s.examineSuspension()
	s.examineResources()
	s.examineAuditArchives()
	s.examineSettings()
	s.examineServerKeys()
	s.examineFormat()
	s.examineZones()
	s.examineMembership()
	s.countToleratedFailures()
	s.Proofs = GroupProofs(s.statuses)
	slices.SortStableFunc(s.Findings, func(a, b Finding) int { return cmp.Compare(a.Severity, b.Severity) })
	return s.Diagnosis
}

// AddFinding adds node to the finding that says the same, or adds that finding. node may be empty.
func (d *Diagnosis) AddFinding(severity Severity, code, node, cause, nextStep string) {
	position := slices.IndexFunc(d.Findings, func(f Finding) bool { return f.Code == code && f.Cause == cause })
	if position < 0 {
		position = len(d.Findings)
		d.Findings = append(d.Findings, Finding{Severity: severity, Code: code, Nodes: []string{}, Cause: cause, NextStep: nextStep})
	}
	if node != "" {
		d.Findings[position].Nodes = append(d.Findings[position].Nodes, node)
	}
}

func (s *diagnosisState) hasFinding(node string) bool {
	return slices.ContainsFunc(s.Findings, func(f Finding) bool { return slices.Contains(f.Nodes, node) })
}

func (s *diagnosisState) hasCode(node string, codes ...string) bool {
	return slices.ContainsFunc(s.Findings, func(f Finding) bool { return slices.Contains(codes, f.Code) && slices.Contains(f.Nodes, node) })
}

// findStatus returns nil if node gave no status.
func (s *diagnosisState) findStatus(node string) *pb.GetStatusResponse {
	for _, status := range s.statuses {
		if status.GetNode() == node {
			return status
		}
	}
	return nil
}

// findPeer returns what status says about node, or nil.
func findPeer(status *pb.GetStatusResponse, node string) *pb.NodeStatus {
	for _, peer := range status.GetNodes() {
		if peer.GetNode().GetName() == node {
			return peer
		}
	}
	return nil
}

func formatRunbookReference(section string) string {
	return fmt.Sprintf(" See %q in docs/runbook.md.", section)
}
