package cluster

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
)

// checkVoterChange refuses next as the entry of a node if it changes the set of voters other than by a promotion.
// present is empty for a new node.
func checkVoterChange(e *execution.Context, present, next *pb.Node) *apierror.Error {
	siteVoterCount := 0
	for _, node := range e.Summary.Nodes {
		if node.Voter && node.Site == next.Site {
			siteVoterCount++
		}
	}
	var cause string
	switch {
	case next.Voter == present.Voter:
		return nil
	case !e.HasRule(migration.PutNodePromotesSixthVoter):
		cause = "the set of voters is fixed"
	case present.Voter:
		cause = "a voter cannot become a check replica"
	case present.Name == "":
		cause = "add the node as a check replica, and then promote it"
	case model.NewFaultModel(e.Summary.Nodes).VoterCount != model.DefaultVoterCount:
		cause = "only a cluster of five voters can promote a node"
	case siteVoterCount >= model.MaxFaultyVoterCount:
		cause = "its site already has two voters, and no quorum would survive the loss of three"
	default:
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, "node.voter",
		"is %t, expected %t for node %q: %s", next.Voter, present.Voter, next.Name, cause)
}
