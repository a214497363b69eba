package tabledb

// This file remembers the files that a replacement has taken out, so that a later load does not bring them back.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/partition"
	"braid/internal/base/piece"
)

// tombstonesOf gives, for a replacement's sources, a note of each file that it takes out, and of those
// that these had replaced. The old files usually still lie where a nightly load finds them, and need not look like
// the new ones. The notes last as long as the new rows do, and each goes with the nearest partition that has some.
func (l *Ledger) tombstonesOf(ctx context.Context, old []Load, sources []Source, types partition.Types, replace []string) (notes []Source, err error) {
	noted, nearest, places, replaced := map[piece.ID]bool{}, map[string]string{}, types.Set(), types.Set(replace...)
	for _, s := range sources {
		noted[tombstoneID(s)] = true
		for i, name := range append([]string{s.Partition}, replaced.Covering(s.Partition)...) {
			if i == 0 || !places.Has(name) {
				places.Add(name)
				name, _ = places.Find(name)
				nearest[name] = s.Partition
			}
		}
	}
	for _, load := range old {
		files, err := l.Sources(ctx, load)
		if err != nil {
			return nil, err
		}
		for _, s := range files {
			if id, above := tombstoneID(s), places.Covering(s.Partition); len(above) > 0 && !noted[id] && !s.Fingerprint.Empty {
				note := Fingerprint{Content: s.Fingerprint.Content, Paths: s.Fingerprint.Paths, Tombstone: true}
				noted[id], notes = true, append(notes, Source{ID: id, Partition: nearest[above[0]], Fingerprint: note})
			}
		}
	}
	return notes, nil
}

// tombstoneID names a file's content in its partition.
func tombstoneID(s Source) piece.ID {
	if s.Fingerprint.Tombstone {
		return s.ID
	}
	return piece.Name(s.Partition, s.content())
}

// tombstones has a site's tombstones by the hash of their files' bytes.
type tombstones map[piece.ID][]*loadedFile

// mostReordered bounds the folders whose every order is tried, which is 720 hashes.
const mostReordered = 6

// of finds an offered file's tombstone. That has only a hash of the old partition's name, and the file may since have been
// moved to folders in another order, so each order is tried.
func (t tombstones) of(s Source) *loadedFile {
	alike := t[s.Fingerprint.Content]
	if len(alike) == 0 {
		alike = t[piece.ID{}] // the earliest formats kept no hash
	}
	if len(alike) == 0 {
		return nil
	}
	names := []string{s.Partition}
	if folders := strings.Split(s.Partition, "/"); len(folders) <= mostReordered {
		names = everyOrder(folders)
	}
	for _, s.Partition = range names {
		id := tombstoneID(s)
		if i := slices.IndexFunc(alike, func(f *loadedFile) bool { return f.ID == id }); i >= 0 {
			return alike[i]
		}
	}
	return nil
}

func everyOrder(folders []string) (names []string) {
	if len(folders) == 1 {
		return folders
	}
	for i, first := range folders {
		for _, rest := range everyOrder(slices.Concat(folders[:i], folders[i+1:])) {
			names = append(names, first+"/"+rest)
		}
	}
	return names
}

// noteReplaced tells of the first file that is skipped because it was replaced. A nightly load finds those in every run.
func (c *comparison) noteReplaced(s *Source, tombstone *loadedFile) {
	if len(c.notes) == 0 {
		c.notes = append(c.notes, fmt.Sprintf("skipped files whose rows were replaced or reverted, by %s, such as %s; "+
			"to have those rows again, load all the files of their partition with --replace", tombstone.load.ID, s.Path))
	}
}

// tookAReplacedFilesPlace reports whether a file lies where one of its partition did that has been replaced.
// If it has a loaded file's bytes, it is then the correction, copied over the original.
func (c *comparison) tookAReplacedFilesPlace(s *Source) bool {
	return slices.ContainsFunc(s.Fingerprint.Paths, func(path uint64) bool { return c.replacedPaths[clue{s.Partition, path}] })
}
