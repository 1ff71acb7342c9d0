package backup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/base/durable"
)

// provisionalName is a file that exists while the numbers of the directory's generations can collide with those in the bucket.
const provisionalName = "provisional"

// joinBucket lets a directory that started without a generation continue the bucket, as after the loss of its machine.
// While the bucket is unreachable, it copies the cluster into generations with provisional numbers.
func (f *follower) joinBucket(ctx context.Context) error {
	markerPath := filepath.Join(f.Directory, provisionalName)
	if _, err := os.Stat(markerPath); f.current != nil && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	number, newest, _, err := f.readBucket()
	if isPermanentError(err) {
		return err
	}
	if err != nil {
		if markerError := durable.WriteFile(markerPath, strings.NewReader("")); markerError != nil {
			return markerError
		}
		if f.Once {
			return errors.Join(err, f.copyLog(ctx), f.renewBackup(ctx))
		}
		f.Logger.Error("cannot list the bucket; copying only into the directory until then", "error", err)
		if number, newest, err = f.waitForBucket(ctx); err != nil || ctx.Err() != nil {
			return err
		}
	}
	if number != 0 {
		f.adopted, f.adoptedNumber = &newest.Backup, number
	}
	if f.current != nil && f.adopted != nil {
		if err := f.renumberGenerations(); err != nil {
			return err
		}
	}
	return durable.RemoveFileIfPresent(markerPath)
}

// readBucket returns the results of readNewestManifest, and runs continueBucket for the directory's first generation.
// isContinued is false if the bucket has a generation and the directory has none.
func (f *follower) readBucket() (number int, newest manifest, isContinued bool, err error) {
	if number, newest, err = f.uploader.readNewestManifest(); err != nil || number == 0 {
		return number, newest, err == nil, err
	}
	numbers, err := listGenerations(os.DirFS(f.Directory))
	if err != nil || len(numbers) == 0 {
		return number, newest, false, err
	}
	first, err := readManifest(os.DirFS(getGenerationPath(f.Directory, numbers[0])))
	if err == nil {
		err = f.continueBucket(newest.Backup, first.Backup)
	}
	return number, newest, err == nil, err
}

// waitForBucket copies the log and takes backups until readBucket reports isContinued, and returns its results.
func (f *follower) waitForBucket(ctx context.Context) (number int, newest manifest, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	f.startCopying(ctx, group)
	group.Go(func() error {
		return f.repeatStep(ctx, "list the bucket", func(context.Context) (err error) {
			var isContinued bool
			if number, newest, isContinued, err = f.readBucket(); isContinued {
				cancel()
			}
			return err
		}, uploadInterval, maxUploadRetryDelay)
	})
	err = group.Wait()
	return number, newest, err
}

// renumberGenerations moves the provisional generations after the adopted one.
// The newest moves first, so an interruption keeps their order.
func (f *follower) renumberGenerations() error {
	numbers, err := listGenerations(os.DirFS(f.Directory))
	if err != nil || len(numbers) == 0 {
		return err
	}
	offset := f.adoptedNumber + 1 - numbers[0]
	if offset <= 0 {
		return nil
	}
	for _, number := range slices.Backward(numbers) {
		if err := durable.RenameFile(getGenerationPath(f.Directory, number), getGenerationPath(f.Directory, number+offset)); err != nil {
			return err
		}
	}
	f.firstContinuedNumber += offset
	cause := f.backupCause
	err = f.openNewestGeneration()
	f.backupCause = cause
	return err
}
