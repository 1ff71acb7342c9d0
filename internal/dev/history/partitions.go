package history

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// maxModeledWriteCount bounds the writes of the partitions that are verified at the same time, and so the memory of their models.
const maxModeledWriteCount = 4_000_000

// partition is a history whose checks and reads are affected by no write of another partition.
type partition struct {
	history    *History
	clockID    string
	writeCount int64
}

// VerifyFiles verifies the partitions in the files at paths, which must come from one cluster and share no grant.
//
// Each partition has a model of its own grants, and is held to the frontier and the floors of all. The files are mapped, so the
// heap holds only these two, which have an element per log entry, and the models of a few partitions at a time.
func VerifyFiles(ctx context.Context, paths []string) (*Report, error) {
	var partitions []*partition
	for _, path := range paths {
		data, err := mapFile(path)
		if err != nil {
			return nil, fmt.Errorf("read the history %s: %w", path, err)
		}
		defer func() { _ = unix.Munmap(data) }() // It fails only for memory that is not mapped.
		parsed, err := parsePartitions(data)
		if err != nil {
			return nil, fmt.Errorf("read the history %s: %w", path, err)
		}
		partitions = append(partitions, parsed...)
	}
	return verifyPartitions(ctx, partitions)
}

func mapFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() == 0 {
		return nil, errDamagedFile
	}
	return unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
}

func verifyPartitions(ctx context.Context, partitions []*partition) (*Report, error) {
	total := newChecker(New(Options{}))
	total.frontier.orderError = Time(getOrderError(partitions))
	for _, p := range partitions {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		total.addObservations(p)
	}
	total.verifyFloors()

	var workers sync.WaitGroup
	modeledWrites := semaphore.NewWeighted(maxModeledWriteCount)
	for _, p := range partitions {
		weight := min(p.writeCount, maxModeledWriteCount)
		if modeledWrites.Acquire(ctx, weight) != nil {
			break
		}
		workers.Go(func() {
			defer modeledWrites.Release(weight)
			c := newChecker(p.history)
			c.readOperations()
			c.floors, c.frontier = total.floors, total.frontier
			c.verifyRecords()
			total.addReport(&c.report)
		})
	}
	workers.Wait()
	return &total.report, ctx.Err()
}

// getOrderError bounds the error in comparing the times of two partitions.
func getOrderError(partitions []*partition) (orderError time.Duration) {
	for _, first := range partitions {
		for _, second := range partitions {
			if first.clockID != second.clockID {
				orderError = max(orderError, first.history.options.ClockError+second.history.options.ClockError)
			}
		}
	}
	return orderError
}

// addObservations adds the floors and the proofs of release in p, and counts p's writes.
func (c *checker) addObservations(p *partition) {
	var mutex sync.Mutex
	fromWrites := earliestCalls{}
	p.history.writes.scanInParallel(func() func(*decoder) {
		return func(input *decoder) {
			write := input.readWrite()
			mutex.Lock()
			defer mutex.Unlock()
			p.writeCount++
			if classifyOutcome(write.Result.GetError()) == succeeded {
				fromWrites.addCall(write.Result.GetIndex(), write.Call)
				c.addFloorOfWrite(&write)
			}
		}
	})
	c.addFloors(p.history)
	c.extendFrontier(p.history, fromWrites)
}
