package elevation

import (
	"cmp"
	"fmt"
	"regexp/syntax"
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/validation"
)

const (
	signInAgeField, ticketPatternField = "entitlement.max_sign_in_age", "entitlement.ticket_pattern"
	// maxTicketPatternBytes bounds the work of parsing a ticket pattern in Apply.
	maxTicketPatternBytes = 256
	delegatesField        = "entitlement.delegates"
	maxDelegateCount      = 32
	// maxSignInLead is how far the identity provider's clock may be ahead of the cluster's.
	maxSignInLead = time.Minute
)

func validateRequirements(definition *pb.Entitlement) *apierror.Error {
	return cmp.Or(
		validation.ValidateDuration(signInAgeField, definition.GetMaxSignInAge(), time.Second, entity.MaxMaxTTL),
		model.ValidateText(
			ticketPatternField,
			definition.GetTicketPattern(),
			maxTicketPatternBytes,
		),
		validateDelegates(definition.GetDelegates()),
	)
}

func validateDelegates(patterns []string) (failure *apierror.Error) {
	if len(patterns) > maxDelegateCount {
		return apierror.NewForField(
			apierror.LimitExceeded,
			delegatesField,
			"has %d subjects, and the limit is %d",
			len(patterns),
			maxDelegateCount,
		)
	}
	for _, pattern := range patterns {
		failure = cmp.Or(failure, model.ValidateSubject(delegatesField, pattern), validation.ValidateUnpadded(delegatesField, pattern))
		if strings.Contains(strings.TrimSuffix(pattern, "*"), "*") {
			failure = cmp.Or(
				failure,
				apierror.NewInvalid(delegatesField, `%s has a "*" before its end, expected a subject or a prefix and "*"`, model.Quote(pattern)),
			)
		}
	}
	return failure
}

// validateTicketPattern precedes the proposal, so that no outcome has an error text of package regexp.
func validateTicketPattern(pattern string) *apierror.Error {
	if failure := model.ValidateCaseFolding(ticketPatternField, pattern); failure != nil {
		return failure
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return apierror.NewInvalid(ticketPatternField, "%v", err)
	}
	if !fitsInstructionLimit(parsed) {
		return apierror.NewForField(apierror.LimitExceeded, ticketPatternField,
			"%s compiles to more than %d instructions; lower its repetition counts", model.Quote(pattern), model.MaxTicketInstructionCount)
	}
	if model.MatchTicket(pattern, "") && pattern != "" {
		return apierror.NewInvalid(ticketPatternField, "%s matches empty text, so it would require no ticket", model.Quote(pattern))
	}
	return nil
}

// fitsInstructionLimit compiles parsed only if it is small, because any caller can send a pattern, and a short one can expand 1,000 times.
func fitsInstructionLimit(parsed *syntax.Regexp) bool {
	// Some nodes, such as those of concatenations, compile to no instruction.
	const maxNodesPerInstruction = 8
	if countExpandedNodes(parsed) > maxNodesPerInstruction*model.MaxTicketInstructionCount {
		return false
	}
	program, err := syntax.Compile(parsed.Simplify())
	return err == nil && len(program.Inst) <= model.MaxTicketInstructionCount
}

// countExpandedNodes returns the size of expression with its repetitions written out, and with a node for each literal character.
func countExpandedNodes(expression *syntax.Regexp) (nodeCount int) {
	if expression.Op == syntax.OpLiteral {
		return len(expression.Rune)
	}
	for _, operand := range expression.Sub {
		nodeCount += countExpandedNodes(operand)
	}
	if expression.Op == syntax.OpRepeat {
		nodeCount *= max(expression.Min, expression.Max, 1)
	}
	return nodeCount + 1
}

func findRequirementField(definition *pb.Entitlement) string {
	switch {
	case definition.GetMaxSignInAge() != nil:
		return signInAgeField
	case definition.GetTicketPattern() != "":
		return ticketPatternField
	case len(definition.GetDelegates()) > 0:
		return delegatesField
	default:
		return ""
	}
}

func (o createEntitlementOperation) FindFormat5Feature() string {
	return findRequirementField(o.Entitlement)
}

func (o updateEntitlementOperation) FindFormat5Feature() string {
	return findRequirementField(o.Entitlement)
}

// checkRequirements refuses a request without the ticket or the recent sign-in that source requires.
func checkRequirements(e *execution.Context, q entity.Request, source entity.Entitlement) *apierror.Error {
	if source.TicketPattern != "" {
		e.Meter.CountSteps(model.EstimateTicketSteps(source.TicketPattern, q.Justification))
		if !model.MatchTicket(source.TicketPattern, q.Justification) {
			return apierror.NewForField(apierror.FailedPrecondition, "justification",
				"must name a ticket that matches %q, which entitlement %q requires", source.TicketPattern, source.Name)
		}
	}
	if source.MaxSignInAge == nil {
		return nil
	}
	signedInAt, maxAge := model.Time(e.Caller.GetSignedInUnixNanos()), source.MaxSignInAge.AsDuration()
	if age := e.Interval.Latest.Sub(signedInAt); signedInAt != 0 && -maxSignInLead <= age && age <= maxAge {
		return nil
	}
	actual := fmt.Sprintf("the caller signed in at %s", signedInAt)
	if signedInAt == 0 {
		actual = `the credential has no claim "auth_time"`
	}
	return apierror.New(apierror.FailedPrecondition,
		`entitlement %q requires a sign-in within the last %s, and %s; sign in again, such as with "grantd login --reauthenticate"`,
		source.Name, maxAge, actual)
}

// coversRequirements reports whether outer accepts every ticket, sign-in and delegate that inner does.
func coversRequirements(outer, inner entity.Entitlement) bool {
	isMissing := func(delegate string) bool { return !model.MatchesNamePattern(outer.Delegates, delegate) }
	return !slices.ContainsFunc(inner.Delegates, isMissing) && (outer.TicketPattern == "" || outer.TicketPattern == inner.TicketPattern) &&
		(outer.MaxSignInAge == nil || inner.MaxSignInAge != nil && outer.MaxSignInAge.AsDuration() >= inner.MaxSignInAge.AsDuration())
}
