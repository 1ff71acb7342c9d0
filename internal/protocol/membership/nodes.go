package membership

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// FindNode returns the node called name, or nil.
func FindNode(nodes []*pb.Node, name string) *pb.Node {
	for _, node := range nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// SortByProximity returns the voters other than self, those in its site first.
func SortByProximity(nodes []*pb.Node, self string) []*pb.Node {
	site := FindNode(nodes, self).GetSite()
	var near, far []*pb.Node
	for _, node := range nodes {
		switch {
		case !node.Voter || node.Name == self:
		case node.Site == site:
			near = append(near, node)
		default:
			far = append(far, node)
		}
	}
	return append(near, far...)
}

// ListVoterNames returns the voters' names in ascending order.
func ListVoterNames(nodes []*pb.Node) []string {
	var names []string
	for _, node := range nodes {
		if node.Voter {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return names
}

// GetCommittedNode returns the entry that the cluster's state has for the node of status.
func GetCommittedNode(status *pb.NodeStatus) *pb.Node {
	return cmp.Or(status.GetCommittedNode(), status.GetNode())
}
