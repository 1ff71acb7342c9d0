package history

import (
	"bytes"
	"hash/crc32"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

func TestConcurrentRecordsSurviveAFile(t *testing.T) {
	s := newScenario()
	g := s.addGrant("alice", "docs")
	s.addRead(g)
	h := s.newHistory(Options{})
	correct := s.addAnswer(g, allowed)
	wrong := s.addAnswer(g, revoked)
	var recorders sync.WaitGroup
	for range 4 {
		recorders.Go(func() {
			for range 5000 {
				h.RecordCheck(correct)
			}
			for range maxExampleCount {
				h.RecordCheck(wrong)
			}
		})
	}
	recorders.Wait()
	expected := h.Verify()
	if expected.CheckCount != 4*(5000+maxExampleCount) || expected.ViolationCount != 4*maxExampleCount ||
		len(expected.Violations) != maxExampleCount {
		t.Fatalf("report has %d checks, %d violations and %d examples", expected.CheckCount, expected.ViolationCount, len(expected.Violations))
	}

	data := encodePartition(t, h, "")
	if actual := verifyData(t, data); !reflect.DeepEqual(actual, expected) {
		t.Errorf("report of the file = %+v, expected %+v", actual, expected)
	}
	for _, size := range []int{0, len(data) - 1, len(data) - framePrefixSize - crc32.Size} {
		if _, err := parsePartitions(data[:size]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", size, len(data))
		}
	}
	data[len(data)/2] ^= 1
	if _, err := parsePartitions(data); err == nil {
		t.Error("a flipped bit was accepted")
	}
}

func encodePartition(t testing.TB, h *History, clockID string) []byte {
	t.Helper()
	var file bytes.Buffer
	writer := NewPartitionWriter(h, clockID, &file)
	if err := writer.MoveFullBlocks(); err != nil || len(h.checks.takeSealedBlocks()) > 0 {
		t.Fatalf("MoveFullBlocks returned %v or left blocks in memory", err)
	}
	if err := writer.FinishPartition(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func verifyData(t *testing.T, partitions ...[]byte) *Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history")
	if err := os.WriteFile(path, slices.Concat(partitions...), 0o600); err != nil {
		t.Fatal(err)
	}
	report, err := VerifyFiles(t.Context(), []string{path})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestPartitionsAreHeldToEachOthersResponses(t *testing.T) {
	for _, test := range []struct {
		clockError    time.Duration
		otherClockID  string
		expectedCount int64
	}{{4 * time.Millisecond, "other", 1}, {6 * time.Millisecond, "other", 0}, {6 * time.Millisecond, "own", 1}} {
		own := newScenario()
		g := own.addGrant("alice", "docs")
		own.addRevoke(g).End += second
		// Only the other partition proves the revoke released, 10 ms before the stale allow starts.
		other := &scenario{now: own.now, index: own.index}
		other.addCheck("bob", "mail", pb.Reason_NO_GRANT, nil)
		own.now, own.index = other.now, 1
		own.addAnswer(g, allowed)

		options := Options{ClockError: test.clockError}
		report := verifyData(t,
			encodePartition(t, own.newHistory(options), "own"), encodePartition(t, other.newHistory(options), test.otherClockID))
		if report.ViolationCount != test.expectedCount || report.CheckCount != 2 || report.WriteCount != 2 {
			t.Errorf("%+v: report = %+v, expected 2 checks and 2 writes", test, report)
		}
	}
}

func TestFloorMustNotDecreaseBetweenPartitions(t *testing.T) {
	first, later := newScenario(), &scenario{now: origin + second, index: 1}
	first.addGrant("alice", "docs")
	later.addRevokeSubject("bob")
	later.getLastWrite().Result.TimeFloor = toTimestamp(origin - second)
	report := verifyData(t, encodePartition(t, first.newHistory(Options{}), ""), encodePartition(t, later.newHistory(Options{}), ""))
	if report.ViolationCount != 1 || report.CountByKind[WrongFloor] != 1 {
		t.Errorf("report = %+v, expected one wrong floor", report)
	}
}

func FuzzParsePartitions(f *testing.F) {
	s := newScenario()
	s.addAnswer(s.addGrant("alice", "docs"), allowed)
	f.Add(encodePartition(f, s.newHistory(Options{}), "clock"))
	f.Fuzz(func(t *testing.T, data []byte) {
		partitions, err := parsePartitions(data)
		if err != nil {
			return
		}
		if doubled, err := parsePartitions(slices.Concat(data, data)); len(doubled) != 2*len(partitions) {
			t.Errorf("two copies of %d partitions gave %d and the error %v", len(partitions), len(doubled), err)
		}
	})
}
