package ledger

// A loader that is killed leaves its load open for a minute. Seals wait for it, and jobs even longer. This
// file recognises the rerun, even if the folder has gained a file or had one corrected since.

import (
	"encoding/binary"
	"slices"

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

// superseded gives the Files of the site's earlier loads, open or interrupted, whose sampled files are all among a load's sources.
func (t *txn) superseded(h history, load Load, sources []Source) (files []piece.ID, err error) {
	tries, err := t.interruptions(h.id + "/")
	for _, open := range h.loads {
		if open.Pending != nil {
			tries = append(tries, interruptionOf(open))
		}
	}
	var marks map[uint32]bool
	for _, try := range tries {
		if try.Site != load.Site || try.Checked >= load.Pending.Checked || len(try.Sample) == 0 {
			continue
		}
		if marks == nil {
			marks = map[uint32]bool{}
			for _, s := range sources {
				marks[retryMark(s, false)], marks[retryMark(s, true)] = true, true
			}
		}
		if !slices.Contains(files, try.Files) && !slices.ContainsFunc(try.Sample, func(mark uint32) bool { return !marks[mark] }) {
			files = append(files, try.Files)
		}
	}
	return files, err
}

// Brings reports whether a load has the files of another, given that one's Files.
func (l Load) Brings(files piece.ID) bool {
	return l.Files == files || slices.Contains(l.Supersedes, files)
}
