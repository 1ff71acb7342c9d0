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

// objectVerbs has, for each verb of a collection, the verbs whose effect it has on the objects.
var objectVerbs = map[string][]string{"list": {"get"}, "watch": {"get", "list"}, "deletecollection": {"delete"}}

// mapReach returns the objects that a request reads or deletes beside its own resource, and the actions that would do so directly.
func mapReach(root string, attributes *resourceAttributes) (reach model.Reach) {
	switch verbs := objectVerbs[attributes.Verb]; {
	case getProxiedName(attributes) != attributes.Name:
		reach.Resources = []string{mapResource(root, attributes), mapResource(root, withName(attributes, getProxiedName(attributes)))}
	case attributes.Subresource != "":
	case len(verbs) > 0:
		for _, verb := range verbs {
			direct := *attributes
			direct.Verb = verb
			reach.Actions = append(reach.Actions, mapAction(&direct))
		}
		reach.Resources = listObjectPatterns(root, attributes)
	case attributes.Verb == "delete" && attributes.Group == "" && attributes.Resource == "namespaces" && attributes.Name != "":
		reach.Actions = []string{mapAction(&resourceAttributes{Verb: "delete", Resource: "secrets"})}
		reach.Resources = []string{mapping.JoinResource(root, "namespaces", attributes.Name) + model.SubtreeSuffix}
	}
	return reach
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
