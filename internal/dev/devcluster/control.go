package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
)

// ErrNotRunning is wrapped by the error of a call that found no supervisor.
var ErrNotRunning = errors.New("the dev cluster is not running")

type verb string

const (
	verbUp          verb = "up"
	verbDown        verb = "down"
	verbPartition   verb = "partition"
	verbHeal        verb = "heal"
	verbAgent       verb = "agent"
	verbGetPID      verb = "get-pid"
	verbKill        verb = "kill"
	verbKillWitness verb = "kill-witness"
	verbStop        verb = "stop"
	verbStart       verb = "start"
	verbPause       verb = "pause"
	verbResume      verb = "resume"
	verbFreeze      verb = "freeze"
	verbThaw        verb = "thaw"
	verbReboot      verb = "reboot"
	verbBackupDisk  verb = "backup-disk"
	verbRestoreDisk verb = "restore-disk"
	verbWipeDisk    verb = "wipe-disk"
	verbWitness     verb = "witness"
	verbHostClock   verb = "host-clock"

	// These verbs affect only one of a replica's two processes.
	verbKillChecks   verb = "kill-checks"
	verbPauseChecks  verb = "pause-checks"
	verbPauseReplica verb = "pause-replica"
)

// request is the one JSON value that a client sends on a control connection.
type request struct {
	Verb           verb
	Node           string
	From, To       []string
	IsOneWay       bool
	WitnessFault   witness.Fault
	HostClockFault hostclock.Fault
	Agent          *AgentOptions `json:",omitempty"`
}

// response is the one JSON value that the supervisor sends once the request has taken effect.
type response struct {
	Error string
	PID   int
	Agent Agent
}

func callSupervisor(ctx context.Context, directory string, call request) (response, error) {
	var result response
	connection, err := dialSupervisor(ctx, directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return result, fmt.Errorf("%w in %s; start it with `grantd dev up`", ErrNotRunning, directory)
	}
	if err != nil {
		return result, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()

	if err = json.NewEncoder(connection).Encode(call); err == nil {
		err = json.NewDecoder(connection).Decode(&result)
	}
	if err != nil {
		return result, fmt.Errorf("send %q to the supervisor: %w", call.Verb, errors.Join(ctx.Err(), err))
	}
	if result.Error != "" {
		return result, errors.New(result.Error)
	}
	return result, nil
}

// dialSupervisor names the socket through a descriptor of its directory, which is a short path.
func dialSupervisor(ctx context.Context, directory string) (net.Conn, error) {
	parent, err := os.Open(filepath.Join(directory, runDirectory))
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	return new(net.Dialer).DialContext(ctx, "unix", fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), controlSocketName))
}

func (c *Cluster) sendRequest(ctx context.Context, call request) error {
	_, err := callSupervisor(ctx, c.Directory, call)
	return err
}

// GetReplicaPID returns the process ID of a node's replica or of an agent, or an error that says how it ended.
func (c *Cluster) GetReplicaPID(node string) (int, error) {
	result, err := callSupervisor(context.Background(), c.Directory, request{Verb: verbGetPID, Node: node})
	return result.PID, err
}

// Kill sends SIGKILL to the replica and waits for its exit.
func (c *Cluster) Kill(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbKill, Node: node})
}

// KillWitness sends SIGKILL to the witness and waits for its exit.
func (c *Cluster) KillWitness(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbKillWitness, Node: node})
}

// Stop sends SIGTERM to the replica and waits for its exit.
func (c *Cluster) Stop(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbStop, Node: node})
}

// Start starts the replica and the witness, each unless it is running. It does not wait for readiness.
func (c *Cluster) Start(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbStart, Node: node})
}

// Pause sends SIGSTOP to the replica and its check process, and waits until all threads of the replica have stopped.
func (c *Cluster) Pause(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbPause, Node: node})
}

// PauseReplica is Pause, except that the check process keeps running.
func (c *Cluster) PauseReplica(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbPauseReplica, Node: node})
}

// PauseCheckProcess sends SIGSTOP to the replica's check process, if it has one.
func (c *Cluster) PauseCheckProcess(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbPauseChecks, Node: node})
}

// KillCheckProcess sends SIGKILL to the replica's check process, if it has one.
func (c *Cluster) KillCheckProcess(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbKillChecks, Node: node})
}

// Resume sends SIGCONT to the replica and its check process.
func (c *Cluster) Resume(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbResume, Node: node})
}

// Freeze stops the node's two timebases and then all of its processes, as a hypervisor that pauses the machine does.
func (c *Cluster) Freeze(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbFreeze, Node: node})
}

// Thaw ends a Freeze, if there is one. The timebases continue from the values at which they stopped.
func (c *Cluster) Thaw(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbThaw, Node: node})
}

// Reboot kills and starts the replica and the witness, which loses the disk mark.
func (c *Cluster) Reboot(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbReboot, Node: node})
}

// BackupDisk replaces the node's backup with a crash-consistent copy of its
// data directory. A running replica is paused during the copy.
func (c *Cluster) BackupDisk(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbBackupDisk, Node: node})
}

// RestoreDisk reboots the node with its backup as the data directory.
func (c *Cluster) RestoreDisk(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbRestoreDisk, Node: node})
}

// WipeDisk reboots the node with an empty data directory.
func (c *Cluster) WipeDisk(ctx context.Context, node string) error {
	return c.sendRequest(ctx, request{Verb: verbWipeDisk, Node: node})
}

// Partition stops peer traffic from the nodes in from to those in to, and the
// reverse unless isOneWay. Partitions accumulate until Heal.
func (c *Cluster) Partition(ctx context.Context, from, to []string, isOneWay bool) error {
	return c.sendRequest(ctx, request{Verb: verbPartition, From: from, To: to, IsOneWay: isOneWay})
}

// Heal ends all partitions.
func (c *Cluster) Heal(ctx context.Context) error {
	return c.sendRequest(ctx, request{Verb: verbHeal})
}

// SetWitnessFault replaces the fault of a node's witness, also for its later starts.
func (c *Cluster) SetWitnessFault(ctx context.Context, node string, fault witness.Fault) error {
	return c.sendRequest(ctx, request{Verb: verbWitness, Node: node, WitnessFault: fault})
}

// SetHostClockFault replaces the fault of a replica's view of the host clocks, also for its later starts.
func (c *Cluster) SetHostClockFault(ctx context.Context, node string, fault hostclock.Fault) error {
	return c.sendRequest(ctx, request{Verb: verbHostClock, Node: node, HostClockFault: fault})
}
