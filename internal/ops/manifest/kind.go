// Package manifest brings a cluster to a declared configuration. "grantd apply" and the Terraform provider share it.
//
// A configuration is a list of items, each of which is an API message. ReadState reads what the cluster has, NewPlan compares
// both without I/O, and Plan.Apply sends the writes. Every rule about valid values stays in the state machine.
// journal/decisions/configuration-files.md has the alternatives.
package manifest

import (
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
)

// Kind is a kind of item.
type Kind struct {
	// Name is in snake case. Its plural is the section of a file.
	Name string
	// KeyFields identify an item, except that several grants can share a key.
	KeyFields []string
	prototype proto.Message
}

// The kinds of items, with the message that declares each.
var (
	Group       = &Kind{"group", []string{"name"}, &pb.Group{}}
	ActionSet   = &Kind{"action_set", []string{"name"}, &pb.ActionSet{}}
	Condition   = &Kind{"condition", []string{"name"}, &pb.Condition{}}
	DenyRule    = &Kind{"deny_rule", []string{"name"}, &pb.PutDenyRuleRequest{}}
	Entitlement = &Kind{"entitlement", []string{"name"}, &pb.Entitlement{}}
	Role        = &Kind{"role", []string{"role", "subject", "group"}, &pb.RoleBinding{}}
	Membership  = &Kind{"membership", []string{"group", "subject", "member_group"}, &pb.AddMemberRequest{}}
	Grant       = &Kind{"grant", []string{"subject", "group", "resource"}, &pb.GrantRequest{}}

	// Kinds is in the order of a plan's changes.
	Kinds = []*Kind{Group, ActionSet, Condition, DenyRule, Entitlement, Role, Membership, Grant}
)

// undeclaredFields are set by the cluster or by a plan, in whichever message has them.
var undeclaredFields = []protoreflect.Name{
	"operation_id", "owner", "import_options", "create_only", "creator", "updater", "issuer", "author", "entitlement_id", "grant_id",
	"created_index", "changed_index", "deleted_index", "deleted", "deleted_groups", "has_wildcards", "revision", "narrowed_revision",
	"belongs_to_tenant",
}

// ListFields returns the fields of message that a configuration can set.
func ListFields(message protoreflect.MessageDescriptor) (fields []protoreflect.FieldDescriptor) {
	for index := range message.Fields().Len() {
		if field := message.Fields().Get(index); !slices.Contains(undeclaredFields, field.Name()) {
			fields = append(fields, field)
		}
	}
	return fields
}

// NewItem returns an item without fields.
func (k *Kind) NewItem() Item {
	return Item{Kind: k, Spec: k.prototype.ProtoReflect().New().Interface()}
}

// hasOwnerField is true if the records carry their owner. The other kinds need a SetOwner write.
func (k *Kind) hasOwnerField() bool { return k == Membership || k == Grant }

// Item is one declared object.
type Item struct {
	Kind *Kind
	Spec proto.Message
	// Line is 0 for an item that is in no file.
	Line int
}

// GetText returns the value of a string field, or "" if the item has no such field.
func (i Item) GetText(name string) string {
	message := i.Spec.ProtoReflect()
	if field := message.Descriptor().Fields().ByName(protoreflect.Name(name)); field != nil {
		return message.Get(field).String()
	}
	return ""
}

// GetKey returns a unique and readable name such as `group eng` or `role checker subject=svc:gateway`.
// The cluster stores it for owned items, so its form must not change.
func (i Item) GetKey() string {
	key := i.Kind.Name
	for _, name := range i.Kind.KeyFields {
		if value := i.GetText(name); name == "name" || name == "role" {
			key += " " + quoteIfNeeded(value)
		} else if value != "" {
			key += " " + name + "=" + quoteIfNeeded(value)
		}
	}
	return key
}

func quoteIfNeeded(text string) string {
	if text == "" || strings.ContainsAny(text, ` ",`) {
		return strconv.Quote(text)
	}
	return text
}

func newNamedKey(kind *Kind, name string) string { return kind.Name + " " + quoteIfNeeded(name) }
