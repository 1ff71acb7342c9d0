package devcluster

import (
	"errors"
	"slices"
	"time"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/delayproxy"
	"polaris.example/grantd/internal/ops/deployment"
)

// link is the connections that one replica dials to another. A replica sends
// only on connections that it dialed, so blocking one link drops exactly the
// messages of one direction.
type link struct{ from, to string }

// network holds the ports of all nodes and the proxies between them.
type network struct {
	// nodes lists the voters, then the check replicas.
	nodes           []deployment.NodeSpec
	endpointsByNode map[string]Node
	// proxiesByLink has a proxy for each ordered pair of nodes, also within a site.
	proxiesByLink map[link]*delayproxy.Proxy
	// proxies also includes those for clients at other sites, which no partition blocks.
	proxies []*delayproxy.Proxy
	ports   *portAllocator
	// hasDirectSiteLinks is true if proxiesByLink lacks the pairs within a site.
	hasDirectSiteLinks bool
}

func startNetwork(options Options) (*network, error) {
	ports, err := newPortAllocator(portsPath)
	if err != nil {
		return nil, err
	}
	n := &network{endpointsByNode: map[string]Node{}, proxiesByLink: map[link]*delayproxy.Proxy{}, ports: ports}
	n.hasDirectSiteLinks = options.HasDirectSiteLinks
	for _, node := range options.ListNodes() {
		err = errors.Join(err, n.addNode(node.Name, node.Site))
	}
	for _, target := range n.nodes {
		if err == nil {
			err = errors.Join(n.startPeerProxies(target, options), n.startClientProxies(target, options))
		}
	}
	if err == nil {
		err = config.WriteJSON(portsPath, ports.portsByName)
	}
	if err != nil {
		n.closeProxies()
		return nil, err
	}
	return n, nil
}

func (n *network) addNode(name, site string) error {
	grpcPort, grpcError := n.ports.reservePort(name + " grpc")
	httpPort, httpError := n.ports.reservePort(name + " http")
	peerPort, peerError := n.ports.reservePort(name + " peer")
	n.nodes = append(
		n.nodes,
		deployment.NodeSpec{Name: name, Site: site, Host: loopbackHost, GRPCPort: grpcPort, HTTPPort: httpPort, PeerPort: peerPort},
	)
	return errors.Join(grpcError, httpError, peerError)
}

func (n *network) startPeerProxies(target deployment.NodeSpec, options Options) error {
	for _, source := range n.nodes {
		if source.Name == target.Name || source.Site == target.Site && options.HasDirectSiteLinks {
			continue
		}
		roundTrip := options.GetRoundTrip(source.Site, target.Site)
		if source.Site == target.Site {
			roundTrip = options.ZoneRoundTrip
		}
		proxy, err := n.startProxy(target.Name+" peer from "+source.Name, target.PeerPort, roundTrip)
		if err != nil {
			return err
		}
		n.proxiesByLink[link{source.Name, target.Name}] = proxy
	}
	return nil
}

func (n *network) startClientProxies(target deployment.NodeSpec, options Options) error {
	consolePort, err := n.ports.reservePort(target.Name + " console")
	if err != nil {
		return err
	}
	endpoints := target.GetEndpoints()
	endpoints.ConsoleAddress = getLoopbackAddress(consolePort)
	endpoints.GRPCAddressBySite = map[string]string{target.Site: endpoints.GRPCAddress}
	endpoints.HTTPURLBySite = map[string]string{target.Site: endpoints.HTTPURL}
	for _, site := range Sites {
		if site == target.Site {
			continue
		}
		roundTrip := options.GetRoundTrip(site, target.Site)
		grpcProxy, grpcError := n.startProxy(target.Name+" grpc from "+site, target.GRPCPort, roundTrip)
		httpProxy, httpError := n.startProxy(target.Name+" http from "+site, target.HTTPPort, roundTrip)
		if err := errors.Join(grpcError, httpError); err != nil {
			return err
		}
		endpoints.GRPCAddressBySite[site] = grpcProxy.GetAddress()
		endpoints.HTTPURLBySite[site] = "https://" + httpProxy.GetAddress()
	}
	n.endpointsByNode[target.Name] = endpoints
	return nil
}

func (n *network) startProxy(portName string, targetPort int, roundTrip time.Duration) (*delayproxy.Proxy, error) {
	port, err := n.ports.reservePort(portName)
	if err != nil {
		return nil, err
	}
	proxy, err := delayproxy.Listen(getLoopbackAddress(port), getLoopbackAddress(targetPort), roundTrip)
	if err != nil {
		return nil, err
	}
	n.proxies = append(n.proxies, proxy)
	return proxy, nil
}

// getPeerAddresses returns, for each other node, the proxy through which source dials it.
func (n *network) getPeerAddresses(source string) map[string]string {
	addresses := map[string]string{}
	for key, proxy := range n.proxiesByLink {
		if key.from == source {
			addresses[key.to] = proxy.GetAddress()
		}
	}
	return addresses
}

func (n *network) listNodeNames() []string {
	names := make([]string, len(n.nodes))
	for index, node := range n.nodes {
		names[index] = node.Name
	}
	return names
}

func (n *network) blockLinks(from, to []string) {
	for key, proxy := range n.proxiesByLink {
		if slices.Contains(from, key.from) && slices.Contains(to, key.to) {
			proxy.SetBlocked(true)
		}
	}
}

func (n *network) healPartitions() {
	for _, proxy := range n.proxiesByLink {
		proxy.SetBlocked(false)
	}
}

func (n *network) closeProxies() {
	for _, proxy := range n.proxies {
		_ = proxy.Close()
	}
	n.ports.releasePorts()
}
