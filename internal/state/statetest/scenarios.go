package statetest

import (
	"crypto/sha256"
	"math"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// LoseData applies a cold start that, like a real one, has no clock.
func (f *Fixture) LoseData() {
	f.ApplyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{DataLoss: true}})
}

var RecoveryCaller = &wire.Caller{Subject: "recovery", CertificateSerial: "ec", NotAfterUnixNanos: math.MaxInt64}

// RestoreState restores the state, reopens it, and applies the cold start that follows.
func (f *Fixture) RestoreState(lastCorrectTime model.Time) (endedGrantCount int) {
	f.Helper()
	restore := state.Restore{Nodes: []*pb.Node{NewNode("a1", true, 7)}, Admin: RecoveryCaller, LastCorrectTime: lastCorrectTime}
	restore.PresentTime = f.Now
	endedGrantCount, err := f.Machine.Restore(restore, [32]byte{0xff})
	testutil.RequireNoError(f, err)
	f.ReopenMachine(state.Options{})
	testutil.RequireEqual(f, "IsRestoredBy", f.Machine.GetSummary().IsRestoredBy(RecoveryCaller), true)
	f.ApplyEntry(NewDataLossEntry())
	f.AdvanceTime(0)
	// New operation IDs are admitted again after this.
	f.AdvanceTime(idempotency.MaxSkew + time.Second)
	return endedGrantCount
}

func (f *Fixture) AcceptGrantsAsRecovery() {
	f.Helper()
	result := f.ApplyEntry(f.NewEntry(RecoveryCaller, f.NewAcceptGrants())).Results[0].Writes[0]
	RequireReason(f, apierror.FromProto(result.Error), Succeeded)
}

const LastingTTL = 365 * 24 * time.Hour

// StartPurge advances the time until the next entry starts to purge the revocations so far.
func (f *Fixture) StartPurge() {
	f.AdvanceTime(tables.PurgeDelay)
	f.AdvanceTime(tables.PurgePause)
}

func (f *Fixture) IsPurging() bool { return f.Machine.GetSummary().IsPurgeDue() }

func (f *Fixture) FinishPurge() {
	for f.StartPurge(); f.IsPurging(); {
		f.AdvanceTime(time.Millisecond)
	}
}

func getTestFingerprint(authority string) []byte {
	fingerprint := sha256.Sum256([]byte(authority))
	return fingerprint[:]
}

func NewIssuedCaller(subject string, issuers ...string) *wire.Caller {
	caller := NewCaller(subject)
	for _, issuer := range issuers {
		caller.IssuerKeyFingerprints = append(caller.IssuerKeyFingerprints, getTestFingerprint(issuer))
	}
	return caller
}

func NewIssuerFixture(t testing.TB) *Fixture {
	f := NewFixture(t)
	f.RunWrite("admin", `add_role {subject: "issuer" role: "issuer" scopes: ["docs/a/**", "pods/*/logs"] max_ttl {seconds: 3600}}`)
	f.ReopenMachine(state.Options{})
	return f
}

func NewDataLossEntry() *wire.LogEntry {
	return &wire.LogEntry{
		ColdStart: &wire.ColdStart{Members: NewFirstEntry().ColdStart.Members, DataLoss: true, RecoveryCaller: RecoveryCaller},
	}
}

// NewGroupFixture has alice in sre for an hour, and sre in engineers, which may read "docs/**" for a day. lead administers sre.
func NewGroupFixture(t testing.TB) (f *Fixture, granted *pb.Grant, alice *pb.Membership) {
	f = NewFixture(t)
	f.RunWrite("admin", `create_group {group: "sre" admins {subjects: "lead"}}`)
	f.RunWrite("admin", `create_group {group: "engineers"}`)
	f.RunWrite("admin", `add_member {group: "engineers" member_group: "sre" ttl {seconds: 86400}}`)
	alice = f.RunWrite("lead", `add_member {group: "sre" subject: "alice" ttl {seconds: 3600}}`).Membership
	granted = f.RunWrite(
		"admin",
		`grant {group: "engineers" resource: "docs/**" actions: "read" ttl {seconds: 86400} delegation_depth: 2}`,
	).Grant
	return f, granted, alice
}

const (
	PutGroupFormat  = `put_directory_entry {entry {kind: GROUP entry_id: "g%d" name: "g%[1]d" target: "g%[1]d"}}`
	MemberIDsFormat = `{group_id: "g%d" member_kind: USER member_id: %q}`
	Deactivation    = `deprovision {kind: USER entry_id: "u" keep_entry: true}`
)

// ProvisionUser makes "scim" a provisioner, which assigns the user "u" with the subject "dana" to groupCount groups.
func (f *Fixture) ProvisionUser(groupCount int) *Fixture {
	f.RunWrite("admin", `add_role {subject: "scim" role: "provisioner"}`)
	f.RunWrite("scim", PutUserFormat, "u", "dana", 0)
	for index := range groupCount {
		f.RunWrite("scim", PutGroupFormat, index)
		f.RunWrite("scim", "add_directory_member "+MemberIDsFormat, index, "u")
	}
	return f
}

const PutUserFormat = `put_directory_entry {entry {kind: USER entry_id: %q name: %q target: %[2]q active: true revision: %d}}`
