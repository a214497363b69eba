package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"braid/internal/base/look"

	"github.com/minio/minio-go/v7"
)

// A Delta, Iceberg or Hudi table is a folder of Parquet files, and a log that says which of them count. Read without the
// log, the files give deleted rows, and updated ones twice. So braid takes no file for a plain one that has such a log
// in any folder above it, and it looks each time that it lists. Package lake reads the logs of the first two.
// The folder of a Spark stream is like them: a batch that crashed and ran again leaves files that its log does not name.

// A Format is a kind of table.
type Format string

const (
	Delta   Format = "Delta"
	Hudi    Format = "Hudi"
	Iceberg Format = "Iceberg"
	stream  Format = "Spark stream"
)

// A tableFormat is known by a folder in the table's root.
type tableFormat struct {
	kind         Format
	name, folder string
	// file, if the folder's name is too common to go by, matches some name in it.
	file *regexp.Regexp
}

// A table may have several logs, of which one is the writers' and the others are copies that lag behind. Delta's UniForm
// and Apache XTable make such copies. The first that is found is opened, and RefuseOtherLog then has its say.
var tableFormats = []tableFormat{
	{Hudi, "a Hudi", ".hoodie", nil},
	{Delta, "a Delta Lake", "_delta_log", nil},
	{Iceberg, "an Iceberg", "metadata", regexp.MustCompile(`^(v?\d+[^/]*\.metadata\.json(\.gz)?|version-hint\.text|snap-[^/]*\.avro|[^/]*-m\d+\.avro)$`)},
	{stream, "a Spark Structured Streaming", "_spark_metadata", nil},
}

func (f tableFormat) isReadable() bool { return f.kind == Delta || f.kind == Iceberg }

// namesTried bounds the look into a folder that only happens to be called metadata. Nearly all of Iceberg's names match.
const namesTried = 1000

// A tableError is an ErrRefused, in words that suit a load too.
type tableError struct {
	root   string
	format tableFormat
}

func (e tableError) Error() string {
	remedy := fmt.Sprintf("read it by its log with `braid attach TABLE %s`, after `braid detach TABLE` if its files were attached as plain ones", e.root)
	if !e.format.isReadable() {
		remedy = "braid cannot read its log, so export its rows to plain Parquet in another folder"
	}
	return fmt.Sprintf("%s is %s table (it has %s/), whose files may also hold deleted, outdated or uncommitted rows; %s", e.root, e.format.name, e.format.folder, remedy)
}

func (e tableError) Unwrap() error { return ErrRefused }

// A TableGuard refuses local folders that belong to such a table. Its zero value is ready, and serves one listing.
type TableGuard struct {
	cleared map[string]bool
}

// Check refuses a folder that is a table or lies inside one. It takes an absolute path.
func (g *TableGuard) Check(dir string) error {
	if g.cleared == nil {
		g.cleared = map[string]bool{}
	}
	for ; !g.cleared[dir]; dir = filepath.Dir(dir) {
		for _, format := range tableFormats {
			if found, err := format.isAt(dir); err != nil {
				return err
			} else if found {
				return tableError{dir, format}
			}
		}
		g.cleared[dir] = true
	}
	return nil
}

// checkWithLinks also checks the folder's real path, since a link may lead into a table.
func (g *TableGuard) checkWithLinks(dir string) error {
	real, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return err
	}
	return cmp.Or(g.Check(dir), g.Check(real))
}

// isAt fails unless it can tell. A forbidden look is the exception: another user's folder called metadata, far above
// these files, must not stop every load. And where the look for the log itself is forbidden, so is that at any file beside it.
func (f tableFormat) isAt(root string) (bool, error) {
	log := filepath.Join(root, f.folder)
	found, err := look.IsFolder(log)
	if found && f.file != nil {
		found, err = hasName(log, f.file)
	}
	if look.UnlessAbsent(err) != nil && !errors.Is(err, fs.ErrPermission) {
		return false, fmt.Errorf("cannot tell whether %s is %s table: %w; try again once that can be read", root, f.name, err)
	}
	return found, nil
}

func hasName(folder string, name *regexp.Regexp) (bool, error) {
	dir, err := os.Open(folder)
	if err != nil {
		return false, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(namesTried)
	if err == io.EOF {
		err = nil
	}
	return slices.ContainsFunc(names, name.MatchString), err
}

// refuseTableKey refuses a listing that has a key of a table's log, unless the whole table is hidden.
func refuseTableKey(location, key string, hidden func(string) bool) error {
	for root, rest := "", key; ; {
		name, below, more := strings.Cut(rest, "/")
		for _, format := range tableFormats {
			if more && name == format.folder && (format.file == nil || format.file.MatchString(below)) {
				return tableError{location + root, format}
			}
		}
		if !more || hidden(name) {
			return nil
		}
		root, rest = root+"/"+name, below
	}
}

// refuseTableAbove looks in each prefix above a location. That may be outside what the node's configuration names, but
// nothing is read from there, and if the store forbids the look, braid cannot know.
func (b *Bucket) refuseTableAbove(ctx context.Context, location string) error {
	for root := location; hasKey(root); {
		root = root[:strings.LastIndex(root, "/")]
		for _, format := range tableFormats {
			found, err := b.hasLog(ctx, root, format)
			if found {
				return tableError{root, format}
			}
			if err != nil && minio.ToErrorResponse(err).Code != minio.AccessDenied {
				return err
			}
		}
	}
	return nil
}

func (b *Bucket) hasLog(ctx context.Context, root string, format tableFormat) (bool, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, stallLimit, errStalled)
	defer cancel()
	bucket, prefix := bucketAndKey(root + "/" + format.folder + "/")
	tried := 0
	for object := range b.client.list(ctx, bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if tried++; object.Err != nil || tried > namesTried {
			return false, object.Err
		}
		if format.file == nil || format.file.MatchString(strings.TrimPrefix(object.Key, prefix)) {
			return true, nil
		}
	}
	return false, context.Cause(ctx)
}
