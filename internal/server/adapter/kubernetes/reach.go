package kubernetes

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/mapping"
)

// clusterScopedResources has the built-in resources that have no objects in a namespace, by API group.
// A review does not tell those from a request for all namespaces, so any other resource counts as namespaced.
var clusterScopedResources = map[string][]string{
	"": {"componentstatuses", "nodes", "persistentvolumes"},
	"admissionregistration.k8s.io": {
		"mutatingadmissionpolicies", "mutatingadmissionpolicybindings", "mutatingwebhookconfigurations",
		"validatingadmissionpolicies", "validatingadmissionpolicybindings", "validatingwebhookconfigurations",
	},
	"apiextensions.k8s.io":         {"customresourcedefinitions"},
	"apiregistration.k8s.io":       {"apiservices"},
	"certificates.k8s.io":          {"certificatesigningrequests", "clustertrustbundles"},
	"flowcontrol.apiserver.k8s.io": {"flowschemas", "prioritylevelconfigurations"},
	"metrics.k8s.io":               {"nodes"},
	"networking.k8s.io":            {"ingressclasses", "ipaddresses", "servicecidrs"},
	"node.k8s.io":                  {"runtimeclasses"},
	"rbac.authorization.k8s.io":    {"clusterrolebindings", "clusterroles"},
	"resource.k8s.io":              {"deviceclasses", "resourceslices"},
	"scheduling.k8s.io":            {"priorityclasses"},
	"storage.k8s.io":               {"csidrivers", "csinodes", "storageclasses", "volumeattachments", "volumeattributesclasses"},
}

// impliedVerbs has, for each verb, the other verbs whose effect it has on an object. The response to a change contains the object.
var impliedVerbs = map[string][]string{
	"list": {"get"}, "watch": {"get", "list"}, "deletecollection": {"delete", "get"}, "delete": {"get"}, "update": {"get"}, "patch": {"get"},
}

// separateSubresources neither show nor change their object.
var separateSubresources = []string{"attach", "exec", "log", "portforward", "proxy", "token"}

// mapReach returns the objects that a request reads or changes beside its own resource, and the actions that would do so directly.
func mapReach(root string, attributes *resourceAttributes) (reach model.Reach) {
	object := *attributes
	object.Subresource = ""
	verbs := impliedVerbs[attributes.Verb]
	switch verb := attributes.Verb; {
	case getProxiedName(attributes) != attributes.Name:
		reach.Resources = []string{mapResource(root, attributes), mapResource(root, withName(attributes, getProxiedName(attributes)))}
		return reach
	case slices.Contains(separateSubresources, attributes.Subresource):
		return reach
	case attributes.Subresource == "eviction":
		verbs, reach.Resources = []string{"delete"}, []string{mapResource(root, &object)}
	case attributes.Subresource != "":
		verbs, reach.Resources = append([]string{verb}, verbs...), []string{mapResource(root, &object)}
	case verb == "list" || verb == "watch":
		reach.Resources = listObjectPatterns(root, attributes)
	case verb == "deletecollection":
		reach.Resources = append(listObjectPatterns(root, attributes), listContainedPatterns(root, attributes)...)
	case verb == "create":
		reach.Resources = listCreationPatterns(root, attributes)
	case verb == "delete" && attributes.Name != "":
		reach.Resources = listContainedPatterns(root, attributes)
		if attributes.Resource == "namespaces" {
			reach.Actions = []string{mapAction(&resourceAttributes{Verb: verb, Resource: "secrets"})}
		}
	}
	for _, object.Verb = range verbs {
		reach.Actions = append(reach.Actions, mapAction(&object))
	}
	return reach
}

// listCreationPatterns returns the resources that the other way of creating an object names. The review of a POST has only
// the collection, because the name is in the request's body. That of a server-side apply has the name, and the
// object of a namespace is then within that namespace.
func listCreationPatterns(root string, attributes *resourceAttributes) []string {
	collection, name := withName(attributes, ""), model.AnySegment
	if attributes.Name != "" {
		name = mapping.EscapeSegment(attributes.Name)
	}
	var patterns []string
	if attributes.Group == "" && attributes.Resource == "namespaces" {
		collection.Namespace, patterns = "", []string{root + "/namespaces/" + name + "/namespaces/" + name}
	}
	return append(patterns, mapResource(root, collection), mapResource(root, collection)+"/"+name)
}

// listContainedPatterns returns the patterns of the objects that Kubernetes deletes with a namespace or a custom resource's definition.
func listContainedPatterns(root string, attributes *resourceAttributes) []string {
	switch name := mapping.EscapeSegment(attributes.Name); {
	case attributes.Group == "" && attributes.Resource == "namespaces":
		return []string{root + "/namespaces/" + name + model.SubtreeSuffix}
	case attributes.Group == "apiextensions.k8s.io" && attributes.Resource == "customresourcedefinitions":
		if attributes.Name == "" {
			return []string{root + "/namespaces" + model.SubtreeSuffix, root + "/cluster" + model.SubtreeSuffix}
		}
		resource, group, _ := strings.Cut(attributes.Name, ".")
		return listObjectPatterns(root, &resourceAttributes{Resource: resource, Group: group})
	default:
		return nil
	}
}

// mapEventsAlias returns the patterns of a request for events in the other of the two API groups that serve the same objects.
func mapEventsAlias(root string, attributes *resourceAttributes) []string {
	otherGroup, hasAlias := map[string]string{"": "events.k8s.io", "events.k8s.io": ""}[attributes.Group]
	if !hasAlias || attributes.Resource != "events" {
		return nil
	}
	alias := *attributes
	alias.Group = otherGroup
	return append(mapReach(root, &alias).Resources, mapResource(root, &alias))
}

// listObjectPatterns returns the patterns of the objects of a collection, or of those with the selected name.
func listObjectPatterns(root string, attributes *resourceAttributes) []string {
	object := "/" + model.AnySegment
	if attributes.Name != "" {
		object = "/" + mapping.EscapeSegment(attributes.Name)
	}
	collection := mapResource(root, withName(attributes, ""))
	patterns := []string{collection + object}
	if attributes.Namespace == "" && !slices.Contains(clusterScopedResources[attributes.Group], attributes.Resource) {
		inAnyNamespace := root + "/namespaces/" + model.AnySegment + strings.TrimPrefix(collection, root+"/cluster")
		if patterns = append(patterns, inAnyNamespace+object); attributes.Name == "" {
			patterns = append(patterns, inAnyNamespace)
		}
	}
	return patterns
}

// getProxiedName returns the object's name. In a request for "proxy", Kubernetes takes that from [SCHEME:]NAME[:PORT].
func getProxiedName(attributes *resourceAttributes) string {
	parts := strings.Split(attributes.Name, ":")
	if attributes.Subresource != "proxy" || attributes.Group != "" || len(parts) < 2 || len(parts) > 3 {
		return attributes.Name
	}
	return parts[len(parts)-2]
}

func withName(attributes *resourceAttributes, name string) *resourceAttributes {
	renamed := *attributes
	renamed.Name = name
	return &renamed
}
