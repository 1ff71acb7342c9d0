package peer

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// replaceBBR selects a loss-based congestion control for a socket that would use BBR. It must run before connect or listen.
//
// About every 10 s, BBR measures the round trip by limiting a connection to four packets in flight for at least 200 ms.
// Between distant sites, messages then wait long enough to end leases. See journal/bugs/bbr-stalls-peer-connections.md.
func replaceBBR(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		current, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if err != nil || !strings.HasPrefix(current, "bbr") {
			return
		}
		// net.ipv4.tcp_allowed_congestion_control may exclude CUBIC. It always includes Reno.
		for _, algorithm := range []string{"cubic", "reno"} {
			if unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) == nil {
				return
			}
		}
	})
}
