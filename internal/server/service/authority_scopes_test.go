package service

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// machineReplica is a leader that applies each write at once.
type machineReplica struct {
	Replica
	fixture *statetest.Fixture
}

func (r machineReplica) GetSummary() *tables.Summary { return r.fixture.Machine.GetSummary() }

func (machineReplica) GetStatus() *pb.GetStatusResponse {
	return &pb.GetStatusResponse{Node: "a1", Leader: "a1", Phase: recovery.PhaseServing}
}

func (r machineReplica) Write(_ context.Context, caller *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	return r.fixture.ApplyEntry(r.fixture.NewEntry(caller, writes...)).Results[0].Writes, nil
}

func TestFileThatCannotBeRecordedWholeLeavesNoEarlierRecord(t *testing.T) {
	authority, err := pki.NewAuthority("test")
	testutil.RequireNoError(t, err)
	prefix, replica := filepath.Join(t.TempDir(), "tls"), machineReplica{fixture: statetest.NewFixture(t)}
	testutil.RequireNoError(t, authority.Write(prefix+".crt", prefix+".key"))
	recordSubjects := func(subjects ...string) []*pb.AuthorityScope {
		content := pki.EncodeAuthorities(pki.TrustedAuthority{Certificate: authority.Certificate, Subjects: subjects})
		testutil.RequireNoError(t, os.WriteFile(prefix+".ca", content, 0o600))
		trust, err := authn.LoadTrustStore(prefix+".ca", prefix+".crt", prefix+".key")
		testutil.RequireNoError(t, err)
		s := &service{Options: Options{Replica: replica, Trust: trust, Logger: slog.New(slog.DiscardHandler)}}
		testutil.RequireEqual(t, "the failure", s.updateAuthorityScopes(t.Context()), nil)
		return replica.GetSummary().Access.GetAuthorityScopes("a1")
	}
	scopes := recordSubjects("user:ren\xe9", strings.Repeat("a", 4000), "user:a")
	testutil.RequireEqual(t, "the first pattern", scopes[0].SubjectPatterns[0], "user:a")
	testutil.RequireEqual(t, "the scopes of a large file", len(recordSubjects(slices.Repeat([]string{strings.Repeat("a", 500)}, 2000)...)), 0)
}

func (machineReplica) GetTimeBounds() model.TimeBounds { return model.TimeBounds{IsConfirmed: true} }

func (machineReplica) Read(context.Context, *wire.Caller, func(*queries.Reader, model.Interval) error) error {
	return apierror.New(apierror.NoQuorum, "no majority")
}

// Restored disks have old records, and the recovery that could replace them starts with the status.
func TestRecordedScopesRefuseNoStatusCall(t *testing.T) {
	f, caller := statetest.NewFixture(t), statetest.NewIssuedCaller("admin", "partner")
	for _, voter := range []string{"a1", "a2", "b1"} {
		f.Machine.GetSummary().Access.SetAuthorityScopes(voter, []*pb.AuthorityScope{{KeyFingerprint: caller.IssuerKeyFingerprints[0]}})
	}
	s := &service{Options: Options{Replica: machineReplica{fixture: f}, Admission: admission.NewController(1, 1<<20)}}
	testutil.RequireEqual(t, "other calls are refused", s.AuthenticateCaller(t.Context(), caller) != nil, true)
	testutil.RequireEqual(t, "the refusal of the status", s.authenticateWithoutQuorum(t.Context(), caller), nil)
}
