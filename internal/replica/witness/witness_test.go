package witness

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/wire"
)

const testTimeout = 20 * time.Second

var (
	testKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testLogger = slog.New(slog.DiscardHandler)
)

// newOptions changes to a temporary directory, because socket paths are limited to 108 bytes.
func newOptions(t *testing.T) Options {
	t.Chdir(t.TempDir())
	return Options{
		ClusterID: "cluster", Node: "a1", Key: testKey, SocketPath: "witness.sock",
		Source: clock.SourceSimulated, AllowFaults: true, Logger: testLogger,
	}
}

func startWitness(t *testing.T, options Options) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, options) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("Run: %v", err)
		}
	})
	t.Cleanup(stop)
	return stop
}

func attachClient(t *testing.T, options Options) (*Client, []byte, error) {
	client := NewClient(options.SocketPath, hostclock.New(), nil, testLogger)
	t.Cleanup(client.Close)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	mark, err := client.Attach(ctx)
	return client, mark, err
}

func requireMark(t *testing.T, options Options, expected string) *Client {
	t.Helper()
	client, mark, err := attachClient(t, options)
	if err != nil || string(mark) != expected || (expected == "" && mark != nil) {
		t.Fatalf("Attach = %q, %v; expected %q", mark, err, expected)
	}
	return client
}

// startPolling returns a function that waits for the next poll that satisfies a predicate.
func startPolling(t *testing.T, client *Client) func(func(clock.Poll) bool) clock.Poll {
	polls := make(chan clock.Poll, 1000)
	var group sync.WaitGroup
	group.Go(func() { client.Run(t.Context(), func(poll clock.Poll) { polls <- poll }) })
	t.Cleanup(group.Wait)
	return func(isExpected func(clock.Poll) bool) clock.Poll {
		t.Helper()
		for timeout := time.After(testTimeout); ; {
			select {
			case poll := <-polls:
				if isExpected(poll) {
					return poll
				}
			case <-timeout:
				t.Fatal("timed out waiting for a poll")
			}
		}
	}
}

func acceptAnyPoll(clock.Poll) bool { return true }

func isCounterRunning(client *Client) bool {
	before := client.ReadClocks()
	time.Sleep(2 * time.Millisecond)
	return client.ReadClocks().Counter != before.Counter
}

func TestObservationIsSignedAndCurrent(t *testing.T) {
	options := newOptions(t)
	startWitness(t, options)
	client := requireMark(t, options, "")
	before := model.NewTime(time.Now())
	poll := startPolling(t, client)(acceptAnyPoll)
	observation := poll.Observation

	if !evidence.VerifyEd25519(testKey.Public().(ed25519.PublicKey), evidence.EncodeSignedFields(observation), observation.GetSignature()) {
		t.Error("the signature is invalid")
	}
	if !bytes.Equal(observation.GetNonce(), poll.Nonce) || observation.GetBootId() != poll.BootID {
		t.Errorf("observation %v does not answer nonce %x of boot %d", observation, poll.Nonce, poll.BootID)
	}
	if model.Time(observation.GetLatestUnixNanos()) < before || observation.GetEarliestUnixNanos() > time.Now().UnixNano() {
		t.Errorf("observation %v lies outside the poll", observation)
	}
	if info, err := os.Stat(options.SocketPath); err != nil || info.Mode().Perm() != socketMode {
		t.Errorf("socket mode = %v, %v; expected %#o", info.Mode(), err, socketMode)
	}
	if count := testing.AllocsPerRun(100, func() { client.ReadClocks() }); count != 0 {
		t.Errorf("ReadClocks allocates %v times", count)
	}
}

func TestProbesCarryTheirRoundAndStarveNoPeriodicPoll(t *testing.T) {
	options := newOptions(t)
	startWitness(t, options)
	client := requireMark(t, options, "")
	waitForPoll := startPolling(t, client)
	var round uint64
	for _, isProbe := range []bool{true, false, true} {
		waitForPoll(func(poll clock.Poll) bool {
			if poll.Round > round {
				t.Fatalf("the poll has the round %d, expected at most %d", poll.Round, round)
			}
			round++
			client.RequestProbe(round, 2*round)
			return poll.IsProbe == isProbe && poll.Round > 0 && poll.Sequence > poll.Round
		})
	}
}

func TestMarkOutlivesClientButNotWitness(t *testing.T) {
	options := newOptions(t)
	stopWitness := startWitness(t, options)
	first := requireMark(t, options, "")
	first.WriteMark(bytes.Repeat([]byte("x"), MaxMarkLength))
	first.WriteMark([]byte("second"))
	if _, _, err := attachClient(t, options); !errors.Is(err, ErrLocked) {
		t.Fatalf("Attach to a locked page = %v, expected ErrLocked", err)
	}
	first.Close()
	requireMark(t, options, "second").Close()

	stopWitness()
	startWitness(t, options)
	requireMark(t, options, "")
}

func TestClientFollowsWitnessRestart(t *testing.T) {
	options := newOptions(t)
	stopWitness := startWitness(t, options)
	client := requireMark(t, options, "")
	waitForPoll := startPolling(t, client)
	first := waitForPoll(acceptAnyPoll)

	stopWitness()
	testutil.WaitUntil(t, testTimeout, "the page is detached", func() bool { return client.counter.Load().page == nil })
	if !isCounterRunning(client) {
		t.Error("the counter stopped with the witness")
	}
	client.WriteMark([]byte("written while detached"))
	time.Sleep(50 * time.Millisecond)
	stopped := client.ReadClocks()

	startWitness(t, options)
	waitForPoll(func(poll clock.Poll) bool { return poll.BootID != first.BootID })
	resumed := client.ReadClocks()
	if progress := resumed.Counter - stopped.Counter; (progress - (resumed.Host - stopped.Host)).Abs() > time.Millisecond {
		t.Errorf("the counter jumped from %+v to %+v", stopped, resumed)
	}
	client.Close()
	requireMark(t, options, "written while detached")
}

func TestPageContinuesTheCounterOfThePreviousWitness(t *testing.T) {
	options := newOptions(t)
	stopWitness := startWitness(t, options)
	client := requireMark(t, options, "")
	waitForPoll := startPolling(t, client)
	waitForPoll(acceptAnyPoll)
	first := client.GetBoot()
	if first.PreviousID != 0 {
		t.Errorf("PreviousID of the first boot is %d, expected 0", first.PreviousID)
	}
	stopWitness()
	startWitness(t, options)
	waitForPoll(func(poll clock.Poll) bool { return poll.BootID != first.ID })
	second := client.GetBoot()
	client.Close()

	boot := requireMark(t, options, "").GetBoot()
	if boot.PreviousID != first.ID {
		t.Errorf("PreviousID is %d, expected %d", boot.PreviousID, first.ID)
	}
	// A second attachment to the first page can have changed its offset by the drift of the holdover.
	lag, expected := boot.PreviousCounterOffset-boot.CounterOffset, first.CounterOffset-second.CounterOffset
	if (lag - expected).Abs() > time.Millisecond {
		t.Errorf("the offsets of the two counters differ by %v, expected %v", lag, expected)
	}
}

func TestLateAttachReplacesStoredMark(t *testing.T) {
	options := newOptions(t)
	startWitness(t, options)
	previous := requireMark(t, options, "")
	previous.WriteMark([]byte("outdated"))
	previous.Close()

	client := NewClient(options.SocketPath, hostclock.New(), nil, testLogger)
	client.WriteMark([]byte("written before attaching"))
	startPolling(t, client)(acceptAnyPoll)
	client.Close()
	requireMark(t, options, "written before attaching")
}

// TestMarkWriterProcess is the child process of TestKilledWriterLeavesCompleteMark.
func TestMarkWriterProcess(t *testing.T) {
	socketPath := os.Getenv("GRANTD_TEST_WITNESS_SOCKET")
	if socketPath == "" {
		return
	}
	client, _, err := attachClient(t, Options{SocketPath: socketPath})
	if err != nil {
		t.Fatal(err)
	}
	var marks [][]byte
	for length := 1; length <= MaxMarkLength; length++ {
		marks = append(marks, bytes.Repeat([]byte{byte(length)}, length))
	}
	client.WriteMark(marks[0])
	fmt.Println("attached")
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		for _, mark := range marks {
			client.WriteMark(mark)
		}
	}
}

func TestKilledWriterLeavesCompleteMark(t *testing.T) {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	options := newOptions(t)
	startWitness(t, options)
	for range 10 {
		writer := exec.CommandContext(t.Context(), executable, "-test.run=^TestMarkWriterProcess$")
		writer.Env = append(os.Environ(), "GRANTD_TEST_WITNESS_SOCKET="+options.SocketPath)
		output, err := writer.StdoutPipe()
		if err = errors.Join(err, writer.Start()); err != nil {
			t.Fatal(err)
		}
		var line string
		if _, err := fmt.Fscanln(output, &line); err != nil || line != "attached" {
			t.Fatalf("the writer printed %q, %v", line, err)
		}
		if _, _, err := attachClient(t, options); !errors.Is(err, ErrLocked) {
			t.Fatalf("Attach beside a running writer = %v, expected ErrLocked", err)
		}
		_ = writer.Process.Kill()
		_ = writer.Wait()

		client, mark, err := attachClient(t, options)
		if err != nil || len(mark) == 0 || bytes.Count(mark, []byte{byte(len(mark))}) != len(mark) {
			t.Fatalf("Attach after the kill = %v, %v; expected a complete mark", mark, err)
		}
		client.Close()
	}
}

func TestFaultsReachObservationsAndCounter(t *testing.T) {
	options := newOptions(t)
	options.FaultFile = "fault.json"
	if err := os.WriteFile(options.FaultFile, []byte(`{"mode": "wrong-boot"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	startWitness(t, options)
	client := requireMark(t, options, "")
	waitForPoll := startPolling(t, client)
	if poll := waitForPoll(acceptAnyPoll); poll.Observation.GetBootId() == poll.BootID {
		t.Error("the fault file was ignored")
	}
	if err := SetFault(t.Context(), options.SocketPath, Fault{Mode: ModeFrozen}); err != nil || isCounterRunning(client) {
		t.Fatalf("SetFault = %v; expected the counter to stop", err)
	}
	if err := SetFault(t.Context(), options.SocketPath, Fault{Offset: 2 * time.Hour}); err != nil || !isCounterRunning(client) {
		t.Fatalf("SetFault = %v; expected the counter to run", err)
	}
	waitForPoll(func(poll clock.Poll) bool {
		return poll.Observation.GetEarliestUnixNanos() > time.Now().Add(time.Hour).UnixNano()
	})
}

func TestRefusals(t *testing.T) {
	options := newOptions(t)
	options.AllowFaults = false
	startWitness(t, options)
	requireMark(t, options, "")
	unknownSource, occupiedPath := options, options
	unknownSource.Source = "gps"
	occupiedPath.SocketPath = "regular-file"
	if err := os.WriteFile(occupiedPath.SocketPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for expected, err := range map[string]error{
		"--allow-faults":         SetFault(t.Context(), options.SocketPath, Fault{Mode: ModeSilent}),
		`mode "loud"`:            SetFault(t.Context(), options.SocketPath, Fault{Mode: "loud"}),
		"uncertainty -1s":        SetFault(t.Context(), options.SocketPath, Fault{Uncertainty: -time.Second}),
		"drift_ppm -2e+06":       SetFault(t.Context(), options.SocketPath, Fault{DriftPPM: -2e6}),
		"another witness":        Run(t.Context(), options),
		`source "gps"`:           Run(t.Context(), unknownSource),
		"address already in use": Run(t.Context(), occupiedPath),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

func TestAttachEndsWithContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := NewClient(newOptions(t).SocketPath, hostclock.New(), nil, testLogger).Attach(ctx)
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Attach without a witness = %v, expected context.DeadlineExceeded", err)
	}
}

func TestCounterReadsAreNotTorn(t *testing.T) {
	sharedPage, file, err := createPage(1)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	// Each version maps reference 0 to value 0; a mix of two versions does not.
	var writer sync.WaitGroup
	writer.Go(func() {
		for base := range time.Duration(200_000) {
			sharedPage.writeCounter(clock.LinearClock{BaseReference: base, BaseValue: base, Rate: 1})
		}
	})
	defer writer.Wait()
	for range 200_000 {
		if value := sharedPage.readCounter(0); value != 0 {
			t.Fatalf("readCounter(0) = %v, expected 0", value)
		}
	}
}

func TestConvertTimex(t *testing.T) {
	expected := newInterval(time.Unix(100, 250_000_000), 5*time.Millisecond)
	for _, timex := range []unix.Timex{
		{Time: unix.Timeval{Sec: 100, Usec: 250_000}, Maxerror: 4000},
		{Time: unix.Timeval{Sec: 100, Usec: 250_000_000}, Maxerror: 4000, Status: unix.STA_NANO},
	} {
		if interval, err := convertTimex(unix.TIME_OK, &timex); err != nil || interval != expected {
			t.Errorf("convertTimex(%+v) = %v, %v; expected %v", timex, interval, err, expected)
		}
		if _, err := convertTimex(unix.TIME_ERROR, &timex); !errors.Is(err, errUnsynchronized) {
			t.Errorf("convertTimex(TIME_ERROR) = %v, expected errUnsynchronized", err)
		}
		timex.Status |= unix.STA_UNSYNC
		if _, err := convertTimex(unix.TIME_OK, &timex); !errors.Is(err, errUnsynchronized) {
			t.Errorf("convertTimex(STA_UNSYNC) = %v, expected errUnsynchronized", err)
		}
	}
}

func FuzzHandleRequest(f *testing.F) {
	for _, request := range []*wire.WitnessRequest{
		{Id: 1, Body: &wire.WitnessRequest_Attach{Attach: true}},
		{Id: 2, Body: &wire.WitnessRequest_Nonce{Nonce: make([]byte, nonceLength)}},
		{Id: 3, Body: &wire.WitnessRequest_Fault{Fault: []byte(`{"offset":-7200000000000,"drift_ppm":1e5,"uncertainty":5,"mode":"replay"}`)}},
	} {
		packet, _ := request.MarshalVT()
		f.Add(packet)
	}
	witness, err := newServer(Options{Key: testKey, Source: clock.SourceSimulated, AllowFaults: true, Logger: testLogger})
	if err != nil {
		f.Fatal(err)
	}
	defer witness.pageFile.Close()
	f.Fuzz(func(t *testing.T, packet []byte) {
		witness.handleRequest(t.Context(), packet, nil)
		observation, err := witness.observeTime(make([]byte, nonceLength))
		if err != nil || observation.GetEarliestUnixNanos() > observation.GetLatestUnixNanos() {
			t.Errorf("observeTime = %v, %v", observation, err)
		}
	})
}

func BenchmarkReadClocks(b *testing.B) {
	sharedPage, file, err := createPage(1)
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	client := NewClient("", hostclock.New(), nil, testLogger)
	client.switchCounter(sharedPage)
	for b.Loop() {
		client.ReadClocks()
	}
}
