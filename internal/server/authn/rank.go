package authn

// hostRanks gives each connection a rank: first by how long its host has been connected, and then by its own age.
// A client spreads one queue over its connections, so it gets timely answers only if all of them are served.
type hostRanks struct {
	hosts      map[string]*connectedHost
	lastNumber int64
}

type connectedHost struct {
	connectionCount int
	firstRank       int64
	acceptedCount   int64
}

// ranksPerHost is the number of connections after which a host's ranks repeat.
const ranksPerHost = 1 << 22

// addConnection returns a positive rank.
func (r *hostRanks) addConnection(address string) int64 {
	host := r.hosts[address]
	if host == nil {
		r.lastNumber++
		host = &connectedHost{firstRank: r.lastNumber * ranksPerHost}
		r.hosts[address] = host
	}
	host.connectionCount++
	host.acceptedCount++
	return host.firstRank + host.acceptedCount%ranksPerHost
}

func (r *hostRanks) removeConnection(address string) {
	host := r.hosts[address]
	host.connectionCount--
	if host.connectionCount == 0 {
		delete(r.hosts, address)
	}
}
