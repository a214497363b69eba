package follow

// This file loads the copies in the batches' folders, and deletes each once the site has its rows.
//
// A copy that the site refuses stays in its folder, and the jobs of its partition wait as after any failed load. The
// others go on. Such a batch is held: it is tried again when the follower starts, and when one of its copies has
// changed.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
	"braid/internal/base/codec"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
)

// A batch has its copies in these folders: those that are new whatever they resemble, since the follower has seen
// them come; those that the site must judge, as it must the files from before the first start; and those that heal
// lost rows.
const newFolder, foundFolder, lostFolder = "new", "found", "lost"

// These files lie in a batch's folder, beside the folders of copies. The first marks a batch that is held.
const heldMark, originalsFile = "held", "originals"

// An original says what a copy is of. One from before disk format 16 has only the first two fields.
type original struct {
	Path string `cbor:"1,keyasint"`
	// LinesBefore is what must be added to the number of a line of the copy.
	LinesBefore int64  `cbor:"2,keyasint,omitempty"`
	Real        string `cbor:"3,keyasint,omitempty"`
	Partition   string `cbor:"4,keyasint,omitempty"`
	// These are as in a tabledb.Part.
	Stream   tabledb.StreamID `cbor:"5,keyasint,omitempty"`
	From     int64            `cbor:"6,keyasint,omitempty"`
	To       int64            `cbor:"7,keyasint,omitempty"`
	Content  piece.ID         `cbor:"8,keyasint,omitzero"`
	FirstRow uint64           `cbor:"9,keyasint,omitempty"`
	// Version is the table's when the copy was made.
	Version int64 `cbor:"11,keyasint,omitempty"`
	// IsPartial says that the file has, or may get, other rows too.
	IsPartial     bool `cbor:"12,keyasint,omitempty"`
	DoublesQuotes bool `cbor:"13,keyasint,omitempty"`

	// number counts from 1 in the round that makes the copy.
	number int
}

// A pendingCopy is one that lies in a batch's folder.
type pendingCopy struct {
	original
	path, batch, kind string
	stamp             uint64
}

func saveOriginals(batch string, originals map[string]original) error {
	body, err := codec.Canonical.Marshal(originals)
	if err != nil {
		return err
	}
	return create(filepath.Join(batch, originalsFile), func(to io.Writer) error {
		_, err := to.Write(body)
		return err
	})
}

// copiesIn finds a batch's copies, also if the state's folder has been moved since they were made.
func copiesIn(batch string) (copies []*pendingCopy, _ error) {
	var originals map[string]original
	body, err := os.ReadFile(filepath.Join(batch, originalsFile))
	if err == nil {
		err = codec.Canonical.Unmarshal(body, &originals)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	byName := map[string]original{}
	for path, o := range originals {
		byName[filepath.Base(path)] = o
	}
	err = filepath.WalkDir(batch, func(path string, entry fs.DirEntry, err error) error {
		kind, below, isCopy := strings.Cut(strings.TrimPrefix(path, batch+"/"), "/")
		if err != nil || entry.IsDir() || !isCopy || load.IsHiddenFile(entry.Name()) {
			return err
		}
		o, isNoted := byName[entry.Name()]
		if !isNoted && originals != nil { // an editor's backup of a copy that someone has corrected
			return nil
		}
		info, err := entry.Info()
		if err == nil {
			o.Partition, o.Path = strings.TrimSuffix(filepath.Dir(below), "."), cmp.Or(o.Path, path)
			copies = append(copies, &pendingCopy{o, path, batch, kind, (&file{Found: load.Found{Info: info}}).stamp()})
		}
		return err
	})
	return copies, err
}

// batches lists the folders that the state has recorded, the oldest first.
func (f *follower) batches() (folders []string, _ error) {
	entries, err := os.ReadDir(f.State)
	for _, entry := range entries {
		if batch := filepath.Join(f.State, entry.Name()); isHeld(batch) || batch == f.batchFolder(f.state.Batch) {
			folders = append(folders, batch)
		}
	}
	slices.SortStableFunc(folders, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
	return folders, err
}

func (f *follower) pendingCopies() (all []*pendingCopy, _ error) {
	batches, err := f.batches()
	for _, batch := range batches {
		copies, failed := copiesIn(batch)
		all, err = append(all, copies...), cmp.Or(err, failed)
	}
	return all, err
}

func (f *follower) heldPartitions() (partitions []string, _ error) {
	copies, err := f.pendingCopies()
	for _, c := range copies {
		partitions = append(partitions, strings.ToValidUTF8(c.Partition, "?"))
	}
	return slices.Compact(slices.Sorted(slices.Values(partitions))), err
}

func isHeld(batch string) bool {
	_, err := os.Stat(filepath.Join(batch, heldMark))
	return err == nil
}

// stampOf changes with any of some copies.
func stampOf(copies []*pendingCopy) (sum uint64) {
	for _, c := range copies {
		sum += c.stamp
	}
	return sum
}

// loadBatches loads the last batch if that is still there, and the held ones that this run has not tried as they are
// now.
func (f *follower) loadBatches(ctx context.Context) error {
	batches, err := f.batches()
	copies, failed := f.pendingCopies()
	if err := cmp.Or(err, failed); err != nil || len(batches) == 0 {
		return err
	}
	req := new(api.LoadedFilesRequest)
	for _, c := range copies {
		asked := &api.FollowedFile{Partition: c.Partition, Paths: f.pathsOfCopy(c), FirstRow: c.FirstRow}
		req.Files = append(req.Files, asked)
	}
	known, err := f.askInEpoch(ctx, req, f.state.Streams)
	if err != nil {
		return err
	}
	byBatch := map[string][]*pendingCopy{}
	for _, c := range copies {
		if isDropped, err := f.dropIfLoaded(c, known); err != nil {
			return err
		} else if !isDropped {
			byBatch[c.batch] = append(byBatch[c.batch], c)
		}
	}
	for _, batch := range batches {
		if err := f.loadBatch(ctx, batch, byBatch[batch], known.at); err != nil {
			return err
		}
	}
	return nil
}

// pathsOfCopy has the path that a copy's file had, and the one that it has.
func (f *follower) pathsOfCopy(c *pendingCopy) []uint64 {
	return pathsOf(f.fileOf(c), c.Real)
}

func (f *follower) fileOf(c *pendingCopy) string {
	if place := f.placeOf(c.Stream); place >= 0 {
		return string(f.state.Streams[place].Path)
	}
	return cmp.Or(c.Real, c.Path)
}

// dropIfLoaded deletes a copy if another command has loaded its rows since it was made, or has replaced its file with
// a correction.
func (f *follower) dropIfLoaded(c *pendingCopy, known *knowledge) (isDropped bool, _ error) {
	paths, place := f.pathsOfCopy(c), f.placeOf(c.Stream)
	like := known.like(c.Partition, c.FirstRow, paths)
	if len(like) == 0 || place < 0 || c.kind == lostFolder {
		return false, nil
	}
	s, loaded := f.state.Streams[place], int64(0)
	if whole, err := f.originalOf(c, s); err == nil && whole != nil {
		loaded, _, _ = known.loadedStart(whole, s, c.From) // a file that cannot be read shows nothing
	}
	if loaded <= c.From && !slices.ContainsFunc(like, func(file *api.LoadedFile) bool {
		isSame := piece.ID(file.Content) == c.Content && !known.adopted[c.Content]
		return hasPath(file, paths) && (isSame || file.Replacing > c.Version)
	}) {
		return false, nil
	}
	if loaded > c.From && loaded < c.To {
		next, left := f.state.clone(), span{From: loaded, To: c.To}
		next.Streams[place].Resend = append(without(s.Resend, left), left)
		if err := f.save(next); err != nil {
			return false, err
		}
	}
	return true, os.Remove(c.path)
}

// originalOf finds the file that a copy is of, under whatever name it has in its folder now. It gives nil if there is
// none.
func (f *follower) originalOf(c *pendingCopy, s stream) (*file, error) {
	folder := filepath.Dir(s.Path)
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() || !isNamedAfter(path, s.Path) {
			continue
		}
		whole := &file{Found: s.foundAt(path, info), formerPath: c.Real}
		if whole.inspect(f.now(), f.Text) != nil {
			continue
		} else if continues, _ := whole.continues(s); continues {
			return whole, nil
		}
	}
	return nil, err
}

func (f *follower) loadBatch(ctx context.Context, batch string, copies []*pendingCopy, at *api.SiteMoment) error {
	if len(copies) > 0 && isHeld(batch) && f.tried[batch] == stampOf(copies) {
		return nil
	}
	type way struct {
		kind      string
		isPartial bool
	}
	groups := map[way][]*pendingCopy{}
	for _, c := range copies { // the later lines of a file are no duplicate, even if some others were equal
		w := way{c.kind, f.Text.SkipDuplicates && (c.IsPartial || c.LinesBefore > 0)}
		groups[w] = append(groups[w], c)
	}
	var held []*pendingCopy
	for _, kind := range []string{lostFolder, foundFolder, newFolder} {
		for _, isPartial := range []bool{false, true} {
			spec := f.Spec
			spec.SkipLoaded, spec.Append = kind != newFolder, kind == newFolder || kind == foundFolder && f.Append
			spec.Text.Exclude, spec.Text.SkipDuplicates = nil, f.Text.SkipDuplicates && !isPartial && kind != lostFolder
			left, err := f.loadCopies(ctx, spec, groups[way{kind, isPartial}], at)
			if held = append(held, left...); err != nil {
				return err
			}
		}
	}
	if len(held) == 0 {
		delete(f.tried, batch)
		return os.RemoveAll(batch)
	}
	f.Warn("the follower goes on, and keeps its copies of those rows in " + batch +
		"; correct or delete the bad one there")
	f.tried[batch] = stampOf(held)
	return create(filepath.Join(batch, heldMark), func(io.Writer) error { return nil })
}

// mostRefusals ends the search for a batch's sound copies, which takes a load for each bad one. So many are more
// likely a wrong flag.
const mostRefusals = 8

// loadCopies loads as many of some copies as the site takes, and gives those that it refuses.
func (f *follower) loadCopies(
	ctx context.Context, spec load.Spec, copies []*pendingCopy, at *api.SiteMoment,
) (held []*pendingCopy, _ error) {
	for left, refusals := [][]*pendingCopy{copies}, 0; len(left) > 0; left = left[1:] {
		group := left[0]
		if len(group) == 0 || refusals >= mostRefusals {
			held = append(held, group...)
			continue
		}
		unloaded, err := f.loadOnce(ctx, spec, group, at)
		if err == nil {
			continue
		} else if !isRefusal(err) {
			return nil, err
		}
		f.Warn(err.Error())
		if group[0].kind == lostFolder { // jobs that need those rows say what to do, and the next start tries again
			return nil, f.settle(unloaded, nil, f.state.Clock, at)
		}
		bad, rest := suspects(err, unloaded)
		held, left, refusals = append(held, bad...), append(left, rest...), refusals+1
	}
	return held, nil
}

// isRefusal reports whether a load would fail again until its files, its flags or its table have changed.
func isRefusal(err error) bool {
	return !client.IsUnavailable(err) && (connect.CodeOf(err) == connect.CodeInvalidArgument || load.IsOfFiles(err))
}

// suspects divides some copies that were refused into those to hold, and groups to try by themselves.
func suspects(err error, copies []*pendingCopy) (bad []*pendingCopy, rest [][]*pendingCopy) {
	var paths []string
	byPartition := map[string][]*pendingCopy{}
	for _, c := range copies {
		paths, byPartition[c.Partition] = append(paths, c.path), append(byPartition[c.Partition], c)
	}
	if i := load.Blamed(err, paths); i >= 0 {
		return copies[i : i+1], [][]*pendingCopy{slices.Concat(copies[:i], copies[i+1:])}
	} else if len(byPartition) == 1 {
		return copies, nil
	}
	// The newest is the likeliest to be sound.
	for _, partition := range slices.Backward(slices.Sorted(maps.Keys(byPartition))) {
		rest = append(rest, byPartition[partition])
	}
	return nil, rest
}

// loadOnce gives the copies that it has not loaded, with the reason.
func (f *follower) loadOnce(
	ctx context.Context, spec load.Spec, copies []*pendingCopy, at *api.SiteMoment,
) ([]*pendingCopy, error) {
	spec.Paths, spec.Originals = nil, map[string]load.Original{}
	clock := max(f.now().UnixNano(), f.state.Clock+1)
	for _, c := range copies {
		o := load.Original{Path: c.Path, LinesBefore: c.LinesBefore, DoublesQuotes: c.DoublesQuotes, Part: &api.FilePart{
			Stream: uint64(c.Stream), From: c.From, To: c.To, Content: c.Content[:], FirstRow: c.FirstRow, Sent: clock,
			Path: load.PathHash(f.fileOf(c)), Checked: at,
		}}
		if place := f.placeOf(c.Stream); place >= 0 {
			o.RejectedBefore = f.state.Streams[place].Rejected
		}
		spec.Paths, spec.Originals[c.path] = append(spec.Paths, c.path), o
	}
	var rejected map[string]int64
	spec.Progress = func(p load.Progress) {
		if len(p.RejectedIn) > 0 {
			rejected = p.RejectedIn
		}
	}
	err := f.Load(ctx, spec)
	held, isHeld := errors.AsType[load.Held](err)
	if err != nil && !isHeld {
		return copies, err
	}
	var loaded, left []*pendingCopy
	for _, c := range copies {
		if slices.Contains(held.Paths, c.path) {
			left = append(left, c)
		} else {
			loaded = append(loaded, c)
		}
	}
	return left, cmp.Or(f.settle(loaded, rejected, clock, at), err)
}

// settle deletes the copies that have been loaded, so that no later try brings them back after a drop.
func (f *follower) settle(loaded []*pendingCopy, rejected map[string]int64, clock int64, at *api.SiteMoment) error {
	next := f.state.clone()
	next.Clock = clock
	for _, c := range loaded {
		if place := f.placeOf(c.Stream); place >= 0 && c.kind != lostFolder {
			s := &next.Streams[place]
			if s.SentAt = at.Version; s.Began == 0 {
				s.BeganAt = at.Version
			}
			s.Began, s.Sent, s.Rejected = cmp.Or(s.Began, clock), clock, s.Rejected+rejected[c.path]
			if c.To < s.Size {
				s.Late = append(without(s.Late, span{From: c.From, To: c.To}), span{From: c.From, To: c.To})
			}
		}
	}
	err := f.save(next)
	for i := 0; i < len(loaded) && err == nil; i++ {
		err = os.Remove(loaded[i].path)
	}
	return err
}
