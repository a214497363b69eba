package lane

import (
	"encoding/binary"
	"errors"
)

// ErrCorrupt means that a file is not as this version of braid writes them.
var ErrCorrupt = errors.New("damaged rows")

// A cursor reads untrusted bytes. After a bad read it gives zeros, so callers
// check once, at the end.
type cursor struct {
	rest []byte
	bad  bool
}

func (c *cursor) fail() { c.rest, c.bad = nil, true }

func (c *cursor) err() error {
	if c.bad {
		return ErrCorrupt
	}
	return nil
}

func (c *cursor) bytes(n int) []byte {
	if n < 0 || n > len(c.rest) {
		c.fail()
		return nil
	}
	taken := c.rest[:n]
	c.rest = c.rest[n:]
	return taken
}

func (c *cursor) byte() byte {
	if b := c.bytes(1); b != nil {
		return b[0]
	}
	return 0
}

func (c *cursor) uvarint() uint64 {
	value, n := binary.Uvarint(c.rest)
	if n <= 0 {
		c.fail()
		return 0
	}
	c.rest = c.rest[n:]
	return value
}

func (c *cursor) varint() int64 { return unzigzag(c.uvarint()) }

// count reads a number that may not exceed most.
func (c *cursor) count(most int) int {
	n := c.uvarint()
	if n > uint64(max(most, 0)) {
		c.fail()
		return 0
	}
	return int(n)
}

// sized reads what appendSized wrote.
func (c *cursor) sized() []byte { return c.bytes(c.count(len(c.rest))) }

func appendCount(out []byte, n int) []byte { return binary.AppendUvarint(out, uint64(n)) }

func appendSized(out, data []byte) []byte { return append(appendCount(out, len(data)), data...) }

func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }
