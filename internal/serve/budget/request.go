package budget

// This file takes in a request before its call has any room. A long one goes to disk, so a client that
// stalls holds no memory and no place in a queue, and a call that waits leaves no bytes unread in its connection.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/zeebo/xxh3"
)

const (
	// inMemory is what a connection's own account, in package mesh, allows for a request's body.
	inMemory = 512 << 10
	// envelope is the flags and the length that come before each message of gRPC, and of Connect's streams.
	envelope = 5
	// silenceLimit frees the disk of a request whose client has stopped sending.
	silenceLimit = time.Minute
	// drainLimit is for clients of HTTP/1, many of which read no refusal until they have sent everything.
	drainLimit = 2 * time.Second
)

func errTooLong(limit int) error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the request is too large: this call takes at most %d bytes in a message", limit))
}

// messages is a streamed request. It fails as soon as a message's envelope states too many bytes.
type messages struct {
	io.ReadCloser
	limit int
	head  []byte // what has come of the next envelope
	left  int    // of the message before that
}

func (m *messages) Read(p []byte) (n int, err error) {
	if m.left > 0 {
		n, err = m.ReadCloser.Read(p[:min(len(p), m.left)])
		m.left -= n
		return n, err
	}
	n, err = m.ReadCloser.Read(p[:min(len(p), envelope-len(m.head))])
	if m.head = append(m.head, p[:n]...); len(m.head) == envelope {
		if statedBy(m.head) > int64(m.limit) {
			return 0, errTooLong(m.limit)
		}
		m.head, m.left = m.head[:0], int(statedBy(m.head))
	}
	return n, err
}

func statedBy(head []byte) int64 { return int64(binary.BigEndian.Uint32(head[1:])) }

// A body is a request that has come whole.
type body struct {
	io.Reader
	size int
	file *os.File // nil if it is all in memory
}

func (b *body) Close() error {
	if b.file == nil {
		return nil
	}
	return b.file.Close()
}

// receive reads a request's one message. It refuses one that is too long as soon as that is known.
func receive(w http.ResponseWriter, r *http.Request, cost Cost) (*body, error) {
	control := http.NewResponseController(w)
	tooLong := func() error {
		if r.ProtoMajor == 1 && control.SetReadDeadline(time.Now().Add(drainLimit)) == nil {
			w.Header().Set("Connection", "close")
			_, _ = io.Copy(io.Discard, r.Body) // the refusal follows either way
		}
		return errTooLong(cost.Request)
	}
	from, stated, limit := io.Reader(r.Body), r.ContentLength, int64(cost.Request)
	if kind := strings.ToLower(r.Header.Get("Content-Type")); strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "application/connect+") {
		head, err := io.ReadAll(io.LimitReader(from, envelope))
		if err != nil || len(head) < envelope {
			return &body{Reader: bytes.NewReader(head)}, err
		}
		stated, limit = envelope+statedBy(head), envelope+limit
		if from = io.MultiReader(bytes.NewReader(head), from); cost.Kind.lasting { // a client of Flight may keep its side open until it has the answer
			from = io.LimitReader(from, stated)
		}
	}
	if stated > limit {
		return nil, tooLong()
	}
	from = io.LimitReader(from, limit+1)
	start, err := io.ReadAll(io.LimitReader(from, inMemory+envelope+1))
	b := &body{Reader: bytes.NewReader(start), size: len(start)}
	if err == nil && b.size > inMemory+envelope && int64(b.size) <= limit {
		err = b.store(impatient{from, control}, cost.Dir)
	}
	if err == nil && int64(b.size) > limit {
		err = tooLong()
	}
	if err != nil {
		b.Close()
	}
	return b, err
}

// store adds the rest of a request, in a file that has no name.
func (b *body) store(rest io.Reader, makeDir func() (string, error)) error {
	dir, err := makeDir()
	if err != nil {
		return err
	}
	b.file, err = os.CreateTemp(dir, "request")
	if err = errors.Join(err, os.RemoveAll(dir)); err != nil {
		return err
	}
	written := xxh3.New()
	n, err := io.Copy(io.MultiWriter(written, b.file), rest)
	b.Reader = io.MultiReader(b.Reader, &checked{from: io.NewSectionReader(b.file, 0, n), want: written.Sum64()})
	b.size += int(n)
	return err
}

// An impatient reader fails after silenceLimit without a byte.
type impatient struct {
	from    io.Reader
	control *http.ResponseController
}

func (i impatient) Read(p []byte) (int, error) {
	_ = i.control.SetReadDeadline(time.Now().Add(silenceLimit)) // if these fail, so does the read
	defer func() { _ = i.control.SetReadDeadline(time.Time{}) }()
	return i.from.Read(p)
}

// A checked reader withholds a file's last bytes if the disk has changed any.
type checked struct {
	from *io.SectionReader
	want uint64
	sum  xxh3.Hasher
	read int64
}

func (c *checked) Read(p []byte) (int, error) {
	n, err := c.from.Read(p)
	_, _ = c.sum.Write(p[:n]) // hashes never fail
	if c.read += int64(n); (err != nil || c.read == c.from.Size()) && c.sum.Sum64() != c.want {
		return 0, connect.NewError(connect.CodeUnavailable, errors.New("the node's disk did not give the request back as it was written"))
	}
	return n, err
}
