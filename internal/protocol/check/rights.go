package check

import (
	"math"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// CallerRights is what the access policy says of one caller, for as long as the View has the same access generation.
type CallerRights struct {
	// Generation is 0 unless the caller is accepted, and no unreleased change affects it.
	Generation         uint64
	CanCheckAnySubject bool
	// Scopes is where the caller may check other subjects. It is nil unless the caller is a checker with scopes.
	Scopes *access.Permission
}

func newCallerRights(generation uint64, policy *access.Policy, caller *wire.Caller) CallerRights {
	rights := CallerRights{Generation: generation, CanCheckAnySubject: policy.IsAuthorized(caller, access.CheckAnySubject, access.Cluster)}
	if !rights.CanCheckAnySubject {
		if permission := policy.ResolvePermission(caller, access.CheckAnySubject); !permission.IsEmpty() {
			rights.Scopes = new(permission)
		}
	}
	return rights
}

// GetCallerRights returns the rights with which a SharedView may answer caller.
func (v *View) GetCallerRights(caller *wire.Caller) CallerRights {
	if v.AccessHistory == nil {
		return CallerRights{}
	}
	// The versions up to the newest must agree, because the read index advances within a generation.
	policy, _ := v.AccessHistory.findAccess(caller, math.MaxUint64)
	if policy == nil || !isAuthenticated(policy, caller) {
		return CallerRights{}
	}
	return newCallerRights(v.accessGeneration, policy, caller)
}

// authorizeCaller returns the rights of the caller of batch under proof, or its refusal. If it returns neither, it has set batch.Wait.
func (v *View) authorizeCaller(batch *Batch, proof *freshness.Proof, cached CallerRights) (CallerRights, *apierror.Error) {
	if v.AccessHistory == nil {
		if cached.Generation != v.accessGeneration || !isWithinValidity(batch.Caller, proof.Interval) {
			batch.Wait.RequireReplica()
			return CallerRights{}, nil
		}
		return cached, nil
	}
	policy, waitIndex := v.AccessHistory.findAccess(batch.Caller, proof.Horizon.Index)
	if policy == nil {
		batch.Wait.index = waitIndex
		return CallerRights{}, nil
	}
	if failure := policy.Authenticate(batch.Caller, proof.Interval); failure != nil {
		return CallerRights{}, failure
	}
	return newCallerRights(v.accessGeneration, policy, batch.Caller), nil
}

// isWithinValidity is the part of authentication that CallerRights cannot cache.
func isWithinValidity(caller *wire.Caller, interval model.Interval) bool {
	notBefore, notAfter := model.Time(caller.GetNotBeforeUnixNanos()), model.Time(caller.GetNotAfterUnixNanos())
	return model.EvaluateValidity(notBefore, notAfter, interval) == pb.Reason_ALLOWED
}

// getAccessGeneration returns the generation of the View with history that follows previous, which may be nil.
func getAccessGeneration(previous *View, history *AccessHistory) uint64 {
	switch {
	case previous == nil:
		return 1
	case history == nil || previous.AccessHistory != nil && previous.AccessHistory.access == history.access:
		return previous.accessGeneration
	default:
		return previous.accessGeneration + 1
	}
}
