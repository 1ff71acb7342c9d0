package console

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// maxTreeSize bounds the grants of one tree, and so the reads that draw it.
const maxTreeSize = 200

func (r recordReader) newGrantFetcher(filter *pb.ListGrantsRequest) pageFetcher[*pb.Grant] {
	return func(pageToken string, pageSize uint32) ([]*pb.Grant, string, error) {
		filter.PageToken, filter.PageSize = pageToken, pageSize
		response, err := r.permissions.ListGrants(r.request.Context(), filter)
		return response.GetGrants(), response.GetNextPageToken(), err
	}
}

func (r recordReader) listGrants(filter *pb.ListGrantsRequest, count int) (list[*pb.Grant], error) {
	return fetchList("", count, r.newGrantFetcher(filter))
}

// showGrants finds the grants that cover a path, or those that were issued on a pattern.
func showGrants(p *page) error {
	action, err := parseName("action", p.GetField("action"))
	if err != nil {
		return p.renderResult("grants", nil, err)
	}
	filter := &pb.ListGrantsRequest{
		Subject: p.GetField("subject"), Group: p.GetField("group"), Action: action,
		ActionSet: p.GetField("action_set"), IncludeDerived: true, Issuer: p.GetField("issuer"),
		ParentGrantId: p.GetField("parent"), IncludeInactive: p.GetField("ended") != "",
	}
	filter.IncludeInherited = p.GetField("inherited") != "" && filter.Subject+filter.Group != ""
	if resource := p.GetField("resource"); model.ValidateResourcePath("resource", resource) == nil {
		filter.CoveredPath = resource
	} else {
		filter.Resource = resource
	}
	grants, err := fetchTable(p, p.records.newGrantFetcher(filter))
	if err == nil && filter.IncludeInherited {
		err = p.records.limitInheritedGrants(grants.Items, filter.Subject, filter.Group)
	}
	return p.renderResult("grants", grants, err)
}

// newAccessFetcher lists the grants that allow subject within the pattern resource, or without
// a subject those that allow anyone on the path resource. An empty action matches all. at is nil for the present.
func (r recordReader) newAccessFetcher(subject, action, resource string, at *timestamppb.Timestamp) pageFetcher[*pb.Access] {
	return func(pageToken string, pageSize uint32) ([]*pb.Access, string, error) {
		if subject != "" {
			response, err := r.permissions.ListResources(r.request.Context(), &pb.ListResourcesRequest{
				Subject: subject, Action: action, Within: resource, At: at, AllGrants: true, PageToken: pageToken, PageSize: pageSize,
			})
			return response.GetResources(), response.GetNextPageToken(), err
		}
		response, err := r.permissions.ListSubjects(r.request.Context(),
			&pb.ListSubjectsRequest{Action: action, Resource: resource, At: at, AllGrants: true, PageToken: pageToken, PageSize: pageSize})
		return response.GetSubjects(), response.GetNextPageToken(), err
	}
}

// showLookup defaults to the caller's own access, unless an auditor asks about a resource.
// The default stays out of the form, where it would restrict the next search.
func showLookup(p *page) error {
	subject, resource := p.GetField("subject"), p.GetField("resource")
	action, err := parseName("action", p.GetField("action"))
	at, timeError := p.parseTimeField("at")
	if err = cmp.Or(err, timeError); err != nil {
		return p.renderResult("lookup", nil, err)
	}
	if subject == "" && (resource == "" || !p.GetAuthority().HasAuditorRole()) {
		subject = p.Caller.GetSubject()
	}
	accesses, err := fetchTable(p, p.records.newAccessFetcher(subject, action, resource, at))
	return p.renderResult("lookup", accesses, err)
}

// treeNode is a grant with some of its children.
type treeNode struct {
	Grant    *pb.Grant
	Children []*treeNode
	parent   *treeNode
	// IsSelected marks the grant in the URL. IsTruncated means that it may have more children.
	IsSelected, IsTruncated bool
	// IsAncestor marks a grant above the selected one. It has no Revoke button, which would be the first on the page.
	IsAncestor bool
}

// fetchSubtree returns the grant in the URL, followed by its descendants in breadth-first order.
func (r recordReader) fetchSubtree(includeInactive bool) ([]*treeNode, error) {
	response, err := r.permissions.GetGrant(r.request.Context(), &pb.GetGrantRequest{GrantId: r.request.PathValue("id")})
	if err != nil {
		return nil, err
	}
	nodes := []*treeNode{{Grant: response.GetGrant(), IsSelected: true}}
	for index := 0; index < len(nodes); index++ {
		node := nodes[index]
		if node.Grant.GetDelegationDepth() == 0 {
			continue
		}
		node.IsTruncated = len(nodes) >= maxTreeSize
		if node.IsTruncated {
			continue
		}
		filter := &pb.ListGrantsRequest{ParentGrantId: node.Grant.GetGrantId(), IncludeInactive: includeInactive}
		children, err := r.listGrants(filter, maxTreeSize-len(nodes))
		if err != nil {
			return nil, err
		}
		for _, child := range children.Items {
			node.Children = append(node.Children, &treeNode{Grant: child, parent: node})
		}
		nodes, node.IsTruncated = append(nodes, node.Children...), children.NextPageToken != ""
	}
	return nodes, nil
}

// showTree draws a grant below the ancestors that the caller may see, and above its descendants.
func showTree(p *page) error {
	nodes, err := p.records.fetchSubtree(true)
	if err != nil {
		return err
	}
	root := nodes[0]
	for ; root.Grant.GetParentGrantId() != ""; root = root.parent {
		parent, err := p.permissions.GetGrant(p.request.Context(), &pb.GetGrantRequest{GrantId: root.Grant.GetParentGrantId()})
		if isDenied(err) {
			break
		} else if err != nil {
			return err
		}
		root.parent = &treeNode{Grant: parent.GetGrant(), Children: []*treeNode{root}, IsAncestor: true}
	}
	return p.renderResult("tree", map[string]any{"Root": root, "Selected": nodes[0].Grant}, nil)
}

var revocationForm = formHandler{
	isRemoval: true, summary: "Grant revoked.",
	describeForm: func(p *page) (*form, error) {
		view := p.forms.newConfirmation("Revoke this grant?", "This cannot be undone.", "Revoke")
		nodes, err := p.records.fetchSubtree(false)
		if err != nil {
			view.Facts = []fact{{"Grant", p.request.PathValue("id")}}
			return view, err
		}
		grantCount := len(nodes)
		if isEveryoneGrant(nodes[0].Grant) {
			view.Description = "It is a grant to everyone, so every subject loses this access. This cannot be undone."
		}
		if requestID := nodes[0].Grant.GetRequestId(); requestID != "" {
			view.Description = "All grants of its request end together. This cannot be undone."
			request, _ := p.records.getRequest(requestID) // An issuer may see the grant but not its request.
			grantCount += len(request.GetAdditionalResources())
		}
		if slices.ContainsFunc(nodes, func(node *treeNode) bool { return node.IsTruncated }) {
			view.SubmitLabel += " at least"
		}
		view.Revocation, view.SubmitLabel = nodes[0], view.SubmitLabel+" "+formatCount(grantCount, "grant")
		return view, nil
	},
	runWrite: func(p *page, operationID string) (*pb.WriteResult, error) {
		return p.permissions.Revoke(p.request.Context(),
			&pb.RevokeRequest{OperationId: operationID, GrantId: p.request.PathValue("id"), Reason: p.getReason()})
	},
}
