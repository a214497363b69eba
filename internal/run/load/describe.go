package load

// This file learns what the sources hold, with the nodes' help where they can read them.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"unique"

	"braid/api"
	"braid/internal/base/codec"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
)

// A lot is the files of one task that describes them. The largest takes a node a few seconds.
const smallestLot, largestLot = 1 << 20, 256 << 20

// lots gives every slot a few tasks. A file that only the loader can read is a lot by itself.
func lots(sources []*source, slots int) (all [][]*source) {
	var total, size int64
	for _, s := range sources {
		total += s.info.Size()
	}
	limit := min(max(total/int64(batchesPerNode*slots), smallestLot), largestLot)
	for i, s := range sources {
		if i == 0 || s.stamp == "" || sources[i-1].stamp == "" || size+s.info.Size() > limit || len(all[len(all)-1]) == kernel.FilesAtOnce {
			all, size = append(all, nil), 0
		}
		all[len(all)-1], size = append(all[len(all)-1], s), size+s.info.Size()
	}
	return all
}

// describe has nodes find the sources' columns, and their fingerprints if they have none yet.
// The loader, in a node's place, finds only the fingerprints, since it can wait to hear which files are new.
//
// It goes on after a file that cannot be read, and then fails for the first. So the command owes only files that the table lacks,
// even if the others have been moved.
func (c *command) describe(ctx context.Context, sources []*source) error {
	err := inParallel(ctx, c.crew.slots(), lots(sources, c.crew.slots()), func(ctx context.Context, lot []*source) error {
		return c.crew.do(ctx, task{
			sources: lot,
			request: &api.ReadFilesRequest{Text: api.TextOptionsOf(c.Text), Whole: c.extent == textfile.Whole},
			accept: func(res *api.ReadFilesResponse) error {
				if len(res.Files) != len(lot) || slices.ContainsFunc(res.Files, func(d *api.FileDescription) bool { return len(d.Hash) != sha256.Size || d.Fingerprint == nil }) {
					return fmt.Errorf("a node's description of %s is incomplete", lot[0].path)
				}
				for i, d := range res.Files {
					lot[i].name(d.Hash, d.Fingerprint)
					lot[i].found = nodeFindings{unique.Make(string(d.Findings)), c.extent}
				}
				return nil
			},
			local: func(ctx context.Context) error {
				for _, s := range lot {
					if s.hash == nil && ctx.Err() == nil {
						s.unreadable = s.identify(ctx, c.pool, c.Text)
					}
				}
				return ctx.Err()
			},
		})
	})
	for _, s := range sources {
		err = cmp.Or(err, s.unreadable)
	}
	return err
}

// nodeFindings are what a node found in one file. Most files of a load have the same, so they share the bytes.
type nodeFindings struct {
	encoded unique.Handle[string]
	extent  textfile.Extent
}

func (f nodeFindings) cover(extent textfile.Extent) bool {
	return f != nodeFindings{} && f.extent == extent && f.encoded.Value() != ""
}

func encodeFindings(found *kernel.Findings) []byte {
	for i := range found.Schemas {
		found.Schemas[i].Path = "" // the copy's
	}
	encoded, _ := codec.Canonical.Marshal(found) // if that fails, the loader reads the file
	return encoded
}

func (f nodeFindings) decode(path string) (*kernel.Findings, error) {
	found := new(kernel.Findings)
	if err := codec.Wire.Unmarshal([]byte(f.encoded.Value()), found); err != nil {
		return nil, fmt.Errorf("decode a node's description of %s: %w", path, err)
	}
	for i := range found.Schemas {
		found.Schemas[i].Path = path
	}
	return found, nil
}

// infer gives what Pool.Infer would. It adds the files' findings in their order, whoever read each,
// since that is the order of the columns and decides which file a message names.
func (c *command) infer(ctx context.Context, sources []*source) (kernel.Inference, error) {
	isFound := func(s *source) bool { return s.found.cover(c.extent) }
	if c.extent == textfile.Whole { // the nodes may have seen only the first rows
		if err := c.describe(ctx, slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return s.stamp == "" || isFound(s) })); err != nil {
			return kernel.Inference{}, err
		}
	}
	all, added := new(kernel.Findings), map[nodeFindings]bool{}
	for rest := sources; len(rest) > 0; {
		var found *kernel.Findings
		var err error
		switch s, unread := rest[0], slices.IndexFunc(rest, isFound); {
		case unread < 0:
			unread = len(rest)
			fallthrough
		case unread > 0:
			found, err = c.pool.Inspect(ctx, forKernel(rest[:unread]), c.Text, c.extent)
			rest = rest[unread:]
		case added[s.found]: // equal findings would add nothing
			found, rest = new(kernel.Findings), rest[1:]
		default:
			found, err = s.found.decode(s.path)
			added[s.found], rest = true, rest[1:]
		}
		if err != nil {
			return kernel.Inference{}, err
		}
		all.Add(found)
	}
	return c.pool.Unite(ctx, forKernel(sources), all)
}
