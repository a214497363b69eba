package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"braid/internal/base/look"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sys/unix"
)

// Attempts is the folder in which Spark and Hadoop keep each task's files, below the number of the job's attempt. They move
// the files into place one at a time, and a task that has not begun has none there. So while the folder exists, even empty,
// the files in place may be only a part of their partitions, unless the output's marker is no older than they are.
const Attempts = "_temporary"

var attemptFile = regexp.MustCompile(`^\d+/.*[^/]$`)

// unfinished is no ErrRefused, since waiting usually ends it.
func unfinished(attempts string) error {
	return fmt.Errorf("%s has files of a Spark or Hadoop job that is still writing, or has crashed; let it end, or run it again and remove that folder", attempts)
}

// unmarked is unfinished where no attempt has a file for the partition.
func unmarked(top, file string) error {
	return fmt.Errorf("%s/%s shows that a Spark or Hadoop job is still writing, or has crashed, and %[1]s has no %[3]s as new as %s; "+
		"let the job end or, if the files are complete, remove that folder", top, Attempts, successMarker, file)
}

// CheckFinished fails if a local path is the folder of attempts of an output that may not be finished.
func CheckFinished(path string) error {
	if filepath.Base(path) != Attempts {
		return nil
	}
	return checkOutput(filepath.Dir(path), "")
}

// isAttemptAt reports whether a path below a folder of attempts is a task's file for some partition, such as /day=1, or for any.
func isAttemptAt(below, partition string) bool {
	return attemptFile.MatchString(below) && strings.Contains(below, partition+"/")
}

func checkAttempts(path, partition string) error {
	return fs.WalkDir(os.DirFS(path), ".", func(below string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && isAttemptAt(below, partition) {
			return unfinished(path)
		}
		if look.UnlessAbsent(err) != nil { // what has vanished meanwhile was moved into place
			return fmt.Errorf("cannot tell whether %s has files of an unfinished Spark or Hadoop job: %w; "+
				"make it readable or, if the output is complete, remove it", path, err)
		}
		return nil
	})
}

// isData reports whether a name in an output may be that of a file with rows, or of a folder of those, such as _zone=eu.
func isData(name string, isFolder bool) bool {
	return !strings.HasPrefix(name, ".") && (!strings.HasPrefix(name, "_") || isFolder && strings.Contains(name, "="))
}

// changedAt gives the ctime of a local path, or zero if there is no such file or the look is forbidden.
func changedAt(path string) (int64, error) {
	var stat unix.Stat_t
	err := unix.Lstat(path, &stat)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return 0, nil
	}
	return stat.Ctim.Nano(), err
}

// checkOutput fails if a job may not have finished a partition, such as /day=1, of a local output. Without one, it checks all.
func checkOutput(top, partition string) error {
	if found, err := look.IsFolder(top + "/" + Attempts); !found {
		return err
	}
	marked, err := changedAt(top + "/" + successMarker)
	if err = cmp.Or(checkAttempts(top+"/"+Attempts, partition), err); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(top+partition), ".", func(below string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil, below == ".":
			if look.UnlessAbsent(err) != nil {
				return fmt.Errorf("list %s: %w", top+partition, err)
			}
			return nil
		case entry.IsDir() && !isData(entry.Name(), true):
			return fs.SkipDir
		case entry.IsDir(), !isData(entry.Name(), false):
			return nil
		}
		file := top + partition + "/" + below
		changed, err := changedAt(file)
		if changed > marked {
			return unmarked(top, file)
		}
		return err
	})
}

// storedOutputs is CheckFinished for a store's listing. Its maps are by an output's top.
type storedOutputs struct {
	attempted map[string]bool
	marked    map[string]int64
}

// note is given each key. It passes over a job that writes into a hidden folder.
func (o storedOutputs) note(location, key string, changed time.Time, hidden func(string) bool) error {
	if top, isMarker := strings.CutSuffix(location+"/"+key, "/"+successMarker); isMarker {
		o.marked[top] = changed.UnixNano()
	}
	names := strings.Split(key, "/")
	if i := slices.IndexFunc(names, hidden); i >= 0 && i+1 < len(names) && names[i] == Attempts {
		top := strings.Join(slices.Concat([]string{location}, names[:i]), "/")
		if o.attempted[top] = true; attemptFile.MatchString(strings.Join(names[i+1:], "/")) {
			return unfinished(top + "/" + Attempts)
		}
	}
	return nil
}

func (o storedOutputs) check(files []File) error {
	for top := range o.attempted {
		for _, f := range files {
			if f.Changed > o.marked[top] && within(f.Name, top) && isData(path.Base(f.Name), false) {
				return unmarked(top, f.Name)
			}
		}
	}
	return nil
}

// outputsAbove gives each folder from which only column=value folders lead to a location, with those. Spark keeps its
// attempts and its marker at the top of an output, so a partition that is named by itself has neither.
func outputsAbove(location string) iter.Seq2[string, string] {
	return func(yield func(top, partition string) bool) {
		for top := location; ; {
			i := strings.LastIndex(top, "/")
			if strings.Index(top[i+1:], "=") <= 0 || strings.HasSuffix(top[:i+1], "://") {
				return
			}
			if top = top[:i]; !yield(top, location[i:]) {
				return
			}
		}
	}
}

// CheckFinishedAbove fails if a local folder is a partition of an output, and a job may not have finished it.
func CheckFinishedAbove(folder string) error {
	for top, partition := range outputsAbove(folder) {
		if err := checkOutput(top, partition); err != nil {
			return err
		}
	}
	return nil
}

// LookAbove is CheckFinishedAbove for a clean location, and gives the times of those outputs' markers, by folder. They may be
// outside what the node's configuration names, but nothing is read from there, and if the look is forbidden, braid cannot know.
func (p *Places) LookAbove(ctx context.Context, location string) (map[string]int64, error) {
	place, err := p.find(location)
	if err != nil {
		return nil, err
	}
	marked := map[string]int64{}
	for top, partition := range outputsAbove(location) {
		if changed, err := place.lookAtOutput(ctx, top, partition); err != nil {
			return nil, fmt.Errorf("list %s: %w", location, err)
		} else if changed != 0 {
			marked[top] = changed
		}
	}
	return marked, nil
}

func (f folder) lookAtOutput(_ context.Context, top, partition string) (int64, error) {
	if err := checkOutput(top, partition); err != nil {
		return 0, err
	}
	return changedAt(top + "/" + successMarker)
}

func (b *Bucket) lookAtOutput(ctx context.Context, top, partition string) (int64, error) {
	looking, cancel := context.WithTimeoutCause(ctx, stallLimit, errStalled)
	defer cancel()
	output := storedOutputs{map[string]bool{}, map[string]int64{}}
	bucket, prefix := bucketAndKey(top + "/" + Attempts + "/")
	for object := range b.objects(looking, bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if err := unlessDenied(object.Err); err != nil {
			return 0, err
		} else if isAttemptAt(strings.TrimPrefix(object.Key, prefix), partition) {
			return 0, unfinished(top + "/" + Attempts)
		} else if object.Err == nil {
			output.attempted[top] = true
		}
	}
	marker, err := b.lookUp(looking, top+"/"+successMarker) // which fails if the listing above was cut short
	if marker.Key != "" {
		output.marked[top] = marker.LastModified.UnixNano()
	}
	if err = unlessDenied(err); err != nil || !output.attempted[top] {
		return output.marked[top], err
	}
	files, err := b.listBelow(ctx, top+partition, func(name string) bool { return !isData(name, true) }, nil)
	return output.marked[top], cmp.Or(err, output.check(files))
}

func unlessDenied(err error) error {
	if minio.ToErrorResponse(err).Code == minio.AccessDenied {
		return nil
	}
	return err
}
