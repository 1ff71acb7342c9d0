package config

import (
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/trust"
)

// SavedTrustRecord is a committed trust record in a configuration file.
// It is encoded, because an edited copy would be a second record with the same generation.
type SavedTrustRecord struct {
	ClusterID string `json:"cluster_id"`
	// Encoded is a pb.TrustRecord, base64 in JSON.
	Encoded []byte `json:"encoded"`
}

// SetTrustRecord saves record as that of the configuration's cluster.
func (c *Config) SetTrustRecord(record *pb.TrustRecord) error {
	encoded, err := record.MarshalVT()
	c.TrustRecord = &SavedTrustRecord{ClusterID: c.ClusterID, Encoded: encoded}
	return err
}

// DecodeTrustRecord returns nil without a saved record, and for one that
// precedes the addition of this node or a restore under a new cluster ID.
func (c *Config) DecodeTrustRecord() (*pb.TrustRecord, error) {
	if c.TrustRecord == nil || c.TrustRecord.ClusterID != c.ClusterID {
		return nil, nil
	}
	record := &pb.TrustRecord{}
	if err := record.UnmarshalVT(c.TrustRecord.Encoded); err != nil {
		return nil, fmt.Errorf(`trust_record is damaged; delete it, or run "grantd node sync" on the file: %w`, err)
	}
	if c.Node != "" && trust.FindNode(record, c.Node) == nil {
		return nil, nil
	}
	return record, nil
}

// LoadTrustRecord is DecodeTrustRecord for the configuration file at path.
func LoadTrustRecord(path string) (record *pb.TrustRecord, clusterID string, err error) {
	var file Config
	if err := ReadJSON(path, &file); err != nil {
		return nil, "", err
	}
	if record, err = file.DecodeTrustRecord(); err != nil {
		return nil, "", fmt.Errorf("%s: %w", path, err)
	}
	return record, file.ClusterID, nil
}
