package admin

import (
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/signature"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/state/migration"
)

// minMergedRetirementCount is the number of retirements from which each further one replaces some. Version 0.5.0 reads only 256.
const minMergedRetirementCount = 16

func hasTrustRecord(status *pb.GetStatusResponse) bool {
	return migration.Format(status.GetClusterFormat()).HasRule(migration.TrustRecordHasGenerations)
}

// retireMachineKeys makes the change retire every server key of the node's present machine.
func (c *nodeChange) retireMachineKeys() error {
	c.retiredServerKeys = slices.Clone(trust.FindMachine(c.record, c.name).GetServerKeys())
	// A machine that was lost before cluster format 5 has reported no key.
	firstKey, err := deployment.LoadServerKey(c.cluster.Files.GetNodeDirectory(c.name))
	if firstKey != nil && !trust.ContainsKey(c.retiredServerKeys, firstKey) && !trust.IsServerKeyRetired(c.record, firstKey) {
		c.retiredServerKeys = append(c.retiredServerKeys, firstKey)
	}
	return err
}

// retireEarlierServerKeys makes the change retire the server keys of node, except for the newest and the one that it presents.
// It retires none if node does not report which one that is.
func (c *nodeChange) retireEarlierServerKeys(ctx context.Context, node *pb.Node) {
	keys := trust.FindMachine(c.record, c.name).GetServerKeys()
	if len(keys) < 2 {
		return
	}
	reports := c.cluster.CollectClusterStatuses(ctx)
	if !slices.ContainsFunc(reports, func(report StatusReport) bool {
		return report.Status.GetNode() == c.name && len(report.Status.GetServerKey()) > 0
	}) {
		c.result.Notes = append(c.result.Notes, fmt.Sprintf(
			"%s did not report its server certificate, so no server key is retired. Repeat this command once it runs.", node.GetName()))
		return
	}
	c.retiredServerKeys = slices.Clone(keys[:len(keys)-1])
	for _, report := range reports {
		isPresented := func(key []byte) bool { return bytes.Equal(key, report.Status.GetServerKey()) }
		if slices.ContainsFunc(c.retiredServerKeys, isPresented) {
			c.retiredServerKeys = slices.DeleteFunc(c.retiredServerKeys, isPresented)
			c.result.Notes = append(c.result.Notes,
				fmt.Sprintf("An earlier server certificate of %s is still in use, so its key is not retired.", node.GetName()))
		}
	}
}

// newServerKeyChange adds the key of the certificate in directory, which may be empty. It retires c.retiredServerKeys,
// and signs the earlier retirements that were made without the authority's key. It returns nil before cluster format 5.
func (c *nodeChange) newServerKeyChange(directory string) (change *pb.ServerKeyChange, err error) {
	if !hasTrustRecord(c.status) && c.record.GetGeneration() == 0 {
		return nil, nil
	}
	change = &pb.ServerKeyChange{}
	if directory != "" {
		if change.AddedKey, err = deployment.LoadServerKey(directory); err != nil {
			return nil, err
		}
	}
	// Nodes can share a certificate.
	usedKeys := [][]byte{change.AddedKey}
	for _, machine := range c.record.GetMachines() {
		if machine.GetNode() != c.name {
			usedKeys = append(usedKeys, machine.GetServerKeys()...)
		}
	}
	isUsed := func(key []byte) bool { return trust.ContainsKey(usedKeys, key) }
	keys := slices.DeleteFunc(slices.Concat(c.retiredServerKeys, trust.ListUnsignedKeys(c.record)), isUsed)
	if keys = keys[:min(len(keys), trust.MaxRetiredKeyCount)]; len(keys) == 0 {
		return change, nil
	}
	if change.Retirements, err = c.signRetirements(keys); err == nil && len(change.Retirements) == 0 {
		change.Retirements = []*pb.ServerKeyRetirement{{KeyFingerprints: keys}}
		c.result.Notes = append(c.result.Notes, fmt.Sprintf(
			"%s has no ca.key, so clients accept the retired server keys until you change any node with a directory that has it.", c.cluster.Files))
	}
	return change, err
}

// signRetirements returns no retirement without the authority's key. Beyond minMergedRetirementCount, it also lists earlier keys.
func (c *nodeChange) signRetirements(keys [][]byte) ([]*pb.ServerKeyRetirement, error) {
	signed, err := c.cluster.Files.SignRetirements(keys)
	if err != nil || len(signed) == 0 || len(c.record.GetRetirements()) < minMergedRetirementCount {
		return signed, err
	}
	// The cluster verifies no signature, and the authority must not sign keys that somebody else has chosen.
	isSignedByIssuer := func(earlier *pb.ServerKeyRetirement) bool {
		publicKey, err := x509.ParsePKIXPublicKey(signed[0].AuthorityPublicKey)
		return err == nil && signature.Verify(publicKey, trust.FormatRetirementStatement(earlier), earlier.Signature)
	}
	return c.cluster.Files.SignRetirements(trust.MergeEarlierKeys(c.record, keys, isSignedByIssuer))
}

// retireKeysAtLimit retires the earlier server keys of node if the record would forget one for a further certificate.
func (c *nodeChange) retireKeysAtLimit(ctx context.Context, node *pb.Node) error {
	if len(trust.FindMachine(c.record, c.name).GetServerKeys()) < trust.MaxServerKeyCount {
		return nil
	}
	if c.retireEarlierServerKeys(ctx, node); len(c.retiredServerKeys) == 0 {
		return fmt.Errorf("node %q has the limit of %d server keys, and does not report which one it uses; start it, or run \"node replace\"",
			c.name, trust.MaxServerKeyCount)
	}
	return nil
}
