// Package conditions has the writes that put and delete conditions.
package conditions

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/condition"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/validation"
)

const (
	// MaxConditionCount bounds the conditions, which every replica keeps in its summary and as compiled programs.
	MaxConditionCount = 1024
	// MaxRequiredGroupCount bounds the searches of the group graph that one condition adds to a check.
	MaxRequiredGroupCount = 8
	// MaxExpressionBytes bounds the work of a compilation.
	MaxExpressionBytes = 2048

	expressionField, requiredGroupsField = "expression", "required_groups"
)

type putOperation struct{ *pb.PutConditionRequest }

// NewPutCondition returns the operation of Write.PutCondition.
func NewPutCondition(request *pb.PutConditionRequest) execution.Operation {
	return putOperation{request}
}

func (o putOperation) ValidateRequest() *apierror.Error {
	failure := validation.ValidateName("name", o.GetName())
	switch byteCount, groupCount := len(o.GetExpression()), len(o.GetRequiredGroups()); {
	case byteCount == 0 && groupCount == 0:
		return cmp.Or(failure, apierror.NewInvalid(expressionField, "is required unless required_groups has a group"))
	case byteCount > MaxExpressionBytes:
		return apierror.NewForField(apierror.LimitExceeded, expressionField, "has %d bytes, and the limit is %d", byteCount, MaxExpressionBytes)
	case groupCount > MaxRequiredGroupCount:
		return apierror.NewForField(apierror.LimitExceeded, requiredGroupsField,
			"has %d groups, and the limit is %d", groupCount, MaxRequiredGroupCount)
	}
	for _, group := range o.GetRequiredGroups() {
		failure = cmp.Or(failure, validation.ValidateStoredName(requiredGroupsField, group))
	}
	return failure
}

// ValidateProposal compiles the expression. Apply stores it as text, so that no outcome depends on the version of cel-go.
func (o putOperation) ValidateProposal() *apierror.Error {
	if o.Expression == "" {
		return nil
	}
	return condition.Validate(expressionField, o.Expression)
}

func (o putOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	refusal := e.Authorize(access.PutCondition, access.Cluster)
	for _, group := range o.RequiredGroups {
		_, missing := e.Groups.FindLiveGroup(requiredGroupsField, group)
		refusal = cmp.Or(refusal, missing)
	}
	if refusal != nil {
		return refusal
	}
	if len(e.Summary.ListConditions()) >= MaxConditionCount && e.Summary.CheckConditionName("name", o.Name) != nil {
		return apierror.New(apierror.LimitExceeded, "the cluster has %d conditions, which is the limit; delete one first", MaxConditionCount)
	}
	e.Conditions.PutCondition(&pb.Condition{
		Name: o.Name, Expression: o.Expression, RequiredGroups: model.CanonicalizeActions(o.RequiredGroups), Issuer: e.Caller.GetSubject(),
	})
	e.Change = newChange(o.Name)
	return nil
}

func newChange(name string) *pb.Change {
	return &pb.Change{Kind: pb.Change_CONDITION_CHANGED, Condition: name, Cascades: true}
}

type deleteOperation struct{ *pb.DeleteConditionRequest }

// NewDeleteCondition returns the operation of Write.DeleteCondition.
func NewDeleteCondition(request *pb.DeleteConditionRequest) execution.Operation {
	return deleteOperation{request}
}

func (o deleteOperation) ValidateRequest() *apierror.Error {
	return validation.ValidateName("name", o.GetName())
}

func (o deleteOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	refusal := cmp.Or(e.Authorize(access.DeleteCondition, access.Cluster), e.Summary.CheckConditionName("name", o.Name))
	if refusal == nil {
		e.Conditions.DeleteCondition(o.Name)
		e.Change = newChange(o.Name)
	}
	return refusal
}

func (o deleteOperation) DescribeRemoval(*removals.Reporter, *pb.WriteResult) *pb.Removal {
	return removals.DescribeMatch(&pb.Removal{}, "deleted condition %q; the grants that name it allow nothing until it is put again", o.Name)
}
