package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/dev/history"
)

// historyMoveInterval is how long a full block of the history stays in memory.
const historyMoveInterval = 100 * time.Millisecond

// VerificationResult is the history checker's part of a Result. It covers the warm-up and the read-back too.
type VerificationResult struct {
	IsVerified          bool     `json:"judged"`
	ViolationCount      int64    `json:"violation_count"`
	Violations          []string `json:"violations,omitempty"`
	VerifiedCheckCount  int64    `json:"judged_check_count"`
	VerifiedWriteCount  int64    `json:"judged_write_count"`
	VerifiedReadCount   int64    `json:"judged_read_count"`
	UnknownWriteCount   int64    `json:"unknown_write_count"`
	HistorySize         float64  `json:"history_mib"`
	VerificationSeconds float64  `json:"judge_seconds"`
}

// HistorySetup says where the processes of one generator record their calls.
type HistorySetup struct {
	// Directory gets one file per process.
	Directory string
	// ClockID names the clock that the processes share.
	ClockID    string
	ClockError time.Duration
}

// startRecording returns a history whose records move to a new file. The file is complete once finishRecording has returned nil.
func (s HistorySetup) startRecording() (record *history.History, finishRecording func() error, err error) {
	file, err := os.CreateTemp(s.Directory, "history-")
	if err != nil {
		return nil, nil, err
	}
	record = history.New(history.Options{ClockError: s.ClockError})
	writer := history.NewPartitionWriter(record, s.ClockID, file)
	ctx, stopMover := context.WithCancel(context.Background())
	var mover sync.WaitGroup
	mover.Go(func() {
		for wait.Sleep(ctx, historyMoveInterval) == nil {
			_ = writer.MoveFullBlocks() // FinishPartition returns the same error.
		}
	})
	return record, sync.OnceValue(func() error {
		stopMover()
		mover.Wait()
		return errors.Join(writer.FinishPartition(), file.Close())
	}), nil
}

// newRecordingDriver returns the Driver of a generator process, whose history goes to a file.
func newRecordingDriver(ctx context.Context, target Target, workload Workload, setup HistorySetup) (*Driver, error) {
	record, finishRecording, err := setup.startRecording()
	if err != nil {
		return nil, err
	}
	driver, err := NewDriver(ctx, target, workload, record)
	if err != nil {
		return nil, errors.Join(err, finishRecording())
	}
	driver.finishRecording, driver.ownsProcess = finishRecording, true
	return driver, nil
}

func (d *Driver) finishHistory() error { return d.finishRecording() }

// verifyRun completes the history files in directory, saves them as options.HistoryFile, and verifies them.
func verifyRun(ctx context.Context, generator loadGenerator, directory string, options *Options) (VerificationResult, error) {
	if err := generator.finishHistory(); err != nil {
		return VerificationResult{}, fmt.Errorf("write the history: %w", err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return VerificationResult{}, err
	}
	var paths []string
	for _, entry := range entries {
		paths = append(paths, filepath.Join(directory, entry.Name()))
	}
	var saveError error
	if options.HistoryFile != "" {
		saveError = concatenateFiles(paths, options.HistoryFile)
	}
	if options.SkipVerification {
		return VerificationResult{}, saveError
	}
	fmt.Fprintln(options.Progress, "verifying the history")
	verification, err := VerifyHistoryFiles(ctx, paths)
	return verification, errors.Join(saveError, err)
}

func concatenateFiles(inputPaths []string, outputPath string) error {
	var inputs []io.Reader
	for _, path := range inputPaths {
		input, err := os.Open(path)
		if err != nil {
			return err
		}
		defer input.Close()
		inputs = append(inputs, input)
	}
	output, err := os.Create(outputPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, io.MultiReader(inputs...))
	return errors.Join(err, output.Close())
}

// VerifyHistoryFiles runs the checker on the histories that the generators of one run saved.
func VerifyHistoryFiles(ctx context.Context, paths []string) (VerificationResult, error) {
	defer debug.SetGCPercent(debug.SetGCPercent(minGCPercent))
	start := time.Now()
	report, err := history.VerifyFiles(ctx, paths)
	if err != nil {
		return VerificationResult{}, err
	}
	verification := VerificationResult{
		IsVerified:          true,
		ViolationCount:      report.ViolationCount,
		VerifiedCheckCount:  report.CheckCount,
		VerifiedWriteCount:  report.WriteCount,
		VerifiedReadCount:   report.ReadCount,
		UnknownWriteCount:   report.UnknownWriteCount,
		VerificationSeconds: time.Since(start).Seconds(),
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			verification.HistorySize += float64(info.Size()) / mebibyte
		}
	}
	for _, violation := range report.Violations {
		verification.Violations = append(verification.Violations, violation.String())
	}
	return verification, nil
}
