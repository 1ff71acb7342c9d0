package kubernetes

import "polaris.example/grantd/internal/model/mapping"

// mapAction returns the action that a grant must name for a resource request.
//
// A subtree grant covers every resource and subresource below it, and grants cannot exclude
// any. The action therefore separates what a verb alone understates: Kubernetes opens a shell
// and reads a Secret with "get". The subresources that keep the plain verb are an allowlist,
// because an aggregated API can add any other. See journal/decisions/adapters.md.
func mapAction(attributes *resourceAttributes) string {
	switch subresource := attributes.Subresource; {
	case subresource == "exec" || subresource == "attach" || subresource == "portforward" || subresource == "proxy":
		// The client selects the verb: "get" for a WebSocket, and "create" for SPDY.
		return subresource
	case attributes.Resource == "secrets" || attributes.Resource == "*":
		// Writes are included, because their responses contain the object. In a review, "*" includes Secrets.
		return qualifyVerb(attributes.Verb, attributes.Resource)
	case subresource == "" || subresource == "status" || subresource == "scale" || subresource == "log" && attributes.Resource == "pods":
		return attributes.Verb
	default:
		return qualifyVerb(attributes.Verb, subresource)
	}
}

func qualifyVerb(verb, name string) string { return verb + ":" + mapping.EscapeSegment(name) }
