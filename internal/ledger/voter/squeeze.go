package voter

import (
	"io"
	"net"
	"sync"

	"github.com/klauspost/compress/flate"
)

// squeezed compresses a connection. Successive entries of the log repeat the same
// keys and the same SQL, and so do a job's two writes.
type squeezed struct {
	net.Conn
	reader io.Reader

	writing sync.Mutex
	writer  *flate.Writer
}

func squeeze(conn net.Conn) net.Conn {
	writer, _ := flate.NewWriter(conn, 7) // fails only for a bad level; lower ones do not compress short writes
	return &squeezed{Conn: conn, reader: flate.NewReader(conn), writer: writer}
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
