package lake

// A log is read in the node's own process, and may be damaged or hostile. This file has what keeps
// that from ending the node: a panic in a decoder becomes an error, and all that is held has a limit.

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"braid/internal/origin"
	"braid/internal/piece"
)

const (
	// mostMetadata is for an Iceberg table's metadata, unpacked. That of 100,000 snapshots has about half.
	mostMetadata = 256 << 20
	// mostManifestList is for a snapshot's list, unpacked. It is that of some 200,000 manifests.
	mostManifestList = 64 << 20
	// mostFetched is for the manifests that are fetched together, or all the commits since a checkpoint.
	mostFetched = 2 << 30
	// mostAction is for one line of a Delta log. The longest has the schema.
	mostAction = 32 << 20
	// mostListed is for what is kept of a snapshot's files, with bytesPerEntry for each beyond its
	// names. It allows the five million or so that a list of splits does.
	mostListed, bytesPerEntry = 4 << 30, 512
	// mostVector is for one deletion vector. It has room for any choice among two thousand million rows.
	mostVector = 256 << 20
	// mostNesting is how deep a schema's fields may lie. It is well within what the codecs of lists and messages take.
	mostNesting = 40
)

// An allowance is the bytes that some part of a log may still take. It is safe for concurrent use.
type allowance struct {
	of    string // the part, and what to do if it is too large
	limit int64
	spent atomic.Int64
}

func (a *allowance) spend(name string, bytes int) error {
	if a.spent.Add(int64(bytes)) > a.limit {
		return fmt.Errorf("%s %w: braid reads at most %d MiB of %s", name, origin.ErrRefused, a.limit>>20, a.of)
	}
	return nil
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// writer spends the allowance on what is written of a file.
func (a *allowance) writer(name string, to io.Writer) io.Writer {
	return writerFunc(func(p []byte) (int, error) {
		if err := a.spend(name, len(p)); err != nil {
			return 0, err
		}
		return to.Write(p)
	})
}

func (r Reader) fetch(ctx context.Context, name string, a *allowance) ([]byte, error) {
	var data bytes.Buffer
	err := r.Places.Read(ctx, name, a.writer(name, &data))
	return data.Bytes(), err
}

// survive, when deferred, turns a panic into an error that names what was being read.
func survive(name string, err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%s %w, or its writer is an odd one: reading it failed with %.200v", name, ErrDamaged, cause)
	}
}

// weight is about the bytes that a listing keeps for a file.
func (f File) weight() int {
	weight := bytesPerEntry + len(f.Name) + 2*len(f.Partition)
	for _, d := range f.Deletes {
		weight += bytesPerEntry/4 + len(d.Inline)
	}
	return weight
}

func listingAllowance() *allowance {
	return &allowance{of: "a snapshot's names of files and deletes; compact the table", limit: mostListed}
}

func tooDeep(location string) error {
	return unimplemented(location, fmt.Sprintf("fields that are nested more than %d deep", mostNesting), "flatten them, or keep them as text")
}

// checkJSONDepth comes before a schema is decoded, since that takes time as the square of its depth.
func checkJSONDepth(location string, text []byte) error {
	const most = 3*mostNesting + 16 // a struct takes three levels, and a field's metadata a few
	for i, depth, inString := 0, 0, false; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			inString = !inString
		case inString:
		case c == '}' || c == ']':
			depth--
		case c == '{' || c == '[':
			if depth++; depth > most {
				return tooDeep(location)
			}
		}
	}
	return nil
}

func depthOf(fields []piece.Field) (depth int) {
	for _, f := range fields {
		depth = max(depth, 1+depthOf(f.Fields))
	}
	return depth
}
