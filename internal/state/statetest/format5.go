package statetest

import (
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

// WriteFunc runs a write of caller in protobuf text format, which must succeed.
type WriteFunc func(caller, format string, arguments ...any) *pb.WriteResult

// Format5Checks has the results of the checks of "read" on "db/orders" after WriteFormat5History, by subject.
var Format5Checks = map[string]pb.Reason{
	"device-user": pb.Reason_ALLOWED, "device-child": pb.Reason_CONDITION_FAILED, "office-user": pb.Reason_CONTEXT_MISSING,
	"former-member": pb.Reason_REVOKED, "new-member": pb.Reason_REVOKED, "user:leaver": pb.Reason_REVOKED, "atomic": pb.Reason_ALLOWED,
}

// WriteFormat5History uses the features of format 5 for the frozen fixtures, which fix its content. Never change it.
func WriteFormat5History(runWrite WriteFunc) {
	const (
		lifetime   = `ttl {seconds: 3600}`
		access     = `resource: "db/orders" actions: "read" ` + lifetime
		userFormat = `put_directory_entry {entry {kind: USER entry_id: %q name: %[1]q target: %[1]q active: %t revision: %d}}`
	)
	// Conditions and deny rules.
	runWrite("admin", `create_group {group: "managed"}`)
	runWrite("admin", `add_member {group: "managed" subject: "device-user" owner: "file" %s}`, lifetime)
	runWrite("admin", `put_condition {name: "device" required_groups: "managed"}`)
	runWrite("admin", `put_condition {name: "office" expression: "context.network == 'office'"}`)
	runWrite("admin", `put_condition {name: "deleted" expression: "true"}`)
	runWrite("admin", `delete_condition {name: "deleted"}`)
	parent := runWrite("admin", `grant {subject: "device-user" condition: "device" owner: "file" delegation_depth: 1 %s}`, access).Grant
	runWrite("device-user", `delegate {parent_grant_id: %q subject: "device-child" resource: "db/orders" actions: "read"}`, parent.GrantId)
	runWrite("admin", `grant {subject: "office-user" condition: "office" %s}`, access)
	runWrite("admin", `grant {group: "*" resource: "frozen/**" actions: "read" %s}`, lifetime)
	runWrite("admin", `put_action_set {name: "readers" actions: "read"}`)
	runWrite("admin", `put_deny_rule {name: "freeze" resource: "frozen/*" action_sets: "readers" except_groups: "managed" %s}`, lifetime)
	runWrite("admin", `put_deny_rule {name: "ended" %s}`, access)
	runWrite("admin", `delete_deny_rule {name: "ended"}`)

	// A tenant, an owner and an atomic write.
	runWrite("admin", `add_role {subject: "tenant" role: "issuer" scopes: "acme/**" name_prefix: "acme." max_%s}`, lifetime)
	runWrite("admin", `add_role {subject: "tenant" role: "checker" scopes: "acme/**"}`)
	runWrite("tenant", `create_group {group: "acme.team"}`)
	runWrite("tenant", `put_action_set {name: "acme.viewer" actions: "read"}`)
	runWrite("admin", `set_owner {items: "group managed" owner: "file"}`)
	runWrite("admin", `update_group {group: "managed" description: "Managed devices"}`)
	runWrite("admin", `atomic_write {preconditions {grant_id: %q} writes {grant {subject: "atomic" %s}}}`, parent.GrantId, access)

	// A group whose name is reused.
	runWrite("admin", `create_group {group: "recreated"}`)
	runWrite("admin", `add_member {group: "recreated" subject: "former-member" %s}`, lifetime)
	runWrite("admin", `grant {group: "recreated" %s}`, access)
	runWrite("admin", `remove_member {group: "recreated" subject: "former-member"}`)
	runWrite("admin", `delete_group {group: "recreated"}`)
	runWrite("admin", `create_group {group: "recreated" reuse_name: true}`)
	runWrite("admin", `add_member {group: "recreated" subject: "new-member" %s}`, lifetime)

	// A suspended person with two subjects, and a user whose role is dormant.
	runWrite("admin", `grant {subject: "user:leaver" %s}`, access)
	runWrite("admin", `link_subject {subject: "leaver@polaris.example" other_subject: "user:leaver"}`)
	runWrite("admin", `suspend_subject {subject: "leaver@polaris.example"}`)
	runWrite("admin", userFormat, "returning", true, 0)
	runWrite("admin", `add_role {subject: "returning" role: "auditor"}`)
	runWrite("admin", userFormat, "returning", false, 1)
	runWrite("admin", userFormat, "returning", true, 2)

	// The trust record.
	runWrite("admin", `put_node {node {name: "c2" site: "c" peer_address: "c2:7402" grpc_address: "c2:7400" peer_keys: %q witness_keys: %q}
		server_keys {added_key: %q}}`, strings.Repeat("P", 32), strings.Repeat("W", 32), strings.Repeat("S", 32))
	runWrite("admin", `report_node_keys {node: "a1" server_key: %q authority_keys: %q}`, strings.Repeat("s", 32), strings.Repeat("a", 32))
}
