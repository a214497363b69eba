package load

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/fileformat"
)

// A Refusal is the loader's own, of a file of which braid cannot tell whether it is new.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// refuseMoved stops a load if a file that one of its sources resembles has left the folder of another partition beside it,
// or if a source begins with a loaded file.
func refuseLookalikes(ctx context.Context, sources []*source, lookalikes []*api.Lookalike, format string) error {
	var ids []*api.Source
	for _, like := range lookalikes {
		ids = append(ids, &api.Source{Id: like.Id})
	}
	for i, s := range pick(sources, ids) {
		like := lookalikes[i]
		begins, err := s.beginsWith(like.Size, like.Content)
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return fmt.Errorf("compare %s with a loaded file: %w", s.path, err)
		}
		if begins || like.Size == 0 && s.hasLeft(like.Partition, like.Paths, format) {
			return Refusal(like.Refusal)
		}
	}
	return nil
}

// beginsWith reports whether the file's first bytes, once decompressed, have a fingerprint's content.
func (s *source) beginsWith(size int64, content []byte) (bool, error) {
	if size == 0 {
		return false, nil
	}
	file, err := os.Open(s.path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	first := sha256.New()
	plain, _, err := fileformat.Decompress(s.path, file)
	if err == nil {
		_, err = io.CopyN(first, plain, size)
	}
	return bytes.HasPrefix(first.Sum(nil), content), err
}

// hasLeft reports whether a loaded file, whose hashed paths are given, lay where this one would in another partition, and
// has gone out of turn. A script that clears up takes all of a day, and the oldest days first.
func (s *source) hasLeft(partition string, paths []uint64, format string) bool {
	at := strings.LastIndex(s.real, "/"+s.partition+"/")
	if at < 0 {
		return false
	}
	top := s.real[:at+1]
	old := fileformat.UncompressedName(top + partition + s.real[at+1+len(s.partition):])
	exists := func(suffix string) bool { _, err := os.Lstat(old + suffix); return err == nil }
	if !slices.Contains(paths, PathHash(old)) || slices.ContainsFunc(append(fileformat.CompressionSuffixes(), ""), exists) {
		return false
	}
	first, _, _ := strings.Cut(partition, "/")
	entries, _ := os.ReadDir(top) // what cannot be read is no sign
	for _, entry := range entries {
		if name := entry.Name(); IsPartition(name) && name <= first && hasFiles(top+name, s.real, format) {
			return true
		}
	}
	return false
}

// hasFiles reports whether there is any file to load in a folder, or below it, apart from one.
func hasFiles(folder, except, format string) (found bool) {
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if found = err == nil && !entry.IsDir() && !IsHiddenFile(entry.Name()) && fileformat.CheckName(path, format) == nil && path != except; found {
			return fs.SkipAll
		}
		return nil
	})
	return found
}
