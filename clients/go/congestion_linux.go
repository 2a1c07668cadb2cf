package tideline

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// selectCongestionControl replaces BBR, which stalls a busy stream for 200 ms every 10 s. A failure is harmless.
func selectCongestionControl(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		current, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if !strings.HasPrefix(current, "bbr") {
			return
		}
		// Only Reno is always available to an unprivileged process.
		for _, algorithm := range []string{"cubic", "reno"} {
			if unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) == nil {
				return
			}
		}
	})
}
