package backup

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/storage/pebblekv"
)

// restoreReceipt records in a data directory which restore has filled it. A pod of the Helm chart
// gets its former configuration at every start, and then runs the same restore again.
type restoreReceipt struct {
	OptionsDigest string `json:"options_digest"`
	// Report and Nodes are nil until the disk is complete.
	Report *RestoreReport `json:"report,omitempty"`
	Nodes  []*pb.Node     `json:"nodes,omitempty"`
}

func getReceiptPath(dataDirectory string) string { return filepath.Join(dataDirectory, "restore.json") }

func (o RestoreOptions) computeDigest() (string, error) {
	encoded, err := json.Marshal(o)
	return fmt.Sprintf("%x", sha256.Sum256(encoded)), err
}

func saveRestoreReceipt(dataDirectory string, options RestoreOptions, report *RestoreReport, nodes []*pb.Node) error {
	digest, err := options.computeDigest()
	if err != nil {
		return err
	}
	return config.WritePrivateJSON(getReceiptPath(dataDirectory), restoreReceipt{digest, report, nodes})
}

// resumeRestore returns the receipt of a completed restore with the same options, or nil.
// After an interrupted one it renames dataDirectory, so that the restore can start again and nothing is deleted.
func resumeRestore(dataDirectory string, options RestoreOptions) (*restoreReceipt, error) {
	var receipt restoreReceipt
	if err := config.ReadJSON(getReceiptPath(dataDirectory), &receipt); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if digest, err := options.computeDigest(); err != nil || digest != receipt.OptionsDigest {
		return nil, err
	}
	// The volume's lock fails while a replica or another restore uses the directory.
	volume, err := pebblekv.OpenVolume(dataDirectory, pebblekv.Options{})
	if err != nil {
		return nil, err
	}
	storeNames, err := volume.List()
	if err := errors.Join(err, volume.Close()); err != nil || len(storeNames) == 0 {
		return nil, err
	}
	if receipt.Report != nil {
		return &receipt, nil
	}
	if err := durable.RenameFile(dataDirectory, filepath.Clean(dataDirectory)+".interrupted-"+rand.Text()); err != nil {
		return nil, fmt.Errorf("data directory %s has an interrupted restore; empty it: %w", dataDirectory, err)
	}
	return nil, nil
}
