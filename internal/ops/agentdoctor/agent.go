// Package agentdoctor derives root causes from the status of an agent. It is pure.
package agentdoctor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/doctor"
)

const (
	// minLocalShare allows for checks that race a write.
	minLocalShare = 0.9
	// minSampledCheckCount is the fewest checks from which a local share is derived.
	minSampledCheckCount = 20
	// minAgentCredentialLifetime is short, because a token or an SVID is renewed only minutes before it expires.
	minAgentCredentialLifetime = time.Minute
)

// Input is what Diagnose works from.
type Input struct {
	Address string
	// Earlier and Status are two samples. They are unset if Err is set.
	Earlier, Status agent.Status
	Err             error
	Now             time.Time
}

// Diagnose returns the problems of one agent, which counts as the only node.
func Diagnose(input Input) doctor.Diagnosis {
	d, status := &doctor.Diagnosis{NodeCount: 1, Findings: []doctor.Finding{}}, input.Status
	switch {
	case input.Err != nil:
		d.AddFinding(doctor.Critical, "AGENT_UNREACHABLE", input.Address, input.Err.Error(),
			"Start the agent, or run this command as root, as the agent's user or as one of its --allow-user.")
	case status.Error != "":
		d.AddFinding(doctor.Critical, "AGENT_NOT_READY", input.Address, status.Error,
			"Check the agent's endpoints, CA file and credential. Then run `grantd doctor` for the cluster.")
	case !agent.CanCheckOthers(status.Roles):
		d.AddFinding(doctor.Critical, "AGENT_ROLE_MISSING", input.Address, fmt.Sprintf("%q may check no other subject.", status.Subject),
			fmt.Sprintf("Run `grantd role add %q checker`.", status.Subject))
	default:
		d.ReadyCount = 1
		if status.CredentialExpiresAt.Sub(input.Now) < minAgentCredentialLifetime {
			d.AddFinding(doctor.Warning, "AGENT_CREDENTIAL_EXPIRING", input.Address,
				"The agent's credential expires at "+status.CredentialExpiresAt.Format(time.RFC3339)+".",
				"Replace its files. The agent reloads them without a restart.")
		}
		// A fault of the feed that lasts through both samples is no reconnection.
		if status.LocalError != "" && input.Earlier.LocalError != "" {
			d.AddFinding(doctor.Warning, "AGENT_FORWARDING", input.Address, "The agent forwards all checks: "+status.LocalError,
				"Answers are correct but slower. Correct that cause, or remove --scope. See docs/local-answers.md.")
		} else {
			examineLocalShare(d, input)
		}
	}
	return *d
}

func examineLocalShare(d *doctor.Diagnosis, input Input) {
	localCount := input.Status.LocalCheckCount - input.Earlier.LocalCheckCount
	checkCount, countsByReason := localCount, map[string]uint64{}
	for reason, count := range input.Status.ForwardedCheckCounts {
		countsByReason[reason] = count - input.Earlier.ForwardedCheckCounts[reason]
		checkCount += countsByReason[reason]
	}
	if !input.Status.HasScope || checkCount < minSampledCheckCount || float64(localCount) >= minLocalShare*float64(checkCount) {
		return
	}
	reasons := slices.Sorted(maps.Keys(countsByReason))
	mainReason := slices.MaxFunc(reasons, func(a, b string) int { return cmp.Compare(countsByReason[a], countsByReason[b]) })
	d.AddFinding(doctor.Warning, "AGENT_FORWARDING", input.Address,
		fmt.Sprintf("The agent forwarded %d of the last %d checks, most for the reason %s.", checkCount-localCount, checkCount, mainReason),
		"Answers are correct but slower. Look up that reason in docs/local-answers.md.")
}
