package storage_test

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage"
)

// The benchmarks here use the directory that BenchmarkChurn kept. Run each by
// itself with -benchtime=1x. journal/decisions/restart.md has results.

func reportDuration(b *testing.B, unit string, run func()) {
	start := time.Now()
	run()
	b.ReportMetric(time.Since(start).Seconds(), unit)
}

func reportPeakMemory(b *testing.B) {
	b.ReportMetric(float64(readUsage(b).Maxrss)/1024, "max-rss-MiB")
}

func readAllocatedBytes() uint64 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.TotalAlloc
}

// restartDisk has a log to replay if the process that wrote the directory was killed.
func restartDisk(b *testing.B) (disk *storage.Disk) {
	if *churnDirectory == "" {
		b.Skip("-churn-directory is not set")
	}
	reportDuration(b, "open-s", func() { disk = openChurnDisk(b, *churnDirectory) })
	reportDuration(b, "replay-s", func() {
		_, err := disk.ApplyCommitted()
		testutil.RequireNoError(b, err)
	})
	b.ReportMetric(float64(disk.GetMachine().GetGrantCount()), "grants")
	return disk
}

func BenchmarkRestart(b *testing.B) {
	restartDisk(b)
	reportPeakMemory(b)
}

// BenchmarkRestore replaces the state with an image of itself, as a replica with
// a full but outdated disk does. The image passes through a file, so the export
// and the import, which overlap between two replicas, are timed separately.
func BenchmarkRestore(b *testing.B) {
	disk := restartDisk(b)
	image, err := os.Create(filepath.Join(b.TempDir(), "image"))
	testutil.RequireNoError(b, err)
	defer image.Close()
	startCPUTime, startBytes := readCPUTime(b), readAllocatedBytes()
	reportDuration(b, "export-s", func() { testutil.RequireNoError(b, disk.WriteImage(image)) })
	b.ReportMetric((readCPUTime(b) - startCPUTime).Seconds(), "export-cpu-s")
	b.ReportMetric(float64(readAllocatedBytes()-startBytes)/1e6, "export-allocated-MB")
	imageSize, err := image.Seek(0, io.SeekCurrent)
	testutil.RequireNoError(b, err)
	b.ReportMetric(float64(imageSize)/1e6, "image-MB")
	reportDuration(b, "install-s", func() {
		transfer, err := disk.ReadTransfer(io.NewSectionReader(image, 0, imageSize))
		testutil.RequireNoError(b, err)
		_, err = disk.Install(transfer, disk.GetMetadata())
		testutil.RequireNoError(b, err)
	})
	reportPeakMemory(b)
}
