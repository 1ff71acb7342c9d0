package service

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// During a clock outage the time floor stops, so a credential is judged by the replica's time bounds. It is valid, expired
// or undecided. An undecided credential can make only writes that add no access, and gets a clock error for other calls.

// checkKnownExpiry refuses only a credential that has certainly expired.
func (s *service) checkKnownExpiry(caller *wire.Caller) *apierror.Error {
	if bounds := s.Replica.GetTimeBounds(); bounds.IsConfirmed && model.Time(caller.GetNotAfterUnixNanos()) <= bounds.Earliest {
		return access.NewExpiryError(caller)
	}
	return nil
}

// checkValidityWithoutClock refuses a credential that is expired or undecided.
func (s *service) checkValidityWithoutClock(caller *wire.Caller) *apierror.Error {
	return access.CheckValidityWithoutClock(caller, s.Replica.GetTimeBounds())
}

// checkValidityUnlessReady is checkValidityWithoutClock for a call that takes no decision interval of its own.
// The floor of a ready replica follows the clock, and has judged the credential already.
func (s *service) checkValidityUnlessReady(caller *wire.Caller) *apierror.Error {
	failure := s.checkValidityWithoutClock(caller)
	if failure == nil {
		return nil
	}
	// A replica without a quorum reports that, because it also explains why too few voters confirm the bounds.
	if refusal := s.Replica.GetReadiness(); refusal == nil || refusal.Reason == apierror.NoQuorum || refusal.Reason == apierror.Recovering {
		return refusal
	}
	return failure
}

// checkLocalValidity judges the caller of a call about this replica alone, by bounds that no other voter need confirm.
// Operators end an outage with such calls and a certificate, so a replica refuses an undecided
// credential only if it is a token, and the replica is not ready.
func (s *service) checkLocalValidity(caller *wire.Caller) *apierror.Error {
	failure := access.CheckValidity(caller, s.Replica.GetTimeBounds().Interval)
	if failure != nil && failure.IsRetryable() && (caller.GetCertificateSerial() != "" || s.Replica.GetReadiness() == nil) {
		return nil
	}
	return failure
}

// checkValidityForWrite refuses a repair by an undecided credential. Of the other writes, revocations add
// no access, and the rest need a decision interval unless they only return the outcome of an earlier attempt.
func (s *service) checkValidityForWrite(caller *wire.Caller, write *pb.Write) *apierror.Error {
	if !writekind.IsRepair(write) {
		return nil
	}
	// An accepted time may be the only way to regain a clock. It admits only witnesses by which its caller's credential is valid.
	if request := write.GetAcceptTime(); request != nil && model.TimeFromProto(request.GetTime()) < model.Time(caller.GetNotAfterUnixNanos()) {
		return nil
	}
	return s.checkValidityUnlessReady(caller)
}
