package deployment

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
)

// replacedKeysFileName holds, by node, the peer keys that replacements without a quorum have taken out of the template.
const replacedKeysFileName = "replaced-keys.json"

// LoadTemplateNodes returns the nodes of the template.
func (d Deployment) LoadTemplateNodes() ([]*pb.Node, error) {
	base, err := d.loadTemplate()
	return base.GetNodes(), err
}

// RecordReplacedKeys adds the peer keys of node to those recorded for its name, and returns them all.
// The cluster still has one of them if it has lost a replacement before the commit.
func (d Deployment) RecordReplacedKeys(node *pb.Node) ([][]byte, error) {
	path, keysByNode := d.joinPath(replacedKeysFileName), map[string][][]byte{}
	if err := config.ReadJSON(path, &keysByNode); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	keys := slices.Concat(keysByNode[node.GetName()], node.GetPeerKeys())
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	keysByNode[node.GetName()] = keys
	return keys, config.WriteJSON(path, keysByNode)
}
