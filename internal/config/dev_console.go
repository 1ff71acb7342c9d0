package config

import (
	"fmt"
	"net"
)

// DevConsoleKeyPath is the URL path at which a browser presents the dev console's key.
const DevConsoleKeyPath = "/console/sign-in/key"

// DevConsole configures the console of a dev cluster, at which anyone with a key can be any subject.
type DevConsole struct {
	// Listen is a loopback address for plain HTTP. If it is empty, there is no dev console.
	Listen  string
	KeyFile string
}

// ValidateDevConsole accepts only a cluster that cannot be in production: one that
// is wholly on this machine's loopback interface, and whose clocks are simulated.
func (c *Config) ValidateDevConsole() error {
	if c.WitnessSource != WitnessSourceSimulated {
		return fmt.Errorf("the dev console is only for `grantd dev up`, and witness_source is %q", c.WitnessSource)
	}
	addresses := []string{c.DevConsole.Listen, c.PeerListen, c.GRPCListen, c.HTTPListen}
	for _, node := range c.Nodes {
		addresses = append(addresses, node.PeerAddress, node.GRPCAddress)
	}
	for _, address := range addresses {
		if host, _, err := net.SplitHostPort(address); err != nil || !IsLoopbackHost(host) {
			return fmt.Errorf("the dev console is only for `grantd dev up`, and the address %q is not on the loopback interface", address)
		}
	}
	return nil
}
