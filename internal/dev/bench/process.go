package bench

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// processTable caches the parent of each process, so that a sample reads the files of only the new ones.
type processTable struct {
	mutex       sync.Mutex
	parentByPID map[int]int
}

var localProcesses processTable

// listChildren does not read /proc/PID/task/TID/children, which only some kernels have.
func (t *processTable) listChildren(pid int) (children []procfs.Proc) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	processes, _ := procfs.AllProcs()
	parentByPID := make(map[int]int, len(processes))
	for _, process := range processes {
		parent, isCached := t.parentByPID[process.PID]
		if !isCached {
			stat, _ := process.Stat() // A process that is gone has no parent.
			parent = stat.PPID
		}
		parentByPID[process.PID] = parent
		if parent == pid {
			children = append(children, process)
		}
	}
	t.parentByPID = parentByPID
	return children
}

// SampleProcess returns the CPU time and memory of a local process together with its children, or zeros if it is gone.
func SampleProcess(pid int) ServerSample {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return ServerSample{}
	}
	stat, statError := process.Stat()
	status, statusError := process.NewStatus()
	if statError != nil || statusError != nil {
		return ServerSample{}
	}
	sample := ServerSample{CPUTime: getTotalCPUTime(stat), ResidentBytes: status.VmRSS, PeakResidentBytes: status.VmHWM}
	for _, child := range localProcesses.listChildren(pid) {
		childStat, _ := child.Stat()
		childStatus, _ := child.NewStatus()
		sample.CPUTime += getTotalCPUTime(childStat)
		// A child maps the executable and the shared memory of its parent, which count once.
		ownBytes := childStatus.RssAnon + childStatus.RssShmem - min(childStatus.RssShmem, status.RssShmem)
		sample.ResidentBytes += ownBytes
		sample.PeakResidentBytes += ownBytes
	}
	// The time of a child that was reaped meanwhile is missing, which would look like a restart.
	if later, err := process.Stat(); err != nil || later.CUTime != stat.CUTime || later.CSTime != stat.CSTime {
		sample.CPUTime = 0
	}
	return sample
}

// getTotalCPUTime includes the children that the process has reaped.
func getTotalCPUTime(stat procfs.ProcStat) time.Duration {
	stat.UTime += uint(stat.CUTime)
	stat.STime += uint(stat.CSTime)
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

// getOwnCPUTime excludes this process's children, among which are the servers.
func getOwnCPUTime() time.Duration {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // It fails only for an invalid argument.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
