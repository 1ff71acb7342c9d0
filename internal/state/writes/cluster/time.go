package cluster

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/validation"
)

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
	return validation.ValidateTimestamp("time", o.GetTime())
}

func (o acceptTimeOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Summary.Access.RequireRole(e.Caller, access.RoleAdmin, "accept a step of the time"); refusal != nil {
		return refusal
	}
	acceptedTime := model.TimeFromProto(o.Time)
	if acceptedTime.Add(evidence.MaxAcceptedTimeBelowFloor) < e.Summary.Floor {
		return apierror.NewForField(apierror.FailedPrecondition, "time",
			"%s is before the committed time floor %s; see \"Floor in the future\" in the runbook",
			acceptedTime, e.Summary.Floor)
	}
	e.Summary.AcceptedTime = acceptedTime
	return nil
}
