package resources

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// ReadMemoryLimit returns the size of RAM, or the lowest limit of the process's cgroups if that is less.
func ReadMemoryLimit() (uint64, error) {
	capacity, err := findLowestCapacity("/", func(a, b Capacity) int { return cmp.Compare(a.TotalBytes, b.TotalBytes) })
	return capacity.TotalBytes, err
}

// readMemoryCapacity describes the machine or the process's enclosing cgroup, whichever has the least available.
func readMemoryCapacity(root string) (Capacity, error) {
	return findLowestCapacity(root, func(a, b Capacity) int { return cmp.Compare(a.AvailableBytes, b.AvailableBytes) })
}

// findLowestCapacity returns the minimum by compare of the machine and each enclosing cgroup v2 that has a limit.
func findLowestCapacity(root string, compare func(a, b Capacity) int) (Capacity, error) {
	proc, err := procfs.NewFS(filepath.Join(root, "proc"))
	if err != nil {
		return Capacity{}, err
	}
	machine, err := proc.Meminfo()
	if err != nil || machine.MemTotalBytes == nil || machine.MemAvailableBytes == nil {
		return Capacity{}, errors.Join(err, errors.New("/proc/meminfo lacks MemTotal or MemAvailable"))
	}
	capacity := Capacity{*machine.MemTotalBytes, *machine.MemAvailableBytes}
	for group := filepath.Join("/", readField(filepath.Join(root, "proc/self/cgroup"), "0::")); ; group = filepath.Dir(group) {
		limited := readGroupCapacity(filepath.Join(root, "sys/fs/cgroup", group))
		if limited.TotalBytes > 0 && compare(limited, capacity) < 0 {
			capacity = limited
		}
		if group == filepath.Dir(group) {
			return capacity, nil
		}
	}
}

// readGroupCapacity returns a TotalBytes of 0 for a cgroup without a limit. The page cache counts as available.
func readGroupCapacity(directory string) Capacity {
	readBytes := func(name, prefix string) uint64 {
		value, _ := strconv.ParseUint(readField(filepath.Join(directory, name), prefix), 10, 64) // "max" and an absent field are 0.
		return value
	}
	limitBytes, usedBytes := readBytes("memory.max", ""), readBytes("memory.current", "")
	usedBytes -= min(usedBytes, readBytes("memory.stat", "active_file ")+readBytes("memory.stat", "inactive_file "))
	return Capacity{limitBytes, limitBytes - min(limitBytes, usedBytes)}
}

// readField returns the rest of the first line of path that starts with prefix, or "" if the file or the line is absent.
func readField(path, prefix string) string {
	content, _ := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		if value, found := strings.CutPrefix(line, prefix); found {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
