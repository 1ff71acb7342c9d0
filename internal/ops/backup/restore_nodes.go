package backup

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net"
	"reflect"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol/membership"
)

// NodesFromBackup is the RestoreOptions.NodesFrom that selects the backup's own node list.
const NodesFromBackup = "backup"

const nodesFromHint = "Restore every voter with the same --nodes-from: a copy of the deployment directory's template.json, " +
	`or "backup" if no node has changed since the backup`

func listVoters(nodes []*pb.Node) []*pb.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *pb.Node) bool { return !node.GetVoter() })
}

// selectNodes returns the voters of the restored cluster. The cluster forms only if all restores
// select the same list, and that list has each voter's real keys and address. The voters' configurations
// can differ in age, so it never chooses between a configuration and restored, the record in the restored state.
func (o RestoreOptions) selectNodes(settings *config.Config, restored *pb.TrustRecord) ([]*pb.Node, error) {
	backupNodes := restored.GetNodes()
	nodes, source := backupNodes, "the backup"
	switch o.NodesFrom {
	case NodesFromBackup:
	case "":
		nodes, source = settings.GetNodes(), o.ConfigPath
		if names := listChangedVoters(settings, backupNodes); len(names) > 0 {
			return nil, fmt.Errorf("%s and the backup have different keys or addresses for %q. %s", source, names, nodesFromHint)
		}
	default:
		var file config.Config
		if err := config.ReadJSON(o.NodesFrom, &file); err != nil {
			return nil, err
		}
		changed := *settings
		changed.Nodes = file.Nodes
		if err := changed.Validate(); err != nil {
			return nil, fmt.Errorf("%s: %w", o.NodesFrom, err)
		}
		if err := o.checkNoRetiredKey(&file, restored); err != nil {
			return nil, err
		}
		nodes, source = changed.GetNodes(), o.NodesFrom
	}
	nodes = listVoters(nodes)
	if err := checkOwnEntry(settings, membership.FindNode(nodes, settings.Node)); err != nil {
		return nil, fmt.Errorf("the entry of node %q in %s does not describe this machine: %w. %s",
			settings.Node, source, err, nodesFromHint)
	}
	return nodes, nil
}

// checkNoRetiredKey refuses a file that precedes the last change of a voter, and has a key that the change removed.
// A file with the new cluster's ID was written for this restore, so its keys are new ones.
func (o RestoreOptions) checkNoRetiredKey(file *config.Config, restored *pb.TrustRecord) error {
	saved, err := file.DecodeTrustRecord()
	if err != nil || file.ClusterID == o.ClusterID || !trust.IsNewer(restored, saved) {
		return err
	}
	for _, node := range listVoters(file.GetNodes()) {
		present := trust.FindNode(restored, node.Name)
		hasOtherKey := !trust.ContainsKey(present.GetPeerKeys(), node.PeerKeys[0]) ||
			!trust.ContainsKey(present.GetWitnessKeys(), node.WitnessKeys[0])
		if hasOtherKey && trust.FindMachine(restored, node.Name).GetLastChange().GetGeneration() > saved.GetGeneration() {
			return fmt.Errorf("%s has a retired key of node %q, whose keys the cluster changed after that file was written. "+
				"Use --nodes-from %s. If you have generated that key since the loss, set the file's cluster_id to %q",
				o.NodesFrom, node.Name, NodesFromBackup, o.ClusterID)
		}
	}
	return nil
}

func listChangedVoters(settings *config.Config, backupNodes []*pb.Node) (names []string) {
	for _, node := range listVoters(backupNodes) {
		if entry, _ := settings.FindNode(node.GetName()); !reflect.DeepEqual(entry, config.NewNode(node)) {
			names = append(names, node.GetName())
		}
	}
	for _, node := range listVoters(settings.GetNodes()) {
		if isPromoted := !membership.FindNode(backupNodes, node.Name).GetVoter(); isPromoted {
			names = append(names, node.Name)
		}
	}
	return names
}

// checkOwnEntry compares entry with the node's private keys and its server certificate.
func checkOwnEntry(settings *config.Config, entry *pb.Node) error {
	for _, pair := range []struct {
		path       string
		publicKeys [][]byte
	}{{settings.PeerKeyFile, entry.GetPeerKeys()}, {settings.WitnessKeyFile, entry.GetWitnessKeys()}} {
		key, err := pki.LoadEd25519Key(pair.path)
		if err != nil {
			return err
		}
		isOwn := func(publicKey []byte) bool { return bytes.Equal(publicKey, key.Public().(ed25519.PublicKey)) }
		if !slices.ContainsFunc(pair.publicKeys, isOwn) {
			return fmt.Errorf("it lacks the public key of %s", pair.path)
		}
	}
	host, _, err := net.SplitHostPort(entry.GetGrpcAddress())
	if err != nil {
		return err
	}
	certificates, err := pki.LoadCertificates(settings.ServerCertFile)
	if err != nil {
		return err
	}
	return certificates[0].VerifyHostname(host)
}
