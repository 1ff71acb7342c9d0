package deployment

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
)

const (
	// pendingFileName marks the directory of a node that no cluster has been seen to admit. It holds the cluster ID.
	pendingFileName = "pending"
	// removedNodesDirectoryName holds the directories of earlier nodes whose names were used again.
	removedNodesDirectoryName = "removed-nodes"
)

// AddPendingCheckReplica is AddCheckReplica for a name that the cluster does not have. It returns fs.ErrExist only for the
// directory of an unfinished attempt. Any other has keys that the cluster has refused since, and moves to movedDirectory.
func (d Deployment) AddPendingCheckReplica(spec NodeSpec, clusterID string) (movedDirectory string, err error) {
	directory := d.GetNodeDirectory(spec.Name)
	pendingPath := filepath.Join(directory, pendingFileName)
	pendingClusterID, err := os.ReadFile(pendingPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if string(pendingClusterID) != clusterID && errors.Is(checkAbsent(directory), fs.ErrExist) {
		if movedDirectory, err = d.moveRemovedNode(spec.Name); err != nil {
			return "", err
		}
	}
	if err := d.AddCheckReplica(spec); err != nil {
		return movedDirectory, err
	}
	return movedDirectory, config.ReplaceFile(pendingPath, []byte(clusterID), 0o600)
}

func (d Deployment) moveRemovedNode(name string) (movedDirectory string, err error) {
	if err := durable.CreateMissingDirectories(d.joinPath(removedNodesDirectoryName)); err != nil {
		return "", err
	}
	parent, err := os.MkdirTemp(d.joinPath(removedNodesDirectoryName), "")
	if err != nil {
		return "", err
	}
	movedDirectory = filepath.Join(parent, name)
	if err := durable.SyncDirectory(filepath.Dir(parent)); err != nil {
		return "", err
	}
	return movedDirectory, durable.RenameFile(d.GetNodeDirectory(name), movedDirectory)
}

// MarkNodesAdmitted keeps AddPendingCheckReplica from using the directories of nodes again.
func (d Deployment) MarkNodesAdmitted(nodes []*pb.Node) error {
	for _, node := range nodes {
		if err := durable.RemoveFileIfPresent(filepath.Join(d.GetNodeDirectory(node.GetName()), pendingFileName)); err != nil {
			return err
		}
	}
	return nil
}
