package sim

import (
	"bytes"
	"encoding/hex"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// callAs makes a check or a read as caller, outside the history, and passes its error to done.
// A check also goes to the check process, and done gets that answer too if there is one.
func (s scenario) callAs(m *machine, caller *wire.Caller, isRead bool, done func(*apierror.Error)) {
	p := m.process
	batch := &protocol.CheckBatch{Caller: caller, Checks: []protocol.Check{{Query: productionQuery}}}
	read := &protocol.Read{Caller: caller, Query: func(reader *queries.Reader, _ model.Interval) error {
		_, err := reader.ListRoles(caller, &pb.ListRolesRequest{})
		return err
	}}
	wait, attempt := &batch.Wait, func() (bool, *apierror.Error) { isDone := p.node.TryChecks(batch); return isDone, batch.Checks[0].Err }
	if isRead {
		wait, attempt = &read.Wait, func() (bool, *apierror.Error) { isDone := p.node.TryRead(read); return isDone, apierror.From(read.Err) }
	}
	p.runCall(&call{wait: wait, attempt: func() bool {
		isDone, failure := attempt()
		if isDone {
			done(failure)
		}
		return isDone
	}})
	if !isRead {
		repeated := &protocol.CheckBatch{Caller: caller, Checks: []protocol.Check{{Query: productionQuery}}}
		if p.tryInCheckProcess(repeated) {
			done(repeated.Checks[0].Err)
		} else {
			p.renewRights(caller)
		}
	}
}

// requireAtomicChange runs write while caller calls every node. Once a call has
// had the outcome that the write causes, or the write is acknowledged, every later call must have it.
func (s scenario) requireAtomicChange(caller *wire.Caller, write *pb.Write, isRefusalExpected bool) {
	s.requireAtomicChangeOfCalls(caller, write, isRefusalExpected, 0.5)
}

// requireAtomicChangeOfCalls is requireAtomicChange for a caller of whose calls readShare are reads.
func (s scenario) requireAtomicChangeOfCalls(caller *wire.Caller, write *pb.Write, isRefusalExpected bool, readShare float64) {
	isVisible := false
	for offset := time.Duration(0); offset < 200*time.Millisecond; offset += 2 * time.Millisecond {
		s.scheduleEvent(offset, func() {
			for _, m := range s.machines {
				wasVisible, startedAt := isVisible, s.now
				s.callAs(m, caller, s.drawChance(readShare), func(failure *apierror.Error) {
					if (failure != nil) == isRefusalExpected {
						isVisible = true
					} else if wasVisible {
						s.recordFailure("%s applied an old access rule after the new one was visible: error %v", m.name, failure)
					}
				})
				s.callAs(m, newCaller(adminSubject), false, func(failure *apierror.Error) {
					if failure != nil || s.now != startedAt {
						s.recordFailure("another caller's check at %s waited %v and had the error %v", m.name, s.now-startedAt, failure)
					}
				})
			}
		})
	}
	s.requireWrite(s.getLeader(), write)
	isVisible = true
	s.runFor(500 * time.Millisecond)
}

func TestChangesOfAccessAreLinearizable(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	caller := newCaller("service:gateway")
	caller.CertificateSerial = "2"
	newRole := func() *pb.RoleRequest {
		return &pb.RoleRequest{OperationId: s.newOperationID(), Subject: caller.Subject, Role: "admin"}
	}
	newSuspension := func() *pb.SuspensionRequest {
		return &pb.SuspensionRequest{OperationId: s.newOperationID(), Subject: caller.Subject}
	}
	s.requireAtomicChange(caller, &pb.Write{Operation: &pb.Write_AddRole{AddRole: newRole()}}, false)
	s.requireAtomicChange(caller, &pb.Write{Operation: &pb.Write_RemoveRole{RemoveRole: newRole()}}, true)
	s.requireAtomicChange(caller, &pb.Write{Operation: &pb.Write_AddRole{AddRole: newRole()}}, false)
	s.requireAtomicChange(caller, &pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: newSuspension()}}, true)
	s.requireAtomicChange(caller, &pb.Write{Operation: &pb.Write_ReinstateSubject{ReinstateSubject: newSuspension()}}, false)
	revocation := &pb.RevokeCertificateRequest{OperationId: s.newOperationID(), SerialNumber: caller.CertificateSerial}
	s.requireAtomicChange(caller, &pb.Write{Operation: &pb.Write_RevokeCertificate{RevokeCertificate: revocation}}, true)
}

func TestChangesOfACheckersScopesAreLinearizable(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	caller := newCaller("service:tenant")
	newRole := func(scope string) *pb.RoleRequest {
		return &pb.RoleRequest{OperationId: s.newOperationID(), Subject: caller.Subject, Role: "checker", Scopes: []string{scope}}
	}
	s.requireWrite(s.getLeader(), &pb.Write{Operation: &pb.Write_AddRole{AddRole: newRole("other/**")}})
	s.requireAtomicChangeOfCalls(caller, &pb.Write{Operation: &pb.Write_AddRole{AddRole: newRole(productionQuery.Resource)}}, false, 0)
	s.requireAtomicChangeOfCalls(caller, &pb.Write{Operation: &pb.Write_RemoveRole{RemoveRole: newRole(productionQuery.Resource)}}, true, 0)
}

func TestRestoredNodeRefusesARetiredAuthority(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	restored, oldAdmin := s.getMachine("c1"), newCaller(adminSubject)
	oldAdmin.IssuerKeyFingerprints = [][]byte{bytes.Repeat([]byte{1}, 32)}
	restored.backUpDisk()
	s.runFor(time.Second)
	fingerprint := hex.EncodeToString(oldAdmin.IssuerKeyFingerprints[0])
	retirement := &pb.RetireAuthorityRequest{OperationId: s.newOperationID(), KeyFingerprint: fingerprint}
	s.requireWrite(s.getMachine("a1"), &pb.Write{Operation: &pb.Write_RetireAuthority{RetireAuthority: retirement}})
	restored.replaceDisk(restored.backups[len(restored.backups)-1])
	restored.bootMachine()

	// The writes start before the node has caught up, and continue after it.
	var lastFailure *apierror.Error
	for range 100 {
		s.runFor(50 * time.Millisecond)
		p, writes := restored.process, []*pb.Write{newGrantWrite(s.newOperationID(), productionQuery, time.Hour)}
		if p == nil {
			continue
		}
		p.postEvent(func() {
			p.node.Submit(oldAdmin, writes, func(results []*pb.WriteResult, failure *apierror.Error) {
				if lastFailure = failure; failure == nil {
					lastFailure = apierror.FromProto(results[0].Error)
				}
				if lastFailure == nil {
					t.Error("a certificate of the retired authority issued a grant")
				}
			})
		})
	}
	s.runFor(time.Second)
	if lastFailure == nil || lastFailure.Reason != apierror.Unauthenticated {
		t.Errorf("the last write ended with error %v, expected %s", lastFailure, apierror.Unauthenticated)
	}
}
