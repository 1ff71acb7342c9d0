package supervisor

import (
	"bytes"
	"errors"
	"os"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// maxNewestCount bounds the IDs that killNewestDescendants tries.
const maxNewestCount = 256

// listDescendants returns the IDs of the descendants of this subreaper, parents before their children.
//
// Reading a parent costs many times as much as reading a session. A session other than this process's
// has only descendants or none, so one process that is not a descendant rules out all of its session.
func listDescendants() []int {
	search := newDescendantSearch()
	ownSession, _ := unix.Getsid(0)
	isUnrelatedSession := map[int]bool{}
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		session, _ := unix.Getsid(process.PID)
		if !isUnrelatedSession[session] && search.findRelation(process.PID) == unrelated {
			isUnrelatedSession[session] = session >= 0 && session != ownSession
		}
	}
	return search.descendantIDs
}

// killNewestDescendants kills each of the most recently created descendants as soon as it has found it. A process that keeps
// replacing itself by its child is gone before a scan of /proc ends. This takes less time than one fork, which a pending SIGKILL aborts.
func killNewestDescendants() {
	search := newDescendantSearch()
	// The last field is the latest ID that the kernel has allocated in this PID namespace.
	content, _ := os.ReadFile("/proc/loadavg")
	lastID, _ := strconv.Atoi(string(bytes.TrimSpace(content[bytes.LastIndexByte(content, ' ')+1:])))
	for id := lastID; id > max(0, lastID-maxNewestCount); id-- {
		if errors.Is(unix.Tgkill(id, id, 0), unix.ESRCH) {
			continue // /proc also resolves the ID of a thread.
		}
		// Its ancestors come first, or a shell would go on to its next command.
		search.descendantIDs = nil
		search.findRelation(id)
		for _, foundID := range search.descendantIDs {
			signalProcess(foundID, unix.SIGKILL)
		}
	}
}

// signalProcess extends SIGKILL to the process group, which is atomic with fork, if its session has only descendants.
func signalProcess(id int, signal unix.Signal) {
	if group, err := unix.Getpgid(id); err == nil && group > 1 && signal == unix.SIGKILL {
		ownSession, _ := unix.Getsid(0)
		session, err := unix.Getsid(id)
		// The process can have left this session, and the group, since the first read.
		if presentGroup, _ := unix.Getpgid(id); err == nil && session != ownSession && presentGroup == group {
			_ = unix.Kill(-group, signal)
		}
	}
	_ = unix.Kill(id, signal)
}

type relation int

const (
	// exited is the relation of a process that has been reaped.
	exited relation = iota
	unrelated
	descendant
)

type descendantSearch struct {
	relations     map[int]relation
	descendantIDs []int
}

func newDescendantSearch() descendantSearch {
	return descendantSearch{relations: map[int]relation{0: unrelated, os.Getpid(): descendant}}
}

func (s *descendantSearch) findRelation(id int) relation {
	if known, isKnown := s.relations[id]; isKnown {
		return known
	}
	s.relations[id] = exited
	// A process gets another parent if its own exits between the two reads.
	for previousID := -1; s.relations[id] == exited; {
		parentID, err := readParentID(id)
		if err != nil || parentID == previousID {
			break
		}
		s.relations[id], previousID = s.findRelation(parentID), parentID
	}
	if s.relations[id] == descendant {
		s.descendantIDs = append(s.descendantIDs, id)
	}
	return s.relations[id]
}

// readParentID parses one field of /proc/ID/stat. Package procfs parses all of them, at several times the cost.
func readParentID(id int) (int, error) {
	descriptor, err := unix.Open("/proc/"+strconv.Itoa(id)+"/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	var buffer [256]byte
	size, err := unix.Read(descriptor, buffer[:])
	if err != nil {
		return 0, err
	}
	// The line is "ID (NAME) STATE PARENT ...", and NAME can contain any character.
	line := buffer[:size]
	fields := bytes.SplitN(line[bytes.LastIndexByte(line, ')')+1:], []byte(" "), 4)
	if len(fields) < 4 {
		return 0, unix.ESRCH
	}
	return strconv.Atoi(string(fields[2]))
}
