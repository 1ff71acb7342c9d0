package authn

import "time"

// ranksPerHost is the number of connections after which a host's ranks repeat.
const ranksPerHost = 1 << 20

// hostRanks orders connections first by how long their host has been connected, and then by their own age.
// A client spreads one queue over its connections, so it gets timely answers only if all of them are served.
// The zero value is ready for use.
type hostRanks struct {
	hosts map[string]*connectedHost
	// lastHostNumber is a Unix time in milliseconds, so that the ranks of two listeners are comparable.
	lastHostNumber int64
}

type connectedHost struct {
	number, acceptedCount int64
	openCount             int
}

// addConnection returns the positive rank of a connection of hostName. removeConnection must follow.
func (r *hostRanks) addConnection(hostName string, acceptedAt time.Time) int64 {
	host := r.hosts[hostName]
	if host == nil {
		if r.hosts == nil {
			r.hosts = map[string]*connectedHost{}
		}
		r.lastHostNumber = max(r.lastHostNumber+1, acceptedAt.UnixMilli())
		host = &connectedHost{number: r.lastHostNumber}
		r.hosts[hostName] = host
	}
	host.openCount++
	host.acceptedCount++
	return host.number*ranksPerHost + host.acceptedCount%ranksPerHost
}

func (r *hostRanks) removeConnection(hostName string) {
	host := r.hosts[hostName]
	if host.openCount--; host.openCount == 0 {
		delete(r.hosts, hostName)
	}
}
