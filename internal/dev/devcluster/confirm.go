package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
)

// Down and Up may be days apart, so Up confirms the disks as an operator would. It does not if a
// node's directory was replaced in between, which this copy of the voters' saved marks shows.
// The file exists from a stop until the voters are ready again.
const stoppedMarksPath = runDirectory + "/stopped.marks"

// readSavedMarks skips what it cannot read, which then counts as a change.
func readSavedMarks(directory string) (marks []byte) {
	options, _ := LoadOptions(directory)
	for _, name := range options.ListVoters() {
		if nodeConfig, err := config.Load(deployment.Deployment(directory).GetConfigPath(name)); err == nil {
			mark, _ := os.ReadFile(nodeConfig.SavedMarkFile)
			marks = append(marks, mark...)
		}
	}
	return marks
}

func recordStoppedMarks(directory string) error {
	path := filepath.Join(directory, stoppedMarksPath)
	if isAbsent(filepath.Dir(path)) || !isAbsent(path) {
		return nil
	}
	return config.ReplaceFile(path, readSavedMarks(directory), 0o600)
}

// areDisksUnchanged is also true after a supervisor was killed, which records nothing.
func areDisksUnchanged(directory string) bool {
	stoppedMarks, err := os.ReadFile(filepath.Join(directory, stoppedMarksPath))
	return errors.Is(err, fs.ErrNotExist) || err == nil && bytes.Equal(stoppedMarks, readSavedMarks(directory))
}

// waitForVoters waits until they are ready. If canConfirm is true, it unblocks their cold start.
func (c *Cluster) waitForVoters(ctx context.Context, canConfirm bool) error {
	err := c.waitForNodes(ctx, c.Voters, func(name, recoverySubject string) error {
		if !canConfirm {
			return nil
		}
		return c.confirmDisks(ctx, name, recoverySubject)
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(c.Directory, stoppedMarksPath))
}

// RecoverAsOperator is WaitUntilReady, except that it confirms the disks if a cold start waits for that. It reports whether it did.
func (c *Cluster) RecoverAsOperator(ctx context.Context) (hasConfirmed bool, err error) {
	err = c.waitForNodes(ctx, c.ListNodeNames(), func(name, recoverySubject string) error {
		err := c.confirmDisks(ctx, name, recoverySubject)
		hasConfirmed = hasConfirmed || err == nil
		return err
	})
	return hasConfirmed, err
}

func (c *Cluster) confirmDisks(ctx context.Context, name, recoverySubject string) error {
	return deployment.Deployment(c.Directory).UseTemporaryCredentials(recoverySubject, func(credentials Credentials) error {
		operator, err := c.NewNodeClient(name, credentials)
		if err != nil {
			return err
		}
		defer operator.Close()
		if err := operator.ConfirmDisks(ctx); err != nil {
			return fmt.Errorf("confirm the disks: %w", err)
		}
		return nil
	})
}
