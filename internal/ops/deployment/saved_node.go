package deployment

import (
	"errors"
	"io/fs"
	"path/filepath"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
)

const operationFileName = "operation.json"

// savedNode is the PutNode request that belongs to the files of an output directory.
type savedNode struct {
	OperationID string   `json:"operation_id"`
	Node        *pb.Node `json:"node"`
}

// SaveNode records that the files in outputDirectory belong to the operation that puts node.
func SaveNode(outputDirectory, operationID string, node *pb.Node) error {
	return config.WriteJSON(filepath.Join(outputDirectory, operationFileName), savedNode{operationID, node})
}

// LoadSavedNode returns the node that SaveNode recorded with operationID and name, or nil.
// The directory of any other operation may hold keys that were retired since.
func LoadSavedNode(outputDirectory, operationID, name string) (*pb.Node, error) {
	var saved savedNode
	if err := config.ReadJSON(filepath.Join(outputDirectory, operationFileName), &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if operationID == "" || saved.OperationID != operationID || saved.Node.GetName() != name {
		return nil, nil
	}
	return saved.Node, nil
}
