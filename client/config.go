package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// Defaults of the durations in [Config].
const (
	DefaultCheckTimeout = 3 * time.Second
	DefaultCallTimeout  = 10 * time.Second
	DefaultHedgeDelay   = 3 * time.Millisecond

	DefaultSessionGracePeriod  = 5 * time.Second
	DefaultSessionExpiryMargin = 250 * time.Millisecond
)

// MinSessionGracePeriod leaves a session time to move to another replica.
const MinSessionGracePeriod = time.Second

// Endpoint is the gRPC address of one replica.
type Endpoint struct {
	// Address is host:port.
	Address string
	// Site is the replica's site; empty if unknown.
	Site string
}

// Config configures a [Client]. Endpoints and one of CAFile, TLSConfig and Plaintext are required.
type Config struct {
	// Endpoints lists replicas. Discovery adds the others.
	Endpoints []Endpoint
	// Site is the caller's site, whose replicas are preferred. Other replicas
	// are ranked by measured round trip.
	Site string

	// CAFile, CertFile and KeyFile are the PEM files of the cluster's CA and of
	// the caller's certificate and key. They are reloaded when they change.
	CAFile, CertFile, KeyFile string
	// TLSConfig, from [NewTLSConfig], replaces the three files. Clients can share one. Its
	// GetClientCertificate, if set, is also called about once a second with an empty request,
	// and a new certificate replaces the client's connections.
	TLSConfig *tls.Config
	// Plaintext connects without TLS, to "grantd test-server" or an agent. It implies DisableDiscovery.
	// Every endpoint must be a loopback address, unless Dial is set.
	Plaintext bool
	// Retirements, from the TrustRecord of an earlier status, are server keys to refuse from the start.
	// The client also fetches them from the replicas about once a minute.
	Retirements []*pb.ServerKeyRetirement
	// GetToken, if set, supplies a bearer token. It is called for each call and about
	// once a second, so it must cache; see [UseTokenSource] and [UseTokenFile].
	GetToken func(ctx context.Context) (string, error)
	// Dial, if set, opens the connection to an endpoint's address in place of TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	// DisableDiscovery restricts the client to Endpoints. Set it if the addresses
	// that the replicas advertise are not the ones that this caller must dial.
	DisableDiscovery bool
	// DisableRemoteStandby postpones connections to other sites until a request
	// needs one or a session is registered. It saves one idle connection per site, and is off by default
	// because the first failover then waits for a handshake. Set it in short-lived
	// processes and load generators. See journal/decisions/sdk-failover.md.
	DisableRemoteStandby bool
	// UnaryChecks sends each check as a unary call, for proxies that balance or
	// log by request. It is off by default because it costs over 20 times the CPU
	// under load and offers the replica no caller timebase. See journal/decisions/sdk-failover.md.
	UnaryChecks bool

	// CheckTimeout bounds a check, including all of its attempts.
	CheckTimeout time.Duration
	// CallTimeout bounds any other call whose context has no deadline. BatchWrite
	// gets 5 ms more for each of its writes, and for each in the client's earlier batches.
	CallTimeout time.Duration
	// HedgeDelay is how much longer than usual a replica may take over a check
	// before a second replica is asked.
	HedgeDelay time.Duration

	// SessionGracePeriod is how long a session lasts after the cluster last confirmed it. A client
	// that is cut off can miss a revoke for that long. See [Client.StartSession].
	SessionGracePeriod time.Duration
	// SessionExpiryMargin is how long before its expiry a session ends, so that the work has stopped by then.
	SessionExpiryMargin time.Duration
}

// resolveSettings validates the configuration, fills in the defaults and loads the PEM files.
func (c Config) resolveSettings() (Config, error) {
	if len(c.Endpoints) == 0 {
		return c, newInvalidError("Endpoints", "at least one endpoint is required")
	}
	c.Endpoints = slices.Clone(c.Endpoints)
	for i, endpoint := range c.Endpoints {
		host, _, err := net.SplitHostPort(endpoint.Address)
		if err != nil {
			return c, newInvalidError(fmt.Sprintf("Endpoints[%d]", i), "%q is not host:port", endpoint.Address)
		}
		if c.Plaintext && c.Dial == nil && host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return c, newInvalidError(fmt.Sprintf("Endpoints[%d]", i), "%q is not a loopback address, so it requires TLS", endpoint.Address)
		}
	}
	if min(c.CheckTimeout, c.CallTimeout, c.HedgeDelay) < 0 {
		return c, newError(ReasonInvalidArgument, "CheckTimeout %v, CallTimeout %v and HedgeDelay %v must not be negative",
			c.CheckTimeout, c.CallTimeout, c.HedgeDelay)
	}
	c.SessionGracePeriod = cmp.Or(c.SessionGracePeriod, DefaultSessionGracePeriod)
	if c.SessionGracePeriod < MinSessionGracePeriod {
		return c, newInvalidError("SessionGracePeriod", "%v is below the minimum of %v", c.SessionGracePeriod, MinSessionGracePeriod)
	}
	c.SessionExpiryMargin = cmp.Or(c.SessionExpiryMargin, DefaultSessionExpiryMargin)
	if c.SessionExpiryMargin < 0 {
		return c, newInvalidError("SessionExpiryMargin", "%v must not be negative", c.SessionExpiryMargin)
	}
	// Sums with longer durations could overflow.
	c.SessionGracePeriod, c.SessionExpiryMargin = min(c.SessionGracePeriod, maxClockOffset), min(c.SessionExpiryMargin, maxClockOffset)
	c.CheckTimeout = cmp.Or(c.CheckTimeout, DefaultCheckTimeout)
	c.CallTimeout = cmp.Or(c.CallTimeout, DefaultCallTimeout)
	c.HedgeDelay = cmp.Or(c.HedgeDelay, DefaultHedgeDelay)
	if c.Plaintext {
		if c.TLSConfig != nil || cmp.Or(c.CAFile, c.CertFile, c.KeyFile) != "" {
			return c, newInvalidError("Plaintext", "it excludes a CA file, a certificate and a TLS configuration")
		}
		// No handshake uses the empty configuration, which only spares the client's other code a nil check.
		c.DisableDiscovery, c.TLSConfig = true, &tls.Config{MinVersion: tls.VersionTLS13}
	}
	if c.TLSConfig != nil {
		return c, nil
	}
	var err error
	c.TLSConfig, err = NewTLSConfig(c.CAFile, c.CertFile, c.KeyFile)
	return c, err
}
