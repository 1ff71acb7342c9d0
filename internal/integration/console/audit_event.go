package console

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
)

// listChanges returns the change of an event for each part of its bundle. The first may be nil.
func listChanges(match *pb.AuditMatch) []*pb.Change {
	return append([]*pb.Change{match.GetEvent().GetChange()}, match.GetEvent().GetAdditionalChanges()...)
}

func formatOutcome(match *pb.AuditMatch) string {
	switch event := match.GetEvent(); {
	case event.GetErrorReason() != "":
		return formatName(event.GetErrorReason())
	case event.GetChange().GetKind() == pb.Change_KIND_UNSPECIFIED:
		return "done"
	default:
		return formatName(event.GetChange().GetKind())
	}
}

// listEventDetails returns the fields of an event that have no column. It uses reflection, so that a new kind of write is shown whole.
func listEventDetails(match *pb.AuditMatch) (details []fact) {
	change := match.GetEvent().GetChange()
	isListed := map[fact]bool{
		{"subject", change.GetSubject()}: true, {"resource", change.GetResource()}: true, {"actions", joinList(change.GetActions())}: true,
		{"action sets", joinList(change.GetActionSets())}: true, {"reason", match.GetReason()}: true, {"justification", match.GetReason()}: true,
	}
	candidates := slices.Concat(listFields("", change.ProtoReflect()), listFields("", match.GetEvent().GetWrite().ProtoReflect()))
	if match.GetByCascade() {
		candidates = append(listFields("", change.ProtoReflect()), fact{"by cascade", "yes"})
	}
	if group := match.GetThroughGroup(); group != "" {
		candidates = slices.Insert(candidates, 0, fact{"inherited through", group})
	}
	for _, detail := range candidates {
		if !isListed[detail] && !slices.Contains([]string{"operation id", "kind", "cascades", "has wildcards"}, detail.Label) {
			isListed[detail], details = true, append(details, detail)
		}
	}
	return details
}

// listFields flattens the fields of message that are set, in the order of their declaration.
func listFields(prefix string, message protoreflect.Message) (fields []fact) {
	for index := range message.Descriptor().Fields().Len() {
		field := message.Descriptor().Fields().Get(index)
		switch label, value := prefix+formatLabel(string(field.Name())), message.Get(field); {
		// The parts of a bundle are listed as changes.
		case !message.Has(field), field.Kind() == protoreflect.BytesKind, field.Message() != nil && field.Cardinality() == protoreflect.Repeated:
		case field.IsList():
			var elements []string
			for position := range value.List().Len() {
				elements = append(elements, value.List().Get(position).String())
			}
			fields = append(fields, fact{label, joinList(elements)})
		case field.Kind() == protoreflect.BoolKind:
			fields = append(fields, fact{label, "yes"})
		case field.Message() == nil:
			fields = append(fields, fact{label, value.String()})
		default:
			fields = append(fields, listNestedFields(label, value.Message())...)
		}
	}
	return fields
}

func listNestedFields(label string, message protoreflect.Message) []fact {
	switch value := message.Interface().(type) {
	case *timestamppb.Timestamp:
		return []fact{{label, formatTime(value)}}
	case *durationpb.Duration:
		return []fact{{label, formatDuration(value)}}
	case *pb.Principals:
		return listFields(label+" ", message)
	default:
		return listFields("", message)
	}
}

// GetRepetitionURL returns the request form with the values of the caller's own request in match, or "".
func (p *page) GetRepetitionURL(match *pb.AuditMatch) string {
	request, ttl := match.GetEvent().GetWrite().GetRequestAccess(), ""
	if request.GetEntitlement() == "" || match.GetEvent().GetErrorReason() != "" || match.GetCaller().GetSubject() != p.Caller.GetSubject() ||
		!p.CanRequest(request.GetEntitlement()) {
		return ""
	}
	if request.GetTtl() != nil {
		ttl = formatDuration(request.GetTtl())
	}
	return formatURL("request", "entitlement", request.GetEntitlement(), "resource", request.GetResource(),
		"actions", joinList(request.GetActions()), "ttl", ttl, "justification", request.GetJustification())
}
