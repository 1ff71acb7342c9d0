package cluster

import (
	"cmp"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
)

// maxComparisonAge is how long the accepted time may follow the witness_interval of its request.
const maxComparisonAge = time.Minute

// acceptTimeOperation moves no floor itself. It lets each replica admit a witness that is near the given time.
type acceptTimeOperation struct{ *pb.AcceptTimeRequest }

// NewAcceptTime returns the operation of Write.AcceptTime.
func NewAcceptTime(request *pb.AcceptTimeRequest) execution.Operation {
	return acceptTimeOperation{request}
}

func (o acceptTimeOperation) ValidateRequest() *apierror.Error {
	if o.GetTime() == nil {
		return apierror.NewInvalid("time", "is required: the present time by a clock that is independent of the witnesses")
	}
	return cmp.Or(validation.ValidateTimestamp("time", o.GetTime()),
		validateInterval("witness_interval", o.WitnessInterval), validateInterval("reference_interval", o.ReferenceInterval))
}

func validateInterval(field string, interval *pb.Interval) *apierror.Error {
	return cmp.Or(validation.ValidateTimestamp(field, interval.GetEarliest()), validation.ValidateTimestamp(field, interval.GetLatest()))
}

func (o acceptTimeOperation) FindFormat5Feature() string {
	if o.WitnessInterval != nil || o.ReferenceInterval != nil {
		return "witness_interval with reference_interval"
	}
	return ""
}

// compareClocks refuses witnesses that disagree with the caller's clock. The replicas' own comparison must allow for the request's delay.
func (o acceptTimeOperation) compareClocks() *apierror.Error {
	witnessed, reference := model.IntervalFromProto(o.WitnessInterval), model.IntervalFromProto(o.ReferenceInterval)
	switch {
	case min(witnessed.Earliest, witnessed.Latest, reference.Earliest, reference.Latest) <= 0:
		return apierror.NewInvalid("witness_interval",
			"and reference_interval are required: a witness's time from GetStatus, and the independent clock's time before and after that call")
	case !witnessed.Overlaps(reference):
		return apierror.NewForField(apierror.FailedPrecondition, "witness_interval",
			"begins %s after reference_interval and does not overlap it; correct the witnesses' time source",
			witnessed.Earliest.Sub(reference.Earliest))
	case !witnessed.Advance(-maxComparisonAge, maxComparisonAge).Contains(model.TimeFromProto(o.Time)):
		return apierror.NewForField(
			apierror.FailedPrecondition,
			"witness_interval",
			"is over %s from time; call GetStatus again",
			maxComparisonAge,
		)
	}
	return nil
}

func (o acceptTimeOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.AcceptTime, access.Cluster); refusal != nil {
		return refusal
	}
	acceptedTime := model.TimeFromProto(o.Time)
	if acceptedTime.Add(evidence.MaxAcceptedTimeBelowFloor) < e.Summary.Floor {
		return apierror.NewForField(apierror.FailedPrecondition, "time",
			"%s is before the committed time floor %s; see \"Floor in the future\" in the runbook",
			acceptedTime, e.Summary.Floor)
	}
	if e.HasRule(migration.AcceptTimeNeedsComparison) {
		if refusal := o.compareClocks(); refusal != nil {
			return refusal
		}
	}
	e.Summary.AcceptedTime = acceptedTime
	return nil
}
