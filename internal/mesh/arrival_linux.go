package mesh

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// TimeArrivals has the kernel note when a connection's packets arrive. The function that it returns says when
// the last bytes that were read did so, or gives the present if that is unknown. A busy machine may get round to reading
// them far later. Only the goroutine that reads the connection may call either.
func TimeArrivals(c net.Conn) (arrived func() time.Time) {
	r := new(timedReader)
	if tcp := TCP(c); tcp != nil {
		if raw, err := tcp.SyscallConn(); err == nil {
			// If the kernel refuses, reads bring no times.
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
			r.raw, c.(*conn).socket.reader = raw, r
		}
	}
	return r.lastArrival
}

// A timedReader reads a socket together with the kernel's receive timestamps.
type timedReader struct {
	raw     syscall.RawConn
	control [64]byte
	arrived time.Time
}

func (r *timedReader) Read(b []byte) (n int, err error) {
	var controlSize int
	if waitErr := r.raw.Read(func(fd uintptr) bool {
		for err = unix.EINTR; err == unix.EINTR; {
			n, controlSize, _, _, err = unix.Recvmsg(int(fd), b, r.control[:], 0)
		}
		return err != unix.EAGAIN
	}); waitErr != nil {
		return 0, waitErr
	}
	switch {
	case err != nil:
		return 0, os.NewSyscallError("recvmsg", err)
	case n == 0 && len(b) > 0:
		return 0, io.EOF
	}
	r.arrived = time.Time{}
	messages, _ := unix.ParseSocketControlMessage(r.control[:controlSize]) // without any, the time is unknown
	for _, m := range messages {
		if m.Header.Level == unix.SOL_SOCKET && m.Header.Type == unix.SCM_TIMESTAMPNS && len(m.Data) >= int(unsafe.Sizeof(unix.Timespec{})) {
			// The kernel's time is the wall clock's, which may be set. From here on the monotonic clock counts.
			now := time.Now()
			r.arrived = now.Add(-max(0, now.Sub(time.Unix((*unix.Timespec)(unsafe.Pointer(&m.Data[0])).Unix()))))
		}
	}
	return n, nil
}

func (r *timedReader) lastArrival() time.Time {
	if r.arrived.IsZero() {
		return time.Now()
	}
	return r.arrived
}
