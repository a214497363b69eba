package lake

// A log may be damaged or hostile. The limits in this file give the usual excesses an error that says what to do, and bound
// what the node is sent. Any other ends the child process that decodes the log (child.go).

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"braid/internal/base/piece"
	"braid/internal/source/origin"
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
	// usualFile is more than a usual file's partition and deletes weigh, and than its statistics do. What a snapshot's files
	// have beyond that shares mostSurplus. Every file must exist, so a small log cannot make the node keep much.
	usualFile, mostSurplus = 4 << 10, 256 << 20
	// mostSchema is for a schema's text. That of 10,000 columns has a quarter.
	mostSchema = 8 << 20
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

func (r decoder) fetch(ctx context.Context, name string, a *allowance) ([]byte, error) {
	local := filepath.Join(r.dir, rand.Text())
	defer os.Remove(local)
	copied, err := r.outside.Copy(ctx, name, local, a.limit+1) // the byte too many is refused here, with the remedy
	if err == nil {
		err = a.spend(name, int(copied.Size))
	}
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(local)
	if err == nil && sha256.Sum256(data) != copied.Hash {
		err = fmt.Errorf("this node's disk has changed its copy of %s; have the disk checked", name)
	}
	return data, err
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
	for _, value := range f.Values {
		weight += bytesPerEntry/8 + len(value)
	}
	for _, d := range f.Deletes {
		weight += bytesPerEntry/4 + len(d.Name) + len(d.Path) + len(d.Inline) + weightOfFields(d.Keys)
	}
	return weight
}

func weightOfFields(fields []piece.Field) (weight int) {
	for _, f := range fields {
		weight += bytesPerEntry/8 + len(f.Name) + weightOfFields(f.Fields)
		for _, name := range f.Stored {
			weight += bytesPerEntry/32 + len(name)
		}
	}
	return weight
}

func weightOf(stats []piece.Stats) (weight int) {
	for _, s := range stats {
		weight += bytesPerEntry/4 + len(s.Column) + len(s.Min) + len(s.Max)
	}
	return weight
}

func surplusAllowance() *allowance {
	return &allowance{of: "partition values and deletes, beyond what is usual for so many files; compact the table", limit: mostSurplus}
}

func listingAllowance() *allowance {
	return &allowance{of: "a snapshot's names of files and deletes; compact the table", limit: mostListed}
}

func tooDeep(location string) error {
	return unimplemented(location, fmt.Sprintf("fields that are nested more than %d deep", mostNesting), "flatten them, or keep them as text")
}

// checkSchemaSize limits a schema's length and depth before it is decoded, since that takes time as the square of its depth.
func checkSchemaSize(location string, text []byte) error {
	if err := (&allowance{of: "a schema; drop some columns", limit: mostSchema}).spend(location, len(text)); err != nil {
		return err
	}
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
