package mesh

import (
	"bufio"
	"bytes"
	"net"
	"sync"
)

// Go's TLS makes a system call for each record of 16 KiB. These spare a connection that carries bulk most of them.

const readAhead = 128 << 10

var corks = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// WriteAtOnce writes to a connection from Dial or Listen, and hands all the records to the kernel together.
// Nothing else may use the connection meanwhile, not even to read.
func WriteAtOnce(c net.Conn, p []byte) error {
	s, records := c.(*conn).socket, corks.Get().(*bytes.Buffer)
	defer corks.Put(records)
	records.Reset()
	s.cork = records
	_, err := c.Write(p)
	if s.cork = nil; err == nil {
		_, err = s.Write(records.Bytes())
	}
	return err
}

// ReadAhead has a connection from Dial or Listen take many records from the kernel at a time, from now on. Only its reader may call it.
func ReadAhead(c net.Conn) {
	if s := c.(*conn).socket; s.ahead == nil {
		s.ahead = bufio.NewReaderSize(s.Conn, readAhead)
	}
}

func (s *socket) Write(p []byte) (int, error) {
	if s.cork != nil {
		return s.cork.Write(p)
	}
	return s.Conn.Write(p)
}

func (s *socket) Read(p []byte) (int, error) {
	if s.ahead != nil {
		return s.ahead.Read(p)
	}
	return s.Conn.Read(p)
}
