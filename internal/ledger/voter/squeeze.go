package voter

import (
	"io"
	"net"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// squeezeWindow is how many bytes back a repeat is found. Each end of a connection keeps about twice that.
const squeezeWindow = 128 << 10

// squeezed compresses a connection. Successive entries of the log repeat the same
// keys and the same SQL, and so do a job's two writes. Raft's heartbeats wait behind
// them, so the codec must also be quick to pass over large records, which are compressed already.
type squeezed struct {
	net.Conn
	reader io.Reader

	writing sync.Mutex
	writer  *zstd.Encoder
}

func squeeze(conn net.Conn) net.Conn {
	// These fail only for bad options. With a concurrency of one they start no goroutine, and so need no closing.
	writer, _ := zstd.NewWriter(conn, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(squeezeWindow))
	reader, _ := zstd.NewReader(conn, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(squeezeWindow))
	return &squeezed{Conn: conn, reader: reader, writer: writer}
}

func (s *squeezed) Read(p []byte) (int, error) { return s.reader.Read(p) }

func (s *squeezed) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	n, err := s.writer.Write(p)
	if err == nil {
		err = s.writer.Flush()
	}
	return n, err
}

type squeezedListener struct{ net.Listener }

func (l squeezedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return squeeze(conn), nil
}
