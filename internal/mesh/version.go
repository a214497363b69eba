package mesh

// This file keeps nodes of different versions apart, and remembers them, since to the rest of the mesh they look dead.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
)

// WireVersion is the part of a Version that clients must share too.
const WireVersion = codec.WireVersion

// VersionRemedy is what to do about nodes of different versions.
const VersionRemedy = "install one release of braid on every node, and restart those that differ (see docs/upgrading.md); " +
	"their data is intact, so remove, drop and restore nothing"

const (
	// mismatchMemory outlasts the pauses between tries at a peer that cannot be reached. One
	// that has not been heard from for so long is simply down.
	mismatchMemory = time.Minute
	// mismatchRepeat is how often the log names one peer.
	mismatchRepeat = 10 * time.Minute
	// tellLimit is how long a refused caller waits to be told the version, which takes one round trip.
	tellLimit = 1500 * time.Millisecond
	// versionBytes bounds a version, which is part of a TLS protocol's name.
	versionBytes = 64
)

// A Version is all that two nodes must share: the wire version and, after a "+", that of the DuckDB which they run.
// Two DuckDBs may give different values for one expression, even across a patch release. Keys that differ
// from site to site split groups and lose joined rows, so such nodes would give an answer that is neither's.
//
// It is empty for a node that has not named its own.
type Version string

// VersionWith is this program's version, given that of the DuckDB in it.
func VersionWith(duckDB string) Version { return Version(WireVersion + "+" + duckDB) }

var versionPattern = regexp.MustCompile(`^[0-9]+(\+[0-9A-Za-z._+-]*)?$`)

func (v Version) String() string {
	wire, duckDB, _ := strings.Cut(string(v), "+")
	switch {
	case len(v) > versionBytes || !versionPattern.MatchString(string(v)):
		return "a version that it did not name (none before wire version 10 does)"
	case duckDB == "":
		return "wire version " + wire
	}
	return "wire version " + wire + " with DuckDB " + duckDB
}

// protocol is the name by which a handshake asks for a service.
func (v Version) protocol(service string) string { return anyVersion + string(v) + "/" + service }

// parseProtocol is the reverse of protocol.
func parseProtocol(name string) (v Version, service string) {
	version, service, _ := strings.Cut(strings.TrimPrefix(name, anyVersion), "/")
	return Version(version), service
}

// A Mismatch is a node that was found to have another version than the one that met it. As an error it is an ErrVersion.
type Mismatch struct {
	Node         piece.Node
	Theirs, Ours Version
}

func (m Mismatch) Error() string {
	return fmt.Sprintf("%s runs %v, and this node runs %v: %s", m.Node, m.Theirs, m.Ours, VersionRemedy)
}

func (m Mismatch) Unwrap() error { return ErrVersion }

// MergeMismatches has one entry for each node, by name. It prefers one that knows the node's version.
func MergeMismatches(lists ...[]Mismatch) []Mismatch {
	all := slices.SortedFunc(slices.Values(slices.Concat(lists...)), func(a, b Mismatch) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(b.Theirs, a.Theirs))
	})
	return slices.CompactFunc(all, func(a, b Mismatch) bool { return a.Node == b.Node })
}

// Versions has a node's own version, and the peers that have another. It is safe for concurrent use.
type Versions struct {
	own Version
	log *slog.Logger

	mu     sync.Mutex
	others map[piece.Node]sighting
}

type sighting struct {
	version    Version
	at, logged time.Time
}

// Versions is what this node knows of versions.
func (m *Mesh) Versions() *Versions { return m.versions }

// Own is this node's version.
func (v *Versions) Own() Version { return v.own }

// Mismatched lists, by name, the peers whose latest handshake with this node, if it was recent, showed another version.
func (v *Versions) Mismatched() (found []Mismatch) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, node := range slices.Sorted(maps.Keys(v.others)) {
		if seen := v.others[node]; time.Since(seen.at) <= mismatchMemory {
			found = append(found, Mismatch{node, seen.version, v.own})
		}
	}
	return found
}

func (v *Versions) noteMatch(peer piece.Node) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.others, peer)
}

func (v *Versions) noteMismatch(peer piece.Node, theirs Version) Mismatch {
	v.mu.Lock()
	last := v.others[peer]
	if theirs == "" && time.Since(last.at) <= mismatchMemory {
		theirs = last.version // every caller names its version, even one that would not when it is called
	}
	seen := sighting{version: theirs, at: time.Now(), logged: last.logged}
	isNews := theirs != last.version || time.Since(last.logged) > mismatchRepeat
	if isNews {
		seen.logged = seen.at
	}
	v.others[peer] = seen
	v.mu.Unlock()
	if isNews {
		v.log.Error("version mismatch: cannot work with a peer", "peer", peer, "theirs", theirs.String(), "ours", v.own.String(), "next", VersionRemedy)
	}
	return Mismatch{peer, theirs, v.own}
}

// refuse ends the connection of a caller that has another version. TLS lets a server answer only with a
// name that the caller has offered, so this node's own version follows the handshake.
func (v *Versions) refuse(c *conn, theirs Version) {
	defer c.Close()
	v.noteMismatch(c.peer, theirs)
	_ = c.SetDeadline(time.Now().Add(tellLimit))
	if _, err := io.WriteString(c, string(v.own)); err == nil && c.CloseWrite() == nil {
		drain(c)
	}
}

// hearRefusal is the caller's side of refuse.
func (v *Versions) hearRefusal(ctx context.Context, c net.Conn, s *socket, peer piece.Node) Mismatch {
	ctx, cancel := context.WithTimeout(ctx, tellLimit)
	defer cancel()
	defer context.AfterFunc(ctx, func() { s.Close() })()
	theirs, _ := io.ReadAll(io.LimitReader(c, versionBytes)) // the refusal stands without it
	return v.noteMismatch(peer, Version(theirs))
}
