package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

func newRequestsExtendCommand() *cobra.Command {
	return newFollowUpCommand(&cobra.Command{
		Use:   "extend REQUEST",
		Short: "Request that running access ends later",
		Long: "Request that running access ends --ttl after it is granted. The entitlement's approval rule applies as to a new request,\n" +
			"so under break-glass the extension is granted at once and flagged in the audit log.\n" +
			"REQUEST is a request's ID, or an entitlement's name for the caller's last active request under it.",
		Example: "  grantd requests extend orders-db --wait",
	}, &pb.RequestAccessRequest{Extend: true})
}

func newRequestsRepeatCommand() *cobra.Command {
	return newFollowUpCommand(&cobra.Command{
		Use:   "repeat REQUEST",
		Short: "Request the same access again",
		Long: "Request the same access again. REQUEST is a request's ID, or an entitlement's name for the caller's last request under it.\n" +
			"Repeating an extension that was not granted is an extension again, while its access runs.\n" +
			"A request that ended more than an hour ago is read from the audit log.",
		Example: "  grantd requests repeat orders-db --justification 'incident 4712' --wait",
	}, &pb.RequestAccessRequest{})
}

// newFollowUpCommand completes a command whose request follows from an earlier one.
func newFollowUpCommand(command *cobra.Command, request *pb.RequestAccessRequest) *cobra.Command {
	var ttl durationValue
	reference := command.Flags().String("request", "", "the earlier request's `ID`, or its entitlement's name")
	command.Flags().StringVar(&request.Justification, "justification", "", "`text` in place of the earlier request's")
	command.Flags().Var(&ttl, "ttl", "lifetime from the last approval, in place of the earlier request's")
	narrowed := &pb.ResourceAccess{}
	if !request.Extend {
		command.Flags().StringVar(&narrowed.Resource, "resource", "", "a `pattern` in place of the earlier request's resources")
		addActionsFlag(command, &narrowed.Actions, "an `action` in place of the earlier request's; repeatable")
	}
	addWaitFlag(command)
	addOperationIDFlag(command, &request.OperationId)
	bindOperands(command, "request")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		request.Ttl = ttl.toProto()
		if err := s.resolveEarlierRequest(ctx, *reference, request, narrowed); err != nil {
			return err
		}
		if err := s.narrowRepetition(ctx, request, narrowed); err != nil {
			return err
		}
		result, err := s.client.RequestAccess(ctx, request)
		if apierror.IsFormatRefusal(err, "max_access") {
			request.MaxAccess = nil
			result, err = s.client.RequestAccess(ctx, request)
		}
		if err != nil {
			return addRetryHint(err, request.OperationId)
		}
		return s.reportRequest(ctx, command, result, request.OperationId)
	})
}

// narrowRepetition applies the fields of narrowed that are set. The API copies
// an earlier request only whole, so request then names its entitlement.
func (s *session) narrowRepetition(ctx context.Context, request *pb.RequestAccessRequest, narrowed *pb.ResourceAccess) error {
	if narrowed.Resource == "" && len(narrowed.Actions) == 0 {
		return nil
	}
	if request.EarlierRequestId != "" {
		response, err := s.client.GetRequest(ctx, &pb.GetRequestRequest{RequestId: request.EarlierRequestId})
		if err != nil {
			return err
		}
		earlier := response.GetRequest()
		defaults := &pb.RequestAccessRequest{Entitlement: earlier.EntitlementName, Ttl: earlier.Ttl, Justification: earlier.Justification}
		if len(earlier.AdditionalResources) == 0 {
			defaults.Resource, defaults.Actions = earlier.Resource, earlier.Actions
		} else {
			parts := append([]*pb.ResourceAccess{{Resource: earlier.Resource, Actions: earlier.Actions}}, earlier.AdditionalResources...)
			if defaults.Actions, err = selectPartActions(parts, narrowed); err != nil {
				return err
			}
		}
		copyRequestDefaults(request, defaults)
		request.EarlierRequestId = ""
	}
	request.Resource = cmp.Or(narrowed.Resource, request.Resource)
	if len(narrowed.Actions) > 0 {
		request.Actions = narrowed.Actions
	}
	return nil
}

// selectPartActions returns narrowed.Actions or, if that is empty, those of the narrowest of parts that covers narrowed.Resource.
func selectPartActions(parts []*pb.ResourceAccess, narrowed *pb.ResourceAccess) ([]string, error) {
	if len(narrowed.Actions) > 0 {
		return narrowed.Actions, nil
	}
	getPattern := func(part *pb.ResourceAccess) model.Pattern { return model.NewPattern(part.Resource) }
	index := model.FindNarrowestCover(parts, getPattern(narrowed), getPattern)
	if index < 0 {
		return nil, fmt.Errorf("no part of the earlier request covers --resource %q; pass --action too, or use `request`", narrowed.Resource)
	}
	return parts[index].Actions, nil
}

// resolveEarlierRequest makes request follow from the one that reference names.
func (s *session) resolveEarlierRequest(
	ctx context.Context, reference string, request *pb.RequestAccessRequest, narrowed *pb.ResourceAccess,
) error {
	isRetry, err := s.copyEarlierAttempt(ctx, reference, request)
	if err != nil || isRetry {
		return err
	}
	request.EarlierRequestId, err = s.findOwnRequest(ctx, reference, request.Extend)
	switch {
	case err != nil || request.EarlierRequestId != "":
		return err
	case request.Extend:
		return fmt.Errorf("the caller has no active request with the ID or the entitlement %q; use `requests repeat`", reference)
	default:
		event, err := s.copyAuditedRequest(ctx, reference, request)
		if err != nil || len(event.AdditionalChanges) == 0 {
			return err
		}
		var parts []*pb.ResourceAccess
		for _, change := range append([]*pb.Change{event.Change}, event.AdditionalChanges...) {
			parts = append(parts, &pb.ResourceAccess{Resource: change.Resource, Actions: change.Actions})
		}
		if narrowed.Resource != "" {
			request.Actions, err = selectPartActions(parts, narrowed)
			return err
		}
		request.MaxAccess = parts
		return s.checkBundleNotWidened(ctx, request.Entitlement, event)
	}
}

// copyEarlierAttempt resolves reference as the first attempt of a retry did, before that created the caller's last request.
func (s *session) copyEarlierAttempt(ctx context.Context, reference string, request *pb.RequestAccessRequest) (isRetry bool, _ error) {
	event, err := findEarlierAttempt(ctx, s.client, request.OperationId)
	sent := event.GetWrite().GetRequestAccess()
	if sent == nil || event.ErrorReason != "" {
		return false, err
	}
	if !strings.EqualFold(reference, sent.EarlierRequestId) {
		created, err := s.client.GetRequest(ctx, &pb.GetRequestRequest{RequestId: event.GetChange().GetRequestId()})
		if err != nil || created.GetRequest().GetEntitlementName() != reference {
			return false, err
		}
	}
	request.EarlierRequestId = sent.EarlierRequestId
	if sent.EarlierRequestId == "" {
		copyRequestDefaults(request, sent)
		request.MaxAccess = sent.MaxAccess
	}
	return true, nil
}

// copyRequestDefaults copies the access of earlier, and its lifetime and justification unless request has its own.
func copyRequestDefaults(request, earlier *pb.RequestAccessRequest) {
	request.Ttl = cmp.Or(request.Ttl, earlier.Ttl)
	request.Justification = cmp.Or(request.Justification, earlier.Justification)
	request.Entitlement = earlier.Entitlement
	request.Resource, request.Actions = earlier.Resource, earlier.Actions
}

// findOwnRequest returns the ID of the caller's last retained request that reference names, or "".
func (s *session) findOwnRequest(ctx context.Context, reference string, mustBeActive bool) (requestID string, _ error) {
	for query, hasMore := (&pb.ListRequestsRequest{PageSize: listPageSize}), true; hasMore; hasMore = query.PageToken != "" {
		page, err := s.client.ListRequests(ctx, query)
		if err != nil {
			return "", err
		}
		for _, r := range page.GetRequests() {
			if strings.EqualFold(r.RequestId, reference) || r.EntitlementName == reference && (!mustBeActive || r.State == pb.AccessRequest_ACTIVE) {
				requestID = r.RequestId
			}
		}
		query.PageToken = page.GetNextPageToken()
	}
	return requestID, nil
}

// copyAuditedRequest fills the empty fields of request from the write that created the request that reference names.
// If that write named an earlier request, the search continues with it, because events arrive newest first.
// It returns the event of the named request, whose changes have the access that the write's empty fields then stood for.
func (s *session) copyAuditedRequest(ctx context.Context, reference string, request *pb.RequestAccessRequest) (*pb.AuditEvent, error) {
	caller, err := s.client.WhoAmI(ctx)
	if err != nil {
		return nil, err
	}
	entitlements, err := s.client.ListEntitlements(ctx, &pb.ListEntitlementsRequest{Entitlement: reference})
	if err != nil {
		return nil, err
	}
	id := strings.ToLower(reference)
	if len(entitlements.GetEntitlements()) == 1 {
		id = entitlements.Entitlements[0].EntitlementId
	}
	var named *pb.AuditEvent
	var grantedTTL *durationpb.Duration
	grantedTTLsByRequestID := map[string]*durationpb.Duration{}
	query := &pb.QueryAuditRequest{Subject: caller.GetSubject(), SecurityOnly: true, PageSize: listPageSize}
	for hasMore := true; hasMore; hasMore = query.PageToken != "" {
		page, err := s.client.QueryAudit(ctx, query)
		if err != nil {
			return nil, err
		}
		for _, match := range page.GetMatches() {
			earlier, change := match.GetEvent().GetWrite().GetRequestAccess(), match.GetEvent().GetChange()
			if kind := change.GetKind(); change.GetRequestId() != "" && (kind == pb.Change_GRANT_CREATED || kind == pb.Change_GRANT_RENEWED) {
				grantedTTLsByRequestID[change.RequestId] = durationpb.New(change.ExpiresAt.AsTime().Sub(match.TimeFloor.AsTime()))
			}
			if earlier == nil || match.Event.ErrorReason != "" || !slices.Contains([]string{change.RequestId, change.EntitlementId}, id) {
				continue
			}
			copyRequestDefaults(request, earlier)
			named, grantedTTL = cmp.Or(named, match.Event), cmp.Or(grantedTTL, grantedTTLsByRequestID[change.RequestId])
			if id = strings.ToLower(earlier.EarlierRequestId); id == "" {
				request.Ttl = cmp.Or(request.Ttl, grantedTTL)
				if len(named.AdditionalChanges) == 0 {
					request.Resource, request.Actions = named.Change.Resource, named.Change.Actions
				}
				return named, nil
			}
		}
		query.PageToken = page.GetNextPageToken()
	}
	return nil, fmt.Errorf("the audit log has no request of the caller with the ID or the entitlement %q", reference)
}

// checkBundleNotWidened fails if entitlement covers more than the bundle that event requested. A request names one part or all.
// From cluster format 5, max_access enforces the same in the write itself.
func (s *session) checkBundleNotWidened(ctx context.Context, entitlement string, event *pb.AuditEvent) error {
	response, err := s.client.ListEntitlements(ctx, &pb.ListEntitlementsRequest{Entitlement: entitlement})
	if err != nil || len(response.GetEntitlements()) == 0 {
		return err // The cluster refuses a request under an entitlement that the caller cannot see.
	}
	present := response.Entitlements[0]
	first := &pb.ResourceAccess{Resource: present.Resource, Actions: present.Actions}
	for _, name := range present.ActionSets {
		page, err := s.client.ListActionSets(ctx, &pb.ListActionSetsRequest{Name: name})
		if err != nil {
			return err
		}
		for _, set := range page.GetActionSets() {
			if set.Name == name { // Version 0.4.0 ignores the filter.
				first.Actions = append(first.Actions, set.Actions...)
			}
		}
	}
	for _, part := range append(present.AdditionalResources, first) {
		coversPart := func(change *pb.Change) bool {
			isNewAction := func(action string) bool {
				return !slices.Contains(change.Actions, action) && !slices.Contains(change.Actions, model.AllActions)
			}
			return model.NewPattern(change.Resource).Covers(model.NewPattern(part.Resource)) && !slices.ContainsFunc(part.Actions, isNewAction)
		}
		if !coversPart(event.Change) && !slices.ContainsFunc(event.AdditionalChanges, coversPart) {
			return fmt.Errorf("entitlement %q now covers more than request %s did: %q on %q; pass --resource for one part, or use `request` for all",
				present.Name, event.Change.RequestId, part.Actions, part.Resource)
		}
	}
	return nil
}
