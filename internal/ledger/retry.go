package ledger

// A loader that is killed leaves its load open for a minute. Seals wait for it, and jobs even longer. This
// file recognises the rerun, even if the folder has gained a file or had one corrected since.

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"braid/internal/piece"
)

// retryMark stands for a file's path. With Append a path may be reused for new rows, so the bytes count too.
func retryMark(s Source, appending bool) uint32 {
	if appending || len(s.Fingerprint.Paths) == 0 {
		return binary.BigEndian.Uint32(s.ID[:])
	}
	return uint32(s.Fingerprint.Paths[0])
}

func retrySample(sources []Source, appending bool) (sample []uint32) {
	for _, s := range sources {
		sample = append(sample, retryMark(s, appending))
	}
	slices.Sort(sample)
	return slices.Clone(sample[:min(len(sample), mostMarks)])
}

// listPatience is how long a commit waits for the lists of earlier tries. A killed loader's may never have been stored.
const listPatience = 3 * time.Second

// superseded gives the Files of the site's earlier open loads whose files are all among a load's sources. A sample only saves
// reading the lists of unrelated loads. A list that cannot be had proves nothing, so that load stays owed.
func (l *Ledger) superseded(ctx context.Context, h history, load Load, sources []Source) (files []piece.ID) {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	var marks map[uint32]bool
	for _, try := range h.loads {
		if try.Pending == nil || try.Site != load.Site || try.Pending.Checked >= load.Pending.Checked || slices.Contains(files, try.Files) {
			continue
		}
		if marks == nil {
			marks = map[uint32]bool{}
			for _, s := range sources {
				marks[retryMark(s, false)], marks[retryMark(s, true)] = true, true
			}
		}
		hasAll := isSubset(try.Pending.Sample, marks)
		if hasAll && len(try.Pending.Sample) == mostMarks && try.Files != load.Files {
			all, err := l.readSources(ctx, try)
			hasAll = err == nil && !slices.ContainsFunc(all, func(s Source) bool { return !marks[retryMark(s, try.Pending.Append)] })
		}
		if hasAll {
			files = append(files, try.Files)
		}
	}
	return files
}

// Brings reports whether a load has the files of another, given that one's Files.
func (l Load) Brings(files piece.ID) bool {
	return l.Files == files || slices.Contains(l.Supersedes, files)
}
