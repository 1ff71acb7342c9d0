package index

import (
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/sharedmemory"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

const readerProcessVariable = "GRANTD_TEST_INDEX_READER"

func TestMain(m *testing.M) {
	if os.Getenv(readerProcessVariable) != "" {
		fmt.Fprintln(os.Stderr, "reader process:", runReaderProcess())
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func newSharedIndex(t testing.TB) *Index {
	shared, err := sharedmemory.Create("index", SharedMemoryBytes)
	testutil.RequireNoError(t, err)
	return NewShared(shared)
}

func getSharedFile(x *Index) *os.File { return x.GetSharedMemory().(*sharedmemory.Memory).GetFile() }

// openSecondMapping returns a reader that has the index at other addresses.
func openSecondMapping(t testing.TB, x *Index) *Reader {
	descriptor, err := unix.FcntlInt(getSharedFile(x).Fd(), unix.F_DUPFD_CLOEXEC, 0)
	testutil.RequireNoError(t, err)
	runtime.KeepAlive(x)
	shared, err := sharedmemory.Open(os.NewFile(uintptr(descriptor), "index"))
	testutil.RequireNoError(t, err)
	t.Cleanup(shared.Release)
	opened, err := OpenReader(shared)
	testutil.RequireNoError(t, err)
	return opened
}

// readerTask is a batch that a reader process decides again and again, until the next arrives.
type readerTask struct {
	Queries []model.Query
	At      model.Horizon
	// Alternating between two intervals makes the reader store to the scan caches.
	Intervals [2]model.Interval
	Expected  [2]string
}

func formatDecisions(decisions []model.Decision) (text string) {
	for _, decision := range decisions {
		text += fmt.Sprintln(stripChangedIndex(decision))
	}
	return text
}

func (task *readerTask) verifyDecisions(source *Reader) error {
	var decisions [2][]model.Decision
	for number := range decisions {
		decisions[number] = make([]model.Decision, len(task.Queries))
		source.DecideBatch(task.Queries, task.At, task.Intervals[number], decisions[number])
		if actual := formatDecisions(decisions[number]); actual != task.Expected[number] {
			return fmt.Errorf("%v at %v gives\n%s, expected\n%s", task.Queries, task.At, actual, task.Expected[number])
		}
	}
	repeated := make([]model.Decision, len(task.Queries))
	for round := range 40 {
		source.DecideBatch(task.Queries, task.At, task.Intervals[round%2], repeated)
		for position, expected := range decisions[round%2] {
			if stripChangedIndex(repeated[position]) != stripChangedIndex(expected) {
				return fmt.Errorf("%v at %v = %+v, expected %+v", task.Queries[position], task.At, repeated[position], expected)
			}
		}
	}
	return nil
}

// runReaderProcess acknowledges each task with a byte, and returns only on a wrong decision or at the end of its input.
func runReaderProcess() error {
	shared, err := sharedmemory.Open(os.NewFile(3, "index"))
	if err != nil {
		return err
	}
	source, err := OpenReader(shared)
	if err != nil {
		return err
	}
	tasks := make(chan *readerTask, 1)
	go func() {
		defer close(tasks)
		decoder := gob.NewDecoder(os.Stdin)
		for task := new(readerTask); decoder.Decode(task) == nil; task = new(readerTask) {
			tasks <- task
		}
	}()
	for task := new(readerTask); err == nil; runtime.Gosched() {
		select {
		case task = <-tasks:
			if task == nil {
				return io.EOF
			}
			if _, err := os.Stdout.WriteString("."); err != nil {
				return err
			}
		default:
		}
		err = task.verifyDecisions(source)
	}
	return err
}

type readerProcess struct {
	command *exec.Cmd
	tasks   *gob.Encoder
	replies io.Reader
}

func startReaderProcess(t *testing.T, x *Index) *readerProcess {
	command := exec.CommandContext(t.Context(), "/proc/self/exe")
	command.Env = append(os.Environ(), readerProcessVariable+"=1")
	command.ExtraFiles, command.Stderr = []*os.File{getSharedFile(x)}, os.Stderr
	input, err := command.StdinPipe()
	testutil.RequireNoError(t, err)
	output, err := command.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	return &readerProcess{command, gob.NewEncoder(input), output}
}

func (p *readerProcess) startTask(t *testing.T, task readerTask) {
	testutil.RequireNoError(t, p.tasks.Encode(task))
	_, err := p.replies.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)
}

func (p *readerProcess) sendSignal(t *testing.T, signal syscall.Signal) {
	testutil.RequireNoError(t, p.command.Process.Signal(signal))
}

func (p *readerProcess) killAndReap(t *testing.T) {
	p.sendSignal(t, syscall.SIGKILL)
	testutil.RequireEqual(t, "exit of the reader process", fmt.Sprint(p.command.Wait()), "signal: killed")
}

// drawReaderTask expects the writer's decisions, which it compares with the model.
func drawReaderTask(t *testing.T, x *Index, h *graphHistory) (task readerTask) {
	for range 4 {
		task.Queries = append(task.Queries, h.drawQuery())
	}
	for number := range task.Intervals {
		s, decisions := h.drawState(h.getLastIndex()), make([]model.Decision, len(task.Queries))
		for _, query := range task.Queries {
			compareDecisionWithGraph(t, x, s, query)
		}
		x.DecideBatch(task.Queries, s.at, s.interval, decisions)
		task.At = s.at
		task.Intervals[number], task.Expected[number] = s.interval, formatDecisions(decisions)
	}
	return task
}

// churnRecords adds and removes copies of recent records, which replaces the blocks that checks of those read.
func churnRecords(x *Index, h *graphHistory) {
	for position := 10; position < 110 && len(h.records) > 0; position++ {
		record := h.drawRecord().Record
		record.ID = newTestID(h.getLastIndex(), position)
		x.Add(record)
		x.Remove(record.ID)
		x.Reclaim(h.floors[h.getLastIndex()], 0)
	}
}

func TestReaderProcessAgreesWithModelWhilePausedAndKilled(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for seed := range uint64(2) {
		h, x := newGraphHistory(2000+seed), newSharedIndex(t)
		for range 200 {
			applyWrites(x, h.appendEntry())
		}
		process := startReaderProcess(t, x)
		for range 150 {
			process.startTask(t, drawReaderTask(t, x, h))
			time.Sleep(time.Duration(h.random.IntN(300)) * time.Microsecond)
			signal := pickOne(h.random, syscall.SIGCONT, syscall.SIGCONT, syscall.SIGSTOP, syscall.SIGSTOP, syscall.SIGSTOP, syscall.SIGKILL)
			if signal == syscall.SIGKILL {
				process.killAndReap(t)
				x.ResetExternalReaders()
				requireNoRetiredMemory(t, x, h.floors[h.getLastIndex()])
				process = startReaderProcess(t, x)
			} else {
				process.sendSignal(t, signal)
			}
			applyWrites(x, h.appendEntry())
			churnRecords(x, h)
			process.sendSignal(t, syscall.SIGCONT)
		}
		process.startTask(t, readerTask{})
		process.killAndReap(t)
	}
}

func requireNoRetiredMemory(t *testing.T, x *Index, floor model.Time) {
	for range 100 {
		x.Reclaim(floor, 0)
	}
	testutil.RequireEqual(t, "retired bytes", x.GetRetiredBytes(), 0)
}

func TestResetReleasesWhatAKilledReaderHeld(t *testing.T) {
	f := &fixture{Index: newSharedIndex(t), now: startTime}
	killed := openSecondMapping(t, f.Index).index
	killed.enterEpoch()
	var cache scanCache
	cache.version.Store(killed.cacheOwner)
	for range 1000 {
		f.Remove(f.addGrant(model.ID{}, newQuery("alice", "read", "a"), time.Hour))
	}
	if size := f.GetRetiredBytes(); size < 1000*int64(rootOffset) {
		t.Fatalf("%d bytes are retired, expected those of 1,000 grants", size)
	}
	cache.storeResult(&scanResult{}, f.Index)
	testutil.RequireEqual(t, "hit in a locked cache", cache.loadResult(&scanResult{}, 0), false)

	local := f.enterEpoch()
	f.ResetExternalReaders()
	testutil.RequireEqual(t, "local readers", local.Load(), 1)
	f.leaveEpoch(local)
	requireNoRetiredMemory(t, f.Index, f.now)
	cache.storeResult(&scanResult{}, openSecondMapping(t, f.Index).index)
	testutil.RequireEqual(t, "hit after the reset", cache.loadResult(&scanResult{}, 0), true)
}

func TestEachNewMappingAgreesWithModel(t *testing.T) {
	for seed := range uint64(4) {
		h, x := newHistory(seed), newSharedIndex(t)
		for range 3 {
			second := openSecondMapping(t, x)
			for range 300 {
				applyWrites(x, h.appendEntry())
				compareWithModel(t, second.index, h)
			}
		}
	}
}

func TestReaderFollowsGrowthAndOutlivesTheWriter(t *testing.T) {
	const grantCount = 300_000 // Enough for huge pages in the tables.
	x := newSharedIndex(t)
	second := openSecondMapping(t, x)
	for n := range grantCount {
		record, _ := getTypicalRecord(n)
		x.Add(record)
	}
	x.GetSharedMemory().Release()
	at, interval := (&fixture{index: grantCount, now: startTime}).getReadPoint()
	for n := 0; n < grantCount; n += 7 {
		record, query := getTypicalRecord(n)
		testutil.RequireEqual(t, "GrantID", second.Decide(query, at, interval).GrantID, record.ID)
	}
}

func TestOpenReaderRefusesOtherMemory(t *testing.T) {
	for _, size := range []int64{4096, SharedMemoryBytes} {
		shared, err := sharedmemory.Create("other", size)
		testutil.RequireNoError(t, err)
		if _, err := OpenReader(shared); err == nil {
			t.Errorf("OpenReader accepted %d zero bytes", size)
		}
		shared.Release()
	}
}

type smallPageMemory struct{ SharedMemory }

func (smallPageMemory) RequestHugePage(int64) {}

// BenchmarkDecideShared is the typical case of BenchmarkDecide through a second mapping.
func BenchmarkDecideShared(b *testing.B) {
	for _, hasHugePages := range []bool{true, false} {
		b.Run(fmt.Sprint("huge_pages=", hasHugePages), func(b *testing.B) {
			x := newSharedIndex(b)
			f := &fixture{Index: openSecondMapping(b, x).index, index: uint64(*benchmarkGrantCount), now: startTime}
			if !hasHugePages {
				x.arena.Memory.Shared = smallPageMemory{x.GetSharedMemory()}
			}
			for n := range *benchmarkGrantCount {
				record, _ := getTypicalRecord(n)
				x.Add(record)
			}
			measureChecks(b, f, drawQueries(*benchmarkGrantCount, getTypicalQuery), pb.Reason_ALLOWED)
		})
	}
}

// A replica reads its own shared index, and tests of its process fail at any report of the race detector.
func TestSharedIndexGrowsBesideItsOwnReader(t *testing.T) {
	const grantCount = 5000
	x, query := newSharedIndex(t), newQuery("user0", "read", "a")
	addGrant := func(number int) {
		x.Add(model.Record{
			ID: newTestID(uint64(1+number), 0), Subject: fmt.Sprint("user", number),
			ExpiresAt: startTime.Add(time.Hour),
			Permission: model.Permission{
				Actions:  []string{query.Action},
				Resource: query.Resource,
			},
		})
	}
	addGrant(0)
	finished := make(chan struct{}, 1)
	go func() {
		for number := 1; number < grantCount; number++ {
			addGrant(number)
		}
		finished <- struct{}{}
	}()
	for number := 0; len(finished) == 0; number = (number + 1) % grantCount {
		decision := x.Decide(newQuery(fmt.Sprint("user", number), query.Action, query.Resource),
			model.Horizon{Index: 1, Floor: startTime}, model.Interval{Earliest: startTime, Latest: startTime})
		testutil.RequireEqual(t, "is allowed", decision.Reason == pb.Reason_ALLOWED, number == 0)
	}
	<-finished
}
