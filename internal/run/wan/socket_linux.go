package wan

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"braid/internal/mesh"
)

// All tuning is a matter of speed, so a kernel may refuse any of it. Only the lack of BBR costs much (journal/fitting-the-machine.md).

const reno = "reno"

// bbr is a variable so that a test can ask for what the kernel lacks.
var bbr = "bbr"

// warnOfRefusal keeps the log to one line, since every lane meets the same refusal.
var warnOfRefusal sync.Once

// unsentLimit is how much may wait in a lane's socket, where nothing can overtake it.
const unsentLimit = 16 << 10

// tuneLane alternates two kinds of congestion control, since each stalls where
// the other does not: BBR stops for two round trips every ten seconds, and Reno
// is slow after a pause or a loss. The pacer holds both below the link's rate.
func tuneLane(conn net.Conn, index int) {
	if err := setCongestion(conn, []string{bbr, reno}[index%2]); err != nil {
		warnOfRefusal.Do(func() {
			slog.Warn("a link uses the system's default congestion control", "err", err, "remedy", BBRRemedy)
		})
	}
	withSocket(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimit)
	})
}

// tuneControl avoids BBR, whose pauses would look like a queue on the link.
// If Reno is refused, the lanes say so.
func tuneControl(conn net.Conn) { _ = setCongestion(conn, reno) }

// CheckBBR says why this process cannot give its links BBR.
func CheckBBR() error { return checkCongestion(bbr) }

func checkCongestion(name string) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a socket to try %s: %w", name, err)
	}
	defer unix.Close(fd)
	return chooseCongestion(fd, name)
}

func setCongestion(conn net.Conn, name string) (err error) {
	withSocket(conn, func(fd int) { err = chooseCongestion(fd, name) })
	return err
}

// chooseCongestion explains the kernel's two refusals. Only a process with CAP_NET_ADMIN makes it load a module, or may pass over the list.
func chooseCongestion(fd int, name string) error {
	switch err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); {
	case errors.Is(err, unix.ENOENT):
		return fmt.Errorf("the kernel has not loaded tcp_%s: %w", name, err)
	case errors.Is(err, unix.EPERM):
		return fmt.Errorf("net.ipv4.tcp_allowed_congestion_control does not list %s: %w", name, err)
	case err != nil:
		return fmt.Errorf("choose %s: %w", name, err)
	}
	return nil
}

// roomIn is how many more bytes the connection would send at once.
func roomIn(conn net.Conn) int {
	info := infoOf(conn)
	if info == nil {
		return math.MaxInt
	}
	return (int(info.Snd_cwnd)-int(info.Unacked))*int(info.Snd_mss) - int(info.Notsent_bytes)
}

// stranded is about how many bytes have reached the other machine, but cannot be
// read there until a lost packet before them has been sent again.
func stranded(conn net.Conn) int64 {
	info := infoOf(conn)
	if info == nil {
		return 0
	}
	return int64(info.Sacked) * int64(info.Snd_mss)
}

func infoOf(conn net.Conn) (info *unix.TCPInfo) {
	withSocket(conn, func(fd int) {
		if got, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = got
		}
	})
	return info
}

func withSocket(conn net.Conn, use func(fd int)) {
	if socket := mesh.TCP(conn); socket != nil {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}
