package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/wire"
)

// stagedNodesPath is relative to the data directory. The file is a RecoveryStatus with only the pending replacements of voters.
const stagedNodesPath = "staged.nodes/pending"

// stagedNodeFile stores the pending replacements off the Node's thread.
type stagedNodeFile struct {
	path   string
	latest atomic.Pointer[wire.RecoveryStatus]
	// mutex is held during a write. It guards stored, which is the value of latest that the file has.
	mutex  sync.Mutex
	stored *wire.RecoveryStatus
}

// loadStagedNodes opens the file in dataDirectory. An unreadable one loses only what the peers and the operator can repeat.
func (r *Replica) loadStagedNodes(dataDirectory string) []*wire.StagedNode {
	r.stagedNodes.path = filepath.Join(dataDirectory, stagedNodesPath)
	var status wire.RecoveryStatus
	encoded, err := os.ReadFile(r.stagedNodes.path)
	if err == nil {
		err = status.UnmarshalVT(encoded)
	}
	if err == nil {
		return status.StagedNodes
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("cannot read the pending replacements of voters", "path", r.stagedNodes.path, "error", err)
	}
	return nil
}

func (r *Replica) saveStagedNodes(messages []*wire.StagedNode) {
	r.stagedNodes.latest.Store(&wire.RecoveryStatus{StagedNodes: messages})
	r.goroutines.Go(func() {
		if err := r.stagedNodes.writeLatest(); err != nil {
			r.logger.Warn("a restart would undo a change of the pending replacements", "error", err)
		}
	})
}

// writeLatest returns once the file has the latest replacements.
func (f *stagedNodeFile) writeLatest() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	latest := f.latest.Load()
	if latest == f.stored {
		return nil
	}
	encoded, err := latest.MarshalVT()
	if err == nil {
		err = durable.CreateDirectory(filepath.Dir(f.path))
	}
	if err == nil {
		err = durable.WriteFile(f.path, bytes.NewReader(encoded))
	}
	if err != nil {
		return fmt.Errorf("store the pending replacements in %s: %w", f.path, err)
	}
	f.stored = latest
	return nil
}
