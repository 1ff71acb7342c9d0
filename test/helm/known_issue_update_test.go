//go:build integration

package helm

import (
	"errors"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestKnownIssueOnlyAnUpgradeWaitsForASpareVoter(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	arguments := []string{"init", "--directory", directory, "--host-clock", "may-freeze"}
	for _, node := range []string{"east-0,a", "east-1,a", "east-2,b", "east-3,b", "east-4,c"} {
		name, _, _ := strings.Cut(node, ",")
		arguments = append(arguments, "--node", node+","+name+".grantd.example,zone")
	}
	harness.RequireCommand(t, arguments...)
	p := &controlPlane{t: t, APIServer: harness.StartAPIServer(t, "")}
	values := exportValues(t, directory, "--release", "east")
	flags := []string{chart, requiredValues, values, "--set=confirmerCount=0,availabilityZoneField=zone"}
	manifests := p.requireCommand("helm template east", flags...)
	p.requireCommand("helm install east --no-hooks", flags...)
	p.requireCommand("kubectl patch statefulset east --subresource=status --type=merge --patch", `{"status":{"replicas":5,"readyReplicas":3}}`)
	p.requireCommand("helm upgrade east --no-hooks", flags...)
	hooks := p.requireCommand("helm get hooks east")
	testutil.RequireEqual(t, "an upgrade has the hook", strings.Contains(hooks, "wait-for-spare-voter"), true)

	for command, hasHook := range map[string]bool{
		"rollback": strings.Contains(hooks, "pre-rollback"), "template": strings.Contains(manifests, "wait-for-spare-voter"),
	} {
		t.Run(command, func(t *testing.T) {
			testutil.ExpectFailure(t, "does not wait for a spare voter", func() error {
				if !hasHook {
					return errors.New("helm " + command + " does not wait for a spare voter")
				}
				return nil
			})
		})
	}
}
