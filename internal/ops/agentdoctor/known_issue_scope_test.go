package agentdoctor

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/testutil"
)

// The diagnosis of an idle agent has no finding while the nodes refuse the agent's scope.
func TestKnownIssueRefusedScopeIsNoFinding(t *testing.T) {
	now := time.Now()
	status := agent.Status{
		Roles: []string{"checker"}, CredentialExpiresAt: now.Add(time.Hour),
		HasScope: true, LocalError: "FAILED_PRECONDITION: the node refuses the scope",
	}
	diagnosis := Diagnose(Input{Now: now, Earlier: status, Status: status})
	testutil.ExpectFailure(t, "has no finding", func() error {
		if len(diagnosis.Findings) == 0 {
			return errors.New("the diagnosis has no finding for a status with a LocalError")
		}
		return nil
	})
}
