package origin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// Attempts is the folder in which Spark and Hadoop keep each task's files, below the number of the job's attempt. They move
// the files into place one at a time, so while any is left, those in place may be only a part of the rows.
const Attempts = "_temporary"

var attemptFile = regexp.MustCompile(`^\d+/.*[^/]$`)

// unfinished is no ErrRefused, since waiting usually ends it.
func unfinished(attempts string) error {
	return fmt.Errorf("%s has files of a Spark or Hadoop job that is still writing, or has crashed; let it end, or run it again and remove that folder", attempts)
}

// CheckFinished fails if a local path is a folder of attempts that has a file.
func CheckFinished(path string) error {
	if filepath.Base(path) != Attempts {
		return nil
	}
	return checkAttempts(path, "")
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
		return nil // what has vanished meanwhile was moved into place
	})
}

// checkFinishedKey is CheckFinished for one key of a listing. It passes over a job that writes into a hidden folder.
func checkFinishedKey(location, key string, hidden func(string) bool) error {
	names := strings.Split(key, "/")
	if i := slices.IndexFunc(names, hidden); i >= 0 && names[i] == Attempts && attemptFile.MatchString(strings.Join(names[i+1:], "/")) {
		return unfinished(location + "/" + strings.Join(names[:i+1], "/"))
	}
	return nil
}

// outputsAbove gives each folder from which only column=value folders lead to a location, with those. Spark keeps its
// attempts and its marker at the top of an output, so a partition that is named by itself has neither.
func outputsAbove(location string) iter.Seq2[string, string] {
	return func(yield func(top, partition string) bool) {
		for top := location; ; {
			i := strings.LastIndex(top, "/")
			if strings.Index(top[i+1:], "=") <= 0 || top[:i+1] == scheme {
				return
			}
			if top = top[:i]; !yield(top, location[i:]) {
				return
			}
		}
	}
}

// CheckFinishedAbove fails if a local folder is a partition of an output, and has a file among that output's attempts.
func CheckFinishedAbove(folder string) error {
	for top, partition := range outputsAbove(folder) {
		if err := checkAttempts(top+"/"+Attempts, partition); err != nil {
			return err
		}
	}
	return nil
}

// LookAbove is CheckFinishedAbove for a clean location, and lists the folders of those outputs that have a marker. They may be
// outside what the node's configuration names, but nothing is read from there, and if the look is forbidden, braid cannot know.
func (p *Places) LookAbove(ctx context.Context, location string) (marked []string, err error) {
	place, err := p.find(location)
	if err != nil {
		return nil, err
	}
	for top, partition := range outputsAbove(location) {
		if found, err := place.lookAtOutput(ctx, top, partition); found {
			marked = append(marked, top)
		} else if err != nil {
			return nil, fmt.Errorf("list %s: %w", location, err)
		}
	}
	return marked, nil
}

func (f folder) lookAtOutput(_ context.Context, top, partition string) (bool, error) {
	if err := checkAttempts(top+"/"+Attempts, partition); err != nil {
		return false, err
	}
	_, err := os.Lstat(top + "/" + successMarker)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return false, nil
	}
	return err == nil, err
}

func (b *Bucket) lookAtOutput(ctx context.Context, top, partition string) (bool, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, stallLimit, errStalled)
	defer cancel()
	bucket, prefix := bucketAndKey(top + "/" + Attempts + "/")
	for object := range b.objects(ctx, bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if err := unlessDenied(object.Err); err != nil {
			return false, err
		} else if isAttemptAt(strings.TrimPrefix(object.Key, prefix), partition) {
			return false, unfinished(top + "/" + Attempts)
		}
	}
	marker, err := b.lookUp(ctx, top+"/"+successMarker) // which fails if the listing above was cut short
	return marker.Key != "", unlessDenied(err)
}

func unlessDenied(err error) error {
	if minio.ToErrorResponse(err).Code == minio.AccessDenied {
		return nil
	}
	return err
}
