package wan

import (
	"math"
	"net"

	"golang.org/x/sys/unix"

	"braid/internal/mesh"
)

// All tuning is a matter of speed, so a kernel may refuse any of it.

// unsentLimit is how much may wait in a lane's socket, where nothing can overtake it.
const unsentLimit = 16 << 10

// tuneLane alternates two kinds of congestion control, since each stalls where
// the other does not: BBR stops for two round trips every ten seconds, and Reno
// is slow after a pause or a loss. The pacer holds both below the link's rate.
func tuneLane(conn net.Conn, index int) {
	withSocket(conn, func(fd int) {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, []string{"bbr", "reno"}[index%2])
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimit)
	})
}

// tuneControl avoids BBR, whose pauses would look like a queue on the link.
func tuneControl(conn net.Conn) {
	withSocket(conn, func(fd int) {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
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
