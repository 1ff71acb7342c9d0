package provider

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-go/tftypes"

	"polaris.example/grantd/internal/ops/manifest"
)

const memoryKey = "grantd"

// resourceMemory is what a resource keeps in Terraform's private state.
type resourceMemory struct {
	// GrantLabel is the owner of every grant that the resource issues. It finds one whose ID an interruption or a restore has lost.
	GrantLabel string `json:"grant_label"`
	// MembershipIDs has the only records that a membership stands for after its end. A restore can bring back any of them.
	MembershipIDs []string `json:"membership_ids,omitempty"`
	// IsImported is true until the first Read. An import is a decision for the present user of each subject.
	IsImported     bool              `json:"is_imported,omitempty"`
	AcceptedReuses map[string]uint64 `json:"accepted_reuses,omitempty"`
	// DeclaredSubjects has the subjects of the last applied declaration. The state loses a withheld one when its attribute drifts.
	DeclaredSubjects []string `json:"declared_subjects,omitempty"`
}

// privateState is the part of a type that the framework does not export.
type privateState interface {
	GetKey(ctx context.Context, key string) ([]byte, diag.Diagnostics)
	SetKey(ctx context.Context, key string, value []byte) diag.Diagnostics
}

// loadMemory derives the label of an imported grant, or one of version 0.5.0, from its ID.
func loadMemory(ctx context.Context, private privateState, state tftypes.Value) (memory resourceMemory) {
	content, _ := private.GetKey(ctx, memoryKey)
	_ = json.Unmarshal(content, &memory) // An absent key leaves the zero value.
	if memory.GrantLabel == "" && !state.IsNull() {
		memory.GrantLabel = manifest.TerraformLabelPrefix + getID(state)
	}
	return memory
}

func (m *resourceMemory) saveMemory(ctx context.Context, private privateState) diag.Diagnostics {
	content, _ := json.Marshal(m) // Strings and numbers cannot fail.
	return private.SetKey(ctx, memoryKey, content)
}

// recordResult returns the ID of the resource. That of a grant is previousID unless result has one.
func (m *resourceMemory) recordResult(item manifest.Item, result manifest.Result, previousID string) string {
	switch item.Kind {
	case manifest.Grant:
		return cmp.Or(result.RecordID, previousID)
	case manifest.Membership:
		if result.RecordID != "" && !slices.Contains(m.MembershipIDs, result.RecordID) {
			m.MembershipIDs = append(m.MembershipIDs, result.RecordID)
		}
	}
	return formatID(item)
}

// ownsRecord reports whether record, which has the key of prior, belongs to the resource with id.
func (m *resourceMemory) ownsRecord(state *manifest.State, prior manifest.Item, id string, record manifest.Record) bool {
	if prior.Kind == manifest.Grant {
		return record.ID == id || manifest.TerraformLabelPrefix+record.ID == m.GrantLabel ||
			record.GetOwner() == m.GrantLabel && m.GrantLabel != ""
	}
	// After the end of a membership or a deny rule, another resource or an operator can use its key.
	return !state.HasEnded(prior) || slices.Contains(m.MembershipIDs, record.ID)
}
