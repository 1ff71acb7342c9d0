package execution

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// Operation is one kind of write. Authentication, operation IDs, the clock,
// outcomes and the audit log are handled by package state, so a new kind
// needs only its declaration in write.proto, these methods and a case in newOperation.
type Operation interface {
	GetOperationId() string
	// ValidateRequest checks what can be checked without the state.
	ValidateRequest() *apierror.Error
	// ExecuteWrite authorizes the caller and changes the state. If it returns a
	// refusal, it has changed nothing.
	ExecuteWrite(e *Context) *apierror.Error
}

// ResultDescriber is an operation whose result has more than an index and a floor.
type ResultDescriber interface {
	// DescribeResult completes result. It must not read the state, which makes the
	// result of a retry equal to the original whatever happened in between.
	DescribeResult(e *Context, result *pb.WriteResult, outcome *wire.StoredOutcome)
}

// ProposalValidator is an operation with rules that are newer than entries in existing logs, so Apply must not check them.
type ProposalValidator interface {
	ValidateProposal() *apierror.Error
}

// Restriction is an operation of the class TIMED, some of whose requests only remove access.
type Restriction interface {
	// NeedsNoClock reports whether the write is one of those in the present state, so that it may run during a clock outage.
	NeedsNoClock(e *Context) bool
}
