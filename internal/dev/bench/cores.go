package bench

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/threads"
)

const (
	proxyCoreCount   = 2
	minLoadCoreCount = 2
)

// CoreRange is Count consecutive CPUs from First. The zero value pins nothing.
type CoreRange struct {
	First int `json:"first"`
	Count int `json:"count"`
}

// CoreLayout gives the servers, the delay proxy and the load generator their own CPUs.
type CoreLayout struct {
	Servers CoreRange `json:"servers"`
	Proxy   CoreRange `json:"proxy"`
	Load    CoreRange `json:"load"`
}

// PlanCores divides the CPUs from firstCore upward. The load gets the remainder, or at most
// maxLoadCoreCount if that is positive. With too few CPUs it returns the zero layout.
func PlanCores(firstCore, serverCoreCount, maxLoadCoreCount int) CoreLayout {
	var allowed unix.CPUSet
	if serverCoreCount == 0 || unix.SchedGetaffinity(0, &allowed) != nil {
		return CoreLayout{}
	}
	availableCount := 0
	for allowed.IsSet(firstCore + availableCount) {
		availableCount++
	}
	loadCoreCount := availableCount - serverCoreCount - proxyCoreCount
	if loadCoreCount < minLoadCoreCount {
		return CoreLayout{}
	}
	if maxLoadCoreCount > 0 {
		loadCoreCount = min(loadCoreCount, maxLoadCoreCount)
	}
	return CoreLayout{
		Servers: CoreRange{firstCore, serverCoreCount},
		Proxy:   CoreRange{firstCore + serverCoreCount, proxyCoreCount},
		Load:    CoreRange{firstCore + serverCoreCount + proxyCoreCount, loadCoreCount},
	}
}

// zoneProxyCoreCount is what the proxy needs in addition once it also delays every confirmation, which takes about a core for each site.
const zoneProxyCoreCount = 3

// addZoneProxyCores moves zoneProxyCoreCount CPUs from the load to the proxy, or as many as leave the load its minimum.
func (l *CoreLayout) addZoneProxyCores() {
	movedCount := min(max(l.Load.Count-minLoadCoreCount, 0), zoneProxyCoreCount)
	l.Proxy.Count += movedCount
	l.Load = CoreRange{l.Load.First + movedCount, l.Load.Count - movedCount}
}

// PinProcess restricts all threads of this process, and the children that it starts afterwards, to the range.
func (r CoreRange) PinProcess() error {
	if r.Count == 0 {
		return nil
	}
	var cores unix.CPUSet
	for offset := range r.Count {
		cores.Set(r.First + offset)
	}
	if err := threads.ConfigureAll(func(threadID int) error { return unix.SchedSetaffinity(threadID, &cores) }); err != nil {
		return fmt.Errorf("pin the process to CPUs %d to %d: %w", r.First, r.First+r.Count-1, err)
	}
	// Go polls the network only when a processor is idle, so a busy process needs spare ones.
	runtime.GOMAXPROCS(2 * r.Count)
	return nil
}
