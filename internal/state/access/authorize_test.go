package access_test

import (
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

func TestVerbPermitsOnlyItsRolesScopesAndNodes(t *testing.T) {
	policy, scopes := access.NewPolicy(), []*pb.RoleScope{{Resource: "docs/**"}}
	var callers []*wire.Caller
	for role := access.RoleAdmin; role <= access.RoleProvisioner; role++ {
		if policy.AddRole(access.Principal{Name: role.String()}, role, nil); role.IsScoped() {
			policy.AddRole(access.Principal{Name: role.String()}, role, scopes)
		}
		callers = append(callers, &wire.Caller{Subject: role.String()})
	}
	policy.AddRole(access.Principal{Name: "security", IsGroup: true}, access.RoleAuditor, nil)
	policy.AddRole(access.Principal{Name: "tenant"}, access.RoleAuditor, scopes)
	callers = append(callers, &wire.Caller{Subject: "tenant"})
	policy.SetRecoveryCertificate("7", "recovery")
	callers = append(callers, &wire.Caller{Subject: "member", Groups: []string{"security"}}, &wire.Caller{Subject: "security"},
		&wire.Caller{Subject: "node", IsNode: true}, &wire.Caller{Subject: "recovery", CertificateSerial: "7"})

	for name, test := range map[string]struct {
		verb             *access.Verb
		resource         model.Pattern
		expectedSubjects string
	}{
		"only admins":          {access.AddRole, access.Cluster, "admin recovery"},
		"two roles":            {access.WatchChanges, access.Cluster, "admin auditor checker member recovery"},
		"nodes":                {access.ReportNodeKeys, access.Cluster, "admin node recovery"},
		"within the scope":     {access.ManageResource, model.NewPattern("docs/a/**"), "admin issuer recovery"},
		"wider than the scope": {access.ManageResource, model.NewPattern("*/a"), "admin recovery"},
		"role or scope":        {access.ReadGrant, model.NewPattern("docs/a"), "admin auditor issuer tenant member recovery"},
	} {
		var subjects []string
		for _, caller := range callers {
			if policy.Authorize(caller, test.verb, test.resource) == nil {
				subjects = append(subjects, caller.Subject)
			}
		}
		testutil.RequireEqual(t, name, strings.Join(subjects, " "), test.expectedSubjects)
	}
}

func TestRefusalNamesTheFirstRoleOfItsVerb(t *testing.T) {
	for verb, expected := range map[*access.Verb]string{
		access.WatchChanges: `"alice" needs the role "checker" to watch changes`,
		access.CreateGroup:  `"alice" needs the role "admin" to create a group`,
	} {
		testutil.RequireEqual(t, "message", access.NewPolicy().Authorize(&wire.Caller{Subject: "alice"}, verb, access.Cluster).Message, expected)
	}
}
