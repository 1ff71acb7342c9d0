package queries

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/state/pastaccess"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

const (
	pageTokenField = "page_token"
	// lookupTokenLifetime is below the retry window, so everything that was valid at the first page is still stored.
	lookupTokenLifetime = 30 * time.Minute
	// maxLookupSteps bounds the grants, memberships and listing buckets that one page examines.
	maxLookupSteps = 2500
	// denyRulesPerStep rules are compared with a result in the time of one such step.
	denyRulesPerStep = 64
)

// lookupPage collects one page of a lookup.
//
// A subject can have many paths to a resource. To list it once without remembering earlier pages,
// every page walks the state of the first page, and takes a result only at the path that a check
// would have chosen then. It lists the result if a check also allows it now.
type lookupPage struct {
	first, current *index.Snapshot
	meter          *metering.Meter
	// token is the position to start at, and then that of the next page.
	token   *wire.LookupToken
	records lookupRecords
	// seekCount is the cost of starting to read the grants of one grantee.
	seekCount int
	// loader is nil unless the request has at. first is nil until it has finished.
	loader *pastaccess.Loader
	// allGrants is nil unless the request has all_grants.
	allGrants    *allGrantsLookup
	checkContext model.Context
	// everyone is unused in a lookup of resources.
	everyone everyoneGrants
	// scope is the path or the pattern that the request asks about.
	scope model.Pattern
	// denyRules are those of current. They filter the results, and have no part in the choice of a path.
	denyRules denyRuleSet

	results                                          []*pb.Access
	remainingResults, remainingSteps, remainingBytes int
	isFull                                           bool
	// position is that of the last call of takeSteps.
	position lookupPosition
	// refusal is set if the first result is too large for any page.
	refusal *apierror.Error
}

type lookupPosition struct {
	grantee        string
	grant          model.ID
	memberPosition []uint64
}

type lookupRequest interface {
	optionalPageRequest
	GetContext() *structpb.Struct
	GetAt() *timestamppb.Timestamp
}

// openLookupPage starts the page of a request with these fields. The caller must close it.
// question has the subject or the resource that the request is about.
func openLookupPage(
	r *Reader, interval model.Interval, request lookupRequest, question pastaccess.Question, fields ...string,
) (*lookupPage, *apierror.Error) {
	resultCount, sizeFailure := resolvePageSize(request.GetPageSize())
	checkContext, contextFailure := model.NewLookupContext(request.GetContext())
	if checkContext != (model.Context{}) {
		fields = append(fields, string(checkContext.GetEncoding()))
	}
	encodedToken, refusal := request.GetPageToken(), cmp.Or(
		sizeFailure,
		contextFailure,
		validation.ValidateTimestamp(atField, request.GetAt()),
	)
	token := &wire.LookupToken{
		RequestHash: xxhash.Sum64String(strings.Join(fields, "\x00")),
		Index:       r.summary.Index, EarliestUnixNanos: int64(interval.Earliest), LatestUnixNanos: int64(interval.Latest),
	}
	if question.At = model.TimeFromProto(request.GetAt()); request.GetAt() != nil {
		// The past does not change, so its token has no index and does not expire.
		token = &wire.LookupToken{RequestHash: token.RequestHash ^ xxhash.Sum64String(question.At.String())}
	}
	if refusal == nil && encodedToken != "" {
		token, refusal = decodeLookupToken(encodedToken, token)
	}
	if refusal != nil {
		return nil, refusal
	}
	p := &lookupPage{
		meter: &r.view.Meter, token: token, checkContext: checkContext,
		remainingResults: resultCount, remainingSteps: maxLookupSteps, remainingBytes: maxPageBytes,
	}
	if request.GetAt() != nil {
		return p, p.loadPast(r, question, interval)
	}
	firstInterval := model.Interval{Earliest: model.Time(token.EarliestUnixNanos), Latest: model.Time(token.LatestUnixNanos)}
	buckets := r.view.Listings.ListBuckets(keyspace.GetLastEndedBucket(firstInterval.Earliest))
	p.records, p.seekCount = presentRecords{r.view, buckets}, len(buckets)
	p.first = r.view.Graph.OpenSnapshot(model.Horizon{Index: token.Index, Floor: min(r.summary.Floor, firstInterval.Earliest)}, firstInterval)
	p.current = p.first
	if encodedToken != "" {
		p.current = r.view.Graph.OpenSnapshot(r.summary.GetHorizon(), interval)
	}
	p.current.AssumeStarted(r.startedThrough)
	return p, nil
}

// decodeLookupToken checks a token against fresh, which a first page of the same request would have now.
func decodeLookupToken(encoded string, fresh *wire.LookupToken) (*wire.LookupToken, *apierror.Error) {
	token := &wire.LookupToken{}
	switch data, err := base64.RawURLEncoding.DecodeString(encoded); {
	case err != nil || token.UnmarshalVT(data) != nil || token.RequestHash != fresh.RequestHash:
		return nil, apierror.NewInvalid(pageTokenField, "%s is not a next_page_token of this request", model.Quote(encoded))
	case model.Time(token.EarliestUnixNanos).Add(lookupTokenLifetime) < model.Time(fresh.EarliestUnixNanos):
		return nil, apierror.NewForField(apierror.FailedPrecondition, pageTokenField,
			"the first page is more than %s old; start again without a token", lookupTokenLifetime)
	case token.Index > fresh.Index:
		return nil, apierror.NewForField(apierror.Lagging, pageTokenField,
			"the first page was read at index %d, and this replica has applied %d", token.Index, fresh.Index)
	}
	return token, nil
}

// getGrantBefore returns an ID just below that of the first grant to examine.
func (p *lookupPage) getGrantBefore() model.ID {
	return model.IDFromParts(max(entity.ParseOptionalID(p.token.GrantKey).GetSequence(), 1)-1, 1<<32-1)
}

// takeSteps accounts for the work at one position. If the page is full, it returns false and the next page starts there.
func (p *lookupPage) takeSteps(stepCount int, grantee string, grant model.ID, memberPosition []uint64) bool {
	if p.isFull {
		return false
	}
	isCanceled := !p.meter.CountAccess(metering.StepsPerNextKey, nil)
	p.position = lookupPosition{grantee, grant, memberPosition}
	if isCanceled || min(p.remainingResults, p.remainingSteps, p.remainingBytes) <= 0 {
		p.endPage()
	}
	p.remainingSteps -= stepCount
	return !p.isFull
}

// endPage makes the next page start at the present position.
func (p *lookupPage) endPage() {
	p.isFull = true
	p.token.Grantee, p.token.GrantKey = p.position.grantee, p.position.grant.AppendKey(nil)
	p.token.MemberPosition = slices.Clone(p.position.memberPosition)
}

// addIfChosen lists what findAccess allows now, if isChosen accepts what it allowed at the first page.
func (p *lookupPage) addIfChosen(subject, action string, findAccess func(*index.Snapshot) index.Access, isChosen func(index.Access) bool) {
	found := findAccess(p.first)
	if found.Reason != pb.Reason_ALLOWED || !isChosen(found) {
		return
	}
	if p.current != p.first {
		found = findAccess(p.current)
	}
	if found.Reason == pb.Reason_ALLOWED {
		p.addResult(subject, action, found)
	}
}

// addResult lists a valid grant and path, unless conditions or deny rules leave nothing of them.
func (p *lookupPage) addResult(subject, action string, found index.Access) {
	query := index.ConditionQuery{Context: p.checkContext, SkipsExpressions: p.allGrants != nil && p.checkContext == model.Context{}}
	if subject != model.EveryoneGroup {
		query.Subject = subject
	}
	outcome := p.current.EvaluateConditions(found.GrantID, query)
	if outcome.Reason != pb.Reason_ALLOWED {
		return
	}
	_, pattern, _ := p.current.FindValidGrant(found.GrantID, action)
	remaining := p.applyDenyRules(subject, action, pattern)
	if len(remaining.actions) == 0 {
		return
	}
	result := &pb.Access{
		Subject: subject, Resource: pattern.Text, HasWildcards: pattern.HasWildcards,
		GrantId: found.GrantID.String(), Path: convertPath(found.Path), Exclusions: remaining.exclusions, Conditions: outcome.Names,
		ExpiresAt: min(found.ExpiresAt, remaining.expiresAt, outcome.ExpiresAt).ToProto(),
	}
	if p.allGrants != nil {
		result.Actions = remaining.actions
		p.describeAccess(result)
	}
	byteCount := result.SizeVT()
	if maxPageBytes-p.remainingBytes+byteCount > maxResultBytes {
		if p.endPage(); len(p.results) == 0 {
			p.refusal = apierror.New(apierror.LimitExceeded,
				"the deny rules that exclude parts of grant %s exceed the limit of %d bytes in one result; ask for a narrower resource or one action",
				result.GrantId, maxResultBytes)
		}
		return
	}
	p.results = append(p.results, result)
	p.remainingResults--
	p.remainingBytes -= byteCount
}

func (p *lookupPage) setScope(scope model.Pattern) {
	p.scope, p.denyRules = scope, selectDenyRules(p.records, p.current, scope.Intersects)
}

// applyDenyRules returns what remains of a grant with pattern within the scope. It has no actions if the requested one is denied.
func (p *lookupPage) applyDenyRules(subject, action string, pattern model.Pattern) restrictedAccess {
	if pattern.Covers(p.scope) {
		pattern = p.scope
	}
	p.remainingSteps -= len(p.denyRules) / denyRulesPerStep
	remaining := p.denyRules.restrictAccess(subject, []string{action}, pattern)
	if p.allGrants == nil || p.allGrants.hasRequestedAction && len(remaining.actions) == 0 {
		return remaining
	}
	return p.denyRules.restrictAccess(subject, p.allGrants.actions, pattern)
}

func convertPath(path []index.Link) (links []*pb.PathLink) {
	for _, link := range path {
		links = append(links,
			&pb.PathLink{Group: link.Group, MembershipId: entity.MembershipIDKind.FormatID(link.ID), ExpiresAt: link.ExpiresAt.ToProto()})
	}
	return links
}

// lacksContext reports whether a condition lacked a key of the context, in the choice of a result or in the result itself.
func (p *lookupPage) lacksContext() bool { return p.first.LacksContext() || p.current.LacksContext() }

func (p *lookupPage) closeSnapshots() {
	p.first.Close()
	if p.current != p.first {
		p.current.Close()
	}
}

// finishPage returns the token of the next page, if there is one.
func (p *lookupPage) finishPage(r *Reader) (nextToken string, err error) {
	if p.loader == nil && p.first.IsOutdated() {
		if p.current == p.first { // The request has no token.
			return "", r.finishQuery(0, apierror.New(apierror.Lagging, "an action set or a condition has changed during the lookup; retry it"))
		}
		return "", r.finishQuery(0, apierror.NewForField(apierror.FailedPrecondition, pageTokenField,
			"an action set has changed since the first page, or a condition has; start again without a token"))
	}
	if p.refusal != nil {
		return "", r.finishQuery(p.current.GetChangedIndex(), p.refusal)
	}
	if p.isFull {
		data, _ := p.token.MarshalVT() // The generated encoder has no failing case for this message.
		nextToken = base64.RawURLEncoding.EncodeToString(data)
	}
	if p.loader == nil {
		return nextToken, r.finishQuery(max(p.first.GetChangedIndex(), p.current.GetChangedIndex()), nil)
	}
	if err = r.finishQuery(0, nil); err != nil || p.isFull {
		r.histories.pastAccess.PutLoader(p.loader)
	}
	return nextToken, err
}
