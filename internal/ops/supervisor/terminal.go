package supervisor

import (
	"errors"
	"os/signal"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// terminal is the controlling terminal. Without one, its descriptor is -1 and its methods do nothing.
type terminal struct {
	descriptor int
	// state is nil unless the process started in the foreground.
	state *term.State
}

func openTerminal() (t terminal) {
	t.descriptor, _ = unix.Open("/dev/tty", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if t.isForeground() {
		t.state, _ = term.GetState(t.descriptor)
	}
	return t
}

func (t terminal) getForegroundGroup() (int, error) {
	group, err := unix.IoctlGetUint32(t.descriptor, unix.TIOCGPGRP)
	return int(group), err
}

func (t terminal) isForeground() bool {
	group, err := t.getForegroundGroup()
	return err == nil && group == unix.Getpgrp()
}

// restoreState undoes what a killed shell or editor leaves behind: a dead foreground group and, with restoresModes, raw mode.
func (t terminal) restoreState(restoresModes bool) {
	if t.state == nil {
		return
	}
	if group, err := t.getForegroundGroup(); err == nil && errors.Is(unix.Kill(-group, 0), unix.ESRCH) {
		signal.Ignore(unix.SIGTTOU)
		_ = unix.IoctlSetPointerInt(t.descriptor, unix.TIOCSPGRP, unix.Getpgrp())
	}
	if restoresModes && t.isForeground() {
		_ = term.Restore(t.descriptor, t.state)
	}
}
