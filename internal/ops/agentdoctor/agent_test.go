package agentdoctor

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/testutil"
)

func TestDiagnose(t *testing.T) {
	for expectedCode, edit := range map[string]func(*Input){
		"":                          func(*Input) {},
		"AGENT_UNREACHABLE":         func(input *Input) { input.Err = errors.New("connection refused") },
		"AGENT_NOT_READY":           func(input *Input) { input.Status.Error = "NO_QUORUM" },
		"AGENT_ROLE_MISSING":        func(input *Input) { input.Status.Roles = []string{"auditor"} },
		"AGENT_CREDENTIAL_EXPIRING": func(input *Input) { input.Now = input.Now.Add(time.Hour) },
		"AGENT_FORWARDING":          func(input *Input) { input.Earlier = agent.Status{} },
	} {
		now, forwardedCounts := time.Now(), map[string]uint64{"no_sublease": 1000}
		input := Input{Now: now, Earlier: agent.Status{ForwardedCheckCounts: forwardedCounts}, Status: agent.Status{
			Roles: []string{"checker"}, CredentialExpiresAt: now.Add(time.Hour),
			HasScope: true, LocalCheckCount: 100, ForwardedCheckCounts: forwardedCounts,
		}}
		edit(&input)
		code := ""
		for _, finding := range Diagnose(input).Findings {
			code += finding.Code
		}
		if code != expectedCode {
			t.Errorf("got the findings %q, expected %q", code, expectedCode)
		}
	}
}

func TestIdleAgentWhoseScopeIsRefusedHasAFinding(t *testing.T) {
	now := time.Now()
	ready := agent.Status{Roles: []string{"checker"}, CredentialExpiresAt: now.Add(time.Hour), HasScope: true}
	refused := ready
	refused.LocalError = "FAILED_PRECONDITION: the node refuses the scope"
	findings := Diagnose(Input{Now: now, Earlier: refused, Status: refused}).Findings
	testutil.RequireEqual(t, "the findings name the cause", strings.Contains(fmt.Sprint(findings), refused.LocalError), true)
	testutil.RequireEqual(t, "the findings after a start", len(Diagnose(Input{Now: now, Earlier: refused, Status: ready}).Findings), 0)
}
