package membership

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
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

// ListNonvotingNodes returns the nodes of current that lack a vote in some half of it: the check
// replicas, and the voters that a reduction removes or that an expansion has yet to restore.
func ListNonvotingNodes(current *wire.Membership) (names []string) {
	for _, half := range NewQuorum(current).halves {
		for _, member := range current.GetMembers() {
			hasVote := slices.ContainsFunc(current.Members, func(other *wire.Member) bool {
				_, isInHalf := half[other.RaftId]
				return isInHalf && other.Node == member.Node
			})
			if len(half) > 0 && !hasVote && !slices.Contains(names, member.Node) {
				names = append(names, member.Node)
			}
		}
	}
	return names
}

// FindPartner returns the name of another voter in the site of the node called name, or "".
func FindPartner(nodes []*pb.Node, name string) string {
	site := FindNode(nodes, name).GetSite()
	for _, node := range nodes {
		if node.Voter && node.Site == site && node.Name != name {
			return node.Name
		}
	}
	return ""
}
