// Package bench generates open-loop load, measures it and records it for the history checker.
//
// A Driver runs a Workload against a Target. Arrivals are Poisson, and latency
// counts from the scheduled send, so a stalled server or generator shows in the
// figures instead of slowing the load. Run adds what the command line needs: the
// phases of a benchmark, fault injection, the saturation search and verification.
package bench

import (
	"context"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

// Interface selects the transport of checks.
type Interface string

// The interfaces of grantd.
const (
	InterfaceSDK   Interface = "sdk"   // coalesced on a CheckStream
	InterfaceGRPC  Interface = "grpc"  // one unary call per check
	InterfaceJSON  Interface = "json"  // one HTTPS request per check
	InterfaceBatch Interface = "batch" // waiting checks in one BatchCheck call
	// InterfaceInProcess is package localcheck. Each connection holds a copy of all grants.
	InterfaceInProcess Interface = "in-process"
)

// Site is a location of clients. Its share of the load is its share of the replicas.
type Site struct {
	Name         string
	ReplicaCount int
	// StandbyCount is how many connections each client keeps to other sites.
	StandbyCount int
}

// Target is a system under load.
type Target interface {
	GetSites() []Site
	// GetCaller returns the subject that writes. It holds the grants that the workload delegates.
	GetCaller() string
	// NewChecker returns a ready client with one connection to each replica of site.
	NewChecker(ctx context.Context, site string, transport Interface) (Checker, error)
	NewWriter(ctx context.Context, site string) (Writer, error)
	// SampleServers returns the cumulative counters of the servers that it can reach.
	SampleServers(ctx context.Context) []ServerSample
}

// Checker is one client that sends checks.
type Checker interface {
	// CheckAsync does not block, and calls done exactly once, within a few seconds.
	CheckAsync(query client.Query, done func(client.Decision, error))
	Close() error
}

// Writer is one client that sends writes and reads. It is safe for concurrent use.
type Writer interface {
	// Write returns one result per write. Grant IDs must be at most 31 bytes long.
	Write(ctx context.Context, writes []*pb.Write) ([]*pb.WriteResult, error)
	GetGrant(ctx context.Context, request *pb.GetGrantRequest) (*pb.GetGrantResponse, error)
	Close() error
}

// ServerSample holds the counters of one server process. A restart resets them, and unknown ones are zero.
type ServerSample struct {
	Name, Site                                             string
	CPUTime                                                time.Duration
	ResidentBytes, PeakResidentBytes                       uint64
	LeaseCheckCount, ConfirmedCheckCount, QuorumCheckCount uint64
}
