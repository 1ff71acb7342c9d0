package statetest

import (
	"os"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
)

// sampleFields has the fields of valid requests for each kind of write, in protobuf text format with variables.
// A test fails for a kind that is missing. The kind atomic_write is built from the others.
var sampleFields = map[string][]string{
	"grant": {
		`subject: "$subject" resource: "docs/**" actions: "read" delegation_depth: 3 $ttl`,
		`group: "$group" resource: "docs/**" action_sets: "$set" delegation_depth: 3 $ttl`,
		`subject: "$subject" resource: "docs/a" actions: "read" condition: "$condition" delegation_depth: 1 $ttl`,
		`subject: "$subject" resource: "docs/a" actions: "read" expires_at {seconds: $importEnd} import_options {}`,
	},
	"delegate":           {`parent_grant_id: "$grant" subject: "$subject" resource: "docs/a" actions: "read"`},
	"revoke":             {`grant_id: "$grant"`},
	"revoke_subject":     {`subject: "$subject"`},
	"renew":              {`grant_id: "$grant" ttl {seconds: 86400}`, `membership_id: "$membership" ttl {seconds: 86400}`},
	"record_import":      {`last_expires_at {seconds: $importEnd}`},
	"add_role":           {`subject: "$subject" role: "auditor" scopes: "docs/**"`},
	"remove_role":        {`subject: "$subject" role: "auditor"`},
	"revoke_certificate": {`serial_number: "ff"`},
	"revoke_token":       {`token_id: "$token"`, `token_id: "$token" subject: "$subject" issued_at {seconds: $now}`},
	"retire_authority":   {`key_fingerprint: "` + strings.Repeat("ab", 32) + `"`},
	"set_quota":          {`subject: "$subject" limit {grant_count: 5}`, `subject: "$subject" clear_limit: true`},
	"set_owner":          {`items: "group $group" owner: "file"`},

	"accept_grants": {`revocations_repeated: true`},
	"accept_time": {`time {seconds: $now} witness_interval {earliest {seconds: $now} latest {seconds: $now}}
		reference_interval {earliest {seconds: $now} latest {seconds: $now}}`},
	"set_audit_retention":     {`retention {max_age {seconds: 86400}}`},
	"record_authority_scopes": {`node: "a1"`},
	"report_node_keys": {`node: "a1" expected_generation: $generation server_key: "` + strings.Repeat("s", 32) + `"`,
		`node: "a1" expected_generation: $generation server_key: "` + strings.Repeat("s", 32) + `" authority_keys: "` + strings.Repeat("a", 32) +
			`" authority_expiries {seconds: $now}`},
	"put_node": {`node {name: "c2" site: "c" peer_address: "c2:7402" grpc_address: "c2:7400" peer_keys: "` + strings.Repeat("P", 32) +
		`" witness_keys: "` + strings.Repeat("W", 32) + `"}`},
	"remove_node": {`name: "c2"`},

	"suspend_subject":   {`subject: "$subject"`},
	"reinstate_subject": {`subject: "$subject"`},
	"link_subject":      {`subject: "$subject" other_subject: "$otherSubject"`},
	"unlink_subject":    {`subject: "$subject"`},
	"confirm_person":    {`subject: "$subject" identity: RETURNING`, `subject: "$subject" identity: NEW_HIRE`},

	"create_entitlement": {`entitlement {name: "$entitlement" resource: "docs/a" actions: "read" $principals required_approvals: 1}`},
	"update_entitlement": {`entitlement {entitlement_id: "$entitlementID" name: "$entitlement" resource: "docs/a" actions: ["list", "read"]
		$principals required_approvals: 1}`},
	"revoke_entitlement":  {`entitlement: "$entitlement"`},
	"request_access":      {`entitlement: "$entitlement" actions: "read" justification: "outage"`},
	"approve_request":     {`request_id: "$request"`},
	"deny_request":        {`request_id: "$request"`},
	"cancel_request":      {`request_id: "$request"`},
	"record_notification": {`request_id: "$request"`},

	"create_group":       {`group: "$group" admins {subjects: "$subject"}`, `group: "$group" reuse_name: true`},
	"update_group":       {`group: "$group" description: "changed"`},
	"delete_group":       {`group: "$group"`},
	"add_group_admin":    {`group: "$group" subject: "$subject"`},
	"remove_group_admin": {`group: "$group" subject: "$subject"`},
	"add_member":         {`group: "$group" subject: "$subject" $ttl`, `group: "$group" member_group: "$otherGroup" $ttl`},
	"remove_member":      {`group: "$group" subject: "$subject"`, `group: "$group" member_group: "$otherGroup"`},

	"put_action_set":      {`name: "$set" actions: ["list", "read"]`, `name: "$set" actions: "list"`},
	"remove_actions":      {`name: "$set" actions: "read"`},
	"delete_action_set":   {`name: "$set"`},
	"migrate_delegations": {`delegations {grant_id: "$grant" action_sets: "$set"}`},
	"put_deny_rule": {
		`name: "$rule" resource: "docs/**" action_sets: "$set" except_groups: "$group" $ttl`,
		`name: "$rule" resource: "docs/a" actions: "read" create_only: true expires_at {seconds: $importEnd}`,
	},
	"delete_deny_rule": {`name: "$rule"`},
	"put_condition":    {`name: "$condition" expression: "true"`, `name: "$condition" required_groups: "$group"`},
	"delete_condition": {`name: "$condition"`},

	"put_directory_entry": {
		`entry {kind: USER entry_id: "$user" name: "$subject" target: "$subject" revision: $userRevision active: true}`,
		`entry {kind: USER entry_id: "$user" name: "$subject" target: "$subject" revision: $userRevision}`,
		`entry {kind: GROUP entry_id: "$group" name: "$group" target: "$group" revision: $groupRevision}`,
	},
	"delete_directory_entry": {`kind: USER entry_id: "$user"`, `kind: GROUP entry_id: "$group"`},
	"deprovision": {
		`kind: USER entry_id: "$user" keep_entry: true`, `kind: USER entry_id: "$user"`, `kind: GROUP entry_id: "$group"`,
	},
	"add_directory_member":    {`group_id: "$group" member_kind: USER member_id: "$user"`},
	"remove_directory_member": {`group_id: "$group" member_kind: USER member_id: "$user"`},
}

// ListSamples returns valid writes of kind with new operation IDs. getValue resolves the variables of sampleFields.
func (f *Fixture) ListSamples(kind *writekind.Kind, getValue func(variable string) string) (samples []*pb.Write) {
	f.Helper()
	if kind.Name == "atomic_write" {
		for _, other := range writekind.ListKinds() {
			if other == kind {
				continue
			}
			for _, step := range f.ListSamples(other, getValue) {
				if atomic := NewAtomicSample(step); atomic != nil {
					samples = append(samples, atomic)
				}
			}
		}
		return samples
	}
	if len(sampleFields[kind.Name]) == 0 {
		f.Fatalf("sampleFields has no element for the kind %q", kind.Name)
	}
	for _, fields := range sampleFields[kind.Name] {
		samples = append(samples, f.ParseWrite("%s {%s}", kind.Name, os.Expand(fields, getValue)))
	}
	return samples
}

// NewAtomicSample returns the atomic write of steps, or nil if an atomic write cannot have one of them.
func NewAtomicSample(steps ...*pb.Write) *pb.Write {
	atomic, failure := writekind.NewAtomicWrite(&pb.BatchWriteRequest{Atomic: true, Writes: steps})
	if failure != nil || state.ValidateWrite(atomic) != nil {
		return nil
	}
	return atomic
}
