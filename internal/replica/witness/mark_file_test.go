package witness

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/model"
)

func newMarkFileOptions(t testing.TB) MarkFileOptions {
	return MarkFileOptions{Path: filepath.Join(t.TempDir(), "mark"), ClusterID: "cluster", Node: "a1", Logger: slog.New(slog.DiscardHandler)}
}

// reopenMarkFile requires the initial mark, saves marks, and closes the file.
func reopenMarkFile(t *testing.T, options MarkFileOptions, expectedMark string, expectedIsLatest bool, marks ...string) {
	t.Helper()
	file, err := OpenMarkFile(options)
	if err != nil {
		t.Fatal(err)
	}
	if saved := file.GetInitialMark(); string(saved.Mark) != expectedMark || saved.IsLatest != expectedIsLatest {
		t.Errorf("the initial mark is %q with IsLatest = %t, expected %q with %t",
			saved.Mark, saved.IsLatest, expectedMark, expectedIsLatest)
	}
	for _, mark := range marks {
		if err := file.Save([]byte(mark), model.LogPosition{}); err != nil {
			t.Fatal(err)
		}
	}
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestSavedMarkIsLatestOnlyIfWrittenAndReadBeyondRestore(t *testing.T) {
	restorable := newMarkFileOptions(t)
	beyondRestore := restorable
	beyondRestore.IsBeyondRestore = true
	reopenMarkFile(t, restorable, "", false, "first", "second")
	reopenMarkFile(t, beyondRestore, "second", false, "third")
	reopenMarkFile(t, beyondRestore, "third", true)
	// A process without the declaration can sync its disk and crash before its first save.
	reopenMarkFile(t, restorable, "third", false)
	reopenMarkFile(t, beyondRestore, "third", false)
}

func TestForeignOrDamagedSavedMarkCountsAsNone(t *testing.T) {
	options := newMarkFileOptions(t)
	reopenMarkFile(t, options, "", false, "mark")
	otherCluster, otherNode := options, options
	otherCluster.ClusterID, otherNode.Node = "restored", "a2"
	reopenMarkFile(t, otherCluster, "", false)
	reopenMarkFile(t, otherNode, "", false)
	if err := os.WriteFile(options.Path, make([]byte, markRecordSize), 0o600); err != nil {
		t.Fatal(err)
	}
	reopenMarkFile(t, options, "", false, "next")
	reopenMarkFile(t, options, "next", false)
}

func TestOpenMarkFileRefusesALockedOrUnrelatedFile(t *testing.T) {
	options := newMarkFileOptions(t)
	first, err := OpenMarkFile(options)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := OpenMarkFile(options); err == nil || !strings.Contains(err.Error(), "no other replica") {
		t.Errorf("the second OpenMarkFile returned %v, expected a lock error", err)
	}
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(options.Path, []byte("a private key"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenMarkFile(options); err == nil || !strings.Contains(err.Error(), "not a saved mark") {
		t.Errorf("OpenMarkFile of another file returned %v, expected a refusal", err)
	}
}

func BenchmarkMarkFileSave(b *testing.B) {
	for name, isBeyondRestore := range map[string]bool{"restorable": false, "beyond restore": true} {
		b.Run(name, func(b *testing.B) {
			options := newMarkFileOptions(b)
			options.IsBeyondRestore = isBeyondRestore
			file, err := OpenMarkFile(options)
			if err != nil {
				b.Fatal(err)
			}
			defer file.Close()
			mark := make([]byte, 24)
			for b.Loop() {
				if err := file.Save(mark, model.LogPosition{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
