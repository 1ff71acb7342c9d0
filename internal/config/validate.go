package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strconv"

	"polaris.example/grantd/internal/model"
)

// namePattern keeps a node or site name usable as a file name and in a comma-separated list.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Validate returns an error that names each invalid field and its value.
func (c *Config) Validate() error {
	problems := []error{
		validateChoice("host_clock", c.HostClock, HostClockContinuous, HostClockMayFreeze),
		validateChoice("witness_source", c.WitnessSource, WitnessSourceKernel, WitnessSourceSimulated),
		validateAddress("peer_listen", c.PeerListen),
		validateAddress("grpc_listen", c.GRPCListen),
		validateAddress("http_listen", c.HTTPListen),
		validateNodes(c.Nodes),
		ValidateConfirmerCount(c.ConfirmerCount),
		ValidateZone(c.Zone),
		c.OIDC.validateFields(),
		validateServiceAccountIssuers(c.ServiceAccountIssuers),
		validateTokenIssuers(c.TokenIssuers),
		c.validateSubjectPrefixes(),
		c.Webhook.validateFields(),
		c.SCIM.validateFields(c.OIDC),
	}
	for _, field := range append(c.listPathFields(), pathField{"cluster_id", &c.ClusterID}) {
		if *field.value == "" {
			problems = append(problems, fmt.Errorf("%s is required", field.name))
		}
	}
	if _, found := c.FindNode(c.Node); !found {
		problems = append(problems, fmt.Errorf("node %q is not an element of nodes", c.Node))
	}
	if len(c.Admins) == 0 {
		problems = append(problems, errors.New("admins is empty, expected at least one subject"))
	}
	if c.MaxClockUncertainty <= 0 {
		problems = append(problems, fmt.Errorf("max_clock_uncertainty is %s, expected a positive duration", c.MaxClockUncertainty))
	}
	if c.MaxUnconfirmedOutage != nil && *c.MaxUnconfirmedOutage <= 0 {
		problems = append(problems, fmt.Errorf("max_unconfirmed_outage is %s, expected a positive duration", c.MaxUnconfirmedOutage))
	}
	for name, address := range c.PeerAddressOverrides {
		problems = append(problems, validateAddress(fmt.Sprintf("peer_address_overrides[%q]", name), address))
	}
	return errors.Join(problems...)
}

// validateNodes checks each node, and the layout that the fault model assumes.
func validateNodes(nodes []Node) error {
	voterCount := 0
	voterCountBySite := map[string]int{}
	// No two nodes may share a name, an address or a key. A shared witness key
	// would count one clock twice in the quorum interval.
	ownerByValue := map[string]string{}
	for _, node := range nodes {
		if err := node.validateFields(); err != nil {
			return fmt.Errorf("node %q: %w", node.Name, err)
		}
		for _, value := range []string{
			"name " + node.Name, "address " + node.PeerAddress, "address " + node.GRPCAddress, "URL " + node.HTTPURL,
			fmt.Sprintf("key %x", node.PeerKey), fmt.Sprintf("key %x", node.WitnessKey),
		} {
			if owner, found := ownerByValue[value]; found {
				return fmt.Errorf("node %q: %s is already used by node %q", node.Name, value, owner)
			}
			ownerByValue[value] = node.Name
		}
		if node.Voter {
			voterCount++
			voterCountBySite[node.Site]++
		}
	}
	if err := ValidateVoterCount(voterCount); err != nil {
		return err
	}
	maxVotersPerSite := model.FaultModel{VoterCount: voterCount}.GetMaxMissingCount()
	for site, count := range voterCountBySite {
		if count > maxVotersPerSite {
			return fmt.Errorf("site %q has %d voters, expected at most %d so that a majority survives its loss", site, count, maxVotersPerSite)
		}
	}
	return nil
}

// ValidateVoterCount refuses a number of voters that no cluster can have.
func ValidateVoterCount(voterCount int) error {
	if voterCount != model.DefaultVoterCount && voterCount != model.MaxVoterCount {
		return fmt.Errorf("the cluster has %d voters, expected %d or %d", voterCount, model.DefaultVoterCount, model.MaxVoterCount)
	}
	return nil
}

func (n Node) validateFields() error {
	var urlProblem error
	if parsed, err := url.Parse(n.HTTPURL); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
		urlProblem = fmt.Errorf("http_url is %q, expected https://HOST:PORT", n.HTTPURL)
	}
	return errors.Join(
		ValidateName("name", n.Name), ValidateName("site", n.Site),
		validateAddress("peer_address", n.PeerAddress), validateAddress("grpc_address", n.GRPCAddress), urlProblem,
		validatePublicKey("peer_key", n.PeerKey), validatePublicKey("witness_key", n.WitnessKey),
	)
}

// ValidateName refuses a value that cannot name a node, a site or an agent.
func ValidateName(field, value string) error {
	if !namePattern.MatchString(value) {
		return fmt.Errorf("%s is %q, expected 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", field, value)
	}
	return nil
}

// ValidateZone accepts a name, or the empty string for no zone.
func ValidateZone(zone string) error {
	if zone == "" {
		return nil
	}
	return ValidateName("zone", zone)
}

// ValidateConfirmerCount refuses a value of confirmer_count that is out of range.
func ValidateConfirmerCount(count int) error {
	if count < 0 || count > model.MaxConfirmerCount {
		return fmt.Errorf("confirmer_count is %d, expected 0 to %d", count, model.MaxConfirmerCount)
	}
	return nil
}

func validateChoice(field, value, first, second string) error {
	if value != first && value != second {
		return fmt.Errorf("%s is %q, expected %q or %q", field, value, first, second)
	}
	return nil
}

func validateAddress(field, value string) error {
	_, port, err := net.SplitHostPort(value)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s is %q, expected HOST:PORT", field, value)
	}
	return nil
}

func validatePublicKey(field string, key []byte) error {
	if len(key) != ed25519.PublicKeySize {
		return fmt.Errorf("%s has %d bytes, expected %d", field, len(key), ed25519.PublicKeySize)
	}
	return nil
}
