package deployment

import (
	"errors"
	"io/fs"
	"path/filepath"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
)

const operationFileName = "operation.json"

// SavedNode is the request that belongs to the files of an output directory.
type SavedNode struct {
	OperationID string   `json:"operation_id"`
	Node        *pb.Node `json:"node"`
	// Previous is the entry that the first attempt read.
	Previous *pb.Node `json:"previous,omitempty"`
	// Generation is that of the trust record that the first attempt read.
	Generation uint64 `json:"generation,omitempty"`
	// IsStaged is true if the first attempt had no quorum, so that a leader commits it under another operation ID.
	IsStaged bool `json:"is_staged,omitempty"`
}

// SaveNode records that the files in outputDirectory belong to saved.
func SaveNode(outputDirectory string, saved *SavedNode) error {
	return config.WriteJSON(filepath.Join(outputDirectory, operationFileName), saved)
}

// LoadSavedNode returns what SaveNode recorded with operationID and name, or nil.
// The directory of any other operation may hold keys that were retired since.
func LoadSavedNode(outputDirectory, operationID, name string) (*SavedNode, error) {
	var saved SavedNode
	if err := config.ReadJSON(filepath.Join(outputDirectory, operationFileName), &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if operationID == "" || saved.OperationID != operationID || saved.Node.GetName() != name {
		return nil, nil
	}
	return &saved, nil
}
