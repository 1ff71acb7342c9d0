package backup

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// loadSigner returns the signer of a node's backups and log archive.
func loadSigner(settings *config.Config) (logarchive.Signer, error) {
	key, err := pki.LoadEd25519Key(settings.PeerKeyFile)
	return logarchive.Signer{Identity: storage.Identity{ClusterID: settings.ClusterID, Node: settings.Node}, Key: key}, err
}

// trustPolicy says whose backups and log segments are accepted.
type trustPolicy struct {
	isTrusted      logarchive.TrustFunc
	allowsUnsigned bool
}

// integrityOnlyPolicy accepts every intact file.
var integrityOnlyPolicy = trustPolicy{func([]byte) bool { return true }, true}

// loadTrustedKeys trusts the peer keys of the nodes in the file at nodesPath, and additionalKeys, which are in base64.
// The node list inside a backup is never used, because a forger would choose it.
func loadTrustedKeys(nodesPath string, additionalKeys []string) (logarchive.TrustFunc, error) {
	var file config.Config
	if err := config.ReadJSON(nodesPath, &file); err != nil {
		return nil, err
	}
	record, err := file.DecodeTrustRecord()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", nodesPath, err)
	}
	var keys [][]byte
	for _, node := range file.GetNodes() {
		// During a rotation, only the record has the earlier key, which the cluster still accepts.
		if recorded := trust.FindNode(record, node.Name); trust.SharesPeerKey(node, recorded) {
			node = recorded
		}
		keys = append(keys, node.GetPeerKeys()...)
	}
	for _, encoded := range additionalKeys {
		key, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("--trust-key is %q, expected a peer_key of config.json: %d bytes in base64", encoded, ed25519.PublicKeySize)
		}
		keys = append(keys, key)
	}
	return func(publicKey []byte) bool {
		return slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, publicKey) })
	}, nil
}

// loadMissingRetirements returns the retirements of server keys that the file at path has, and restored lacks.
func loadMissingRetirements(path string, restored *pb.TrustRecord) ([]*pb.ServerKeyRetirement, error) {
	var file config.Config
	if err := config.ReadJSON(path, &file); err != nil || file.TrustRecord == nil {
		return nil, err
	}
	// A retirement is final, so it also counts in the record of a cluster that an earlier restore has replaced.
	file.ClusterID, file.Node = file.TrustRecord.ClusterID, ""
	record, err := file.DecodeTrustRecord()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return slices.DeleteFunc(record.GetRetirements(), func(r *pb.ServerKeyRetirement) bool { return trust.HasRetirement(restored, r) }), nil
}

func (p trustPolicy) checkBackupSigner(header *wire.BackupHeader) error {
	switch isSigned := len(header.SignerKey) > 0; {
	case !isSigned && !p.allowsUnsigned:
		return errors.New("it is unsigned, like every backup of version 0.4.0 or earlier, so it may be forged; " +
			"if you know that nobody has modified it, pass --allow-unsigned")
	case isSigned && !p.isTrusted(header.SignerKey):
		return logarchive.NewUntrustedSignerError(header.Node, header.SignerKey)
	default:
		return nil
	}
}
