package follow

// This file goes by what the site has. The state says how far each file has been sent, but another command may have
// loaded more of it, the site may have forgotten or lost some, and the state itself may be new.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
)

var errNewEpoch = errors.New("the site may have forgotten some loads")

// knowledge is the site's answer about some files.
type knowledge struct {
	at *api.SiteMoment
	// revised and forgotten are as in the answer.
	revised   int64
	forgotten []string
	// isStateNew says that the follower has yet to get through the files that were there at its first start.
	isStateNew bool
	// byClue has whole files and the last part of each stream, by their paths and first rows.
	byClue map[clue][]*api.LoadedFile
	// parts are in the order of their offsets.
	parts map[tabledb.StreamID][]*api.LoadedFile
	// adopted has the whole files, and ids the streams, that one of the follower's own stands for.
	adopted map[piece.ID]bool
	ids     map[tabledb.StreamID]bool
}

type clue struct {
	partition string
	hash      uint64
}

func (f *follower) ask(ctx context.Context, req *api.LoadedFilesRequest) (*knowledge, error) {
	req.Table = f.Table
	res, err := f.Site.LoadedFiles(ctx, req)
	if err != nil {
		return nil, err
	}
	k := &knowledge{at: res.Moment, byClue: map[clue][]*api.LoadedFile{}, parts: map[tabledb.StreamID][]*api.LoadedFile{}}
	k.revised, k.forgotten, k.isStateNew = res.Revised, res.Forgotten, !f.state.CaughtUp
	for i, file := range res.Files {
		if file.Part != nil {
			id := tabledb.StreamID(file.Part.Stream)
			if k.parts[id] = append(k.parts[id], file); i+1 < len(res.Files) && res.Files[i+1].Part.GetStream() == uint64(id) {
				continue
			}
		}
		for _, hash := range append([]uint64{file.FirstRow}, file.Paths...) {
			k.byClue[clue{file.Partition, hash}] = append(k.byClue[clue{file.Partition, hash}], file)
		}
	}
	return k, nil
}

// askInEpoch fails if the answer cannot be trusted to go with the state.
func (f *follower) askInEpoch(ctx context.Context, req *api.LoadedFilesRequest, streams []stream) (*knowledge, error) {
	k, err := f.ask(ctx, req)
	if err != nil {
		return nil, err
	} else if k.at.Epoch != f.state.Epoch {
		return nil, errNewEpoch
	}
	k.adopted, k.ids = map[piece.ID]bool{}, map[tabledb.StreamID]bool{}
	for _, s := range streams {
		k.adopted[s.Adopted], k.ids[s.ID] = true, true
	}
	return k, nil
}

// pathsOf hashes the paths under which another command may have loaded a file.
func pathsOf(real, former string) []uint64 {
	var hashes []uint64
	for _, path := range []string{real, cmp.Or(former, real), withoutRotation(real), withoutDate(real)} {
		hashes = append(hashes, load.PathHash(path))
	}
	return slices.Compact(slices.Sorted(slices.Values(hashes)))
}

// askAboutFiles asks for followers' parts too after a start, since the state may be new, or be put back from a backup.
func (r *round) askAboutFiles(ctx context.Context, files []*file) (*knowledge, error) {
	req := &api.LoadedFilesRequest{Parts: r.reporter.isCatchingUp}
	for _, f := range files {
		if f.place >= 0 {
			f.firstRow = r.next.Streams[f.place].FirstRow
		} else {
			req.Parts = req.Parts || f.born.Before(r.next.Created)
		}
		asked := &api.FollowedFile{Partition: f.Partition, Paths: pathsOf(f.Real, f.formerPath), FirstRow: f.firstRow}
		if f.place >= 0 {
			asked.Stream = uint64(r.next.Streams[f.place].ID)
		}
		req.Files = append(req.Files, asked)
	}
	return r.askInEpoch(ctx, req, r.next.Streams)
}

// like lists the loaded files with one of some paths or with a first row, the longest first.
func (k *knowledge) like(partition string, firstRow uint64, paths []uint64) (files []*api.LoadedFile) {
	for _, hash := range append([]uint64{firstRow}, paths...) {
		for _, file := range k.byClue[clue{partition, hash}] {
			if hash != 0 && !slices.Contains(files, file) {
				files = append(files, file)
			}
		}
	}
	slices.SortStableFunc(files, func(a, b *api.LoadedFile) int { return cmp.Compare(sizeOf(b), sizeOf(a)) })
	return files
}

func sizeOf(file *api.LoadedFile) int64 { return cmp.Or(file.Part.GetTo(), file.Size) }

func hasPath(file *api.LoadedFile, paths []uint64) bool {
	return slices.ContainsFunc(file.Paths, func(path uint64) bool { return slices.Contains(paths, path) })
}

// loadedStart finds the longest file that another command has loaded, and with which this one begins. It gives its
// size here, or zero. One from another path must be large unless this one is rotated, and must be all of a new file.
func (k *knowledge) loadedStart(f *file, s stream, least int64) (size int64, content piece.ID, _ error) {
	paths := pathsOf(f.Real, f.formerPath)
	for _, whole := range k.like(f.Partition, s.FirstRow, paths) {
		content, size := piece.ID(whole.Content), cmp.Or(whole.Size, toTheEnd)
		isOwn := hasPath(whole, paths)
		if whole.Part != nil || size <= least || k.adopted[content] && s.Adopted != content && size < window {
			continue
		} else if !isOwn && size < window && withoutRotation(f.Real) == f.Real {
			continue
		} else if f.Format.IsText() && !f.compressed && size > f.size() {
			continue
		}
		start, err := f.advance(stream{}, size, io.Discard)
		more, failed := f.bytesAt(start.Size, 1)
		if err := cmp.Or(err, failed); err != nil {
			return 0, content, err
		} else if start.content() == content && (isOwn || s.Size > 0 || len(more) == 0) {
			return start.Size, content, nil
		}
	}
	return 0, content, nil
}

// caughtUp extends a stream by the bytes of its file that the site has from others.
func (k *knowledge) caughtUp(f *file, s stream) (stream, error) {
	least, sent := s.Size, s.Size
	s, err := k.resumed(f, s)
	if err != nil {
		return s, err
	}
	for _, part := range s.Resend {
		least = min(least, part.From)
	}
	size, content, err := k.loadedStart(f, s, least)
	if err == nil && size > 0 {
		s.Adopted, s.Resend, k.adopted[content] = content, without(s.Resend, span{To: size}), true
		if size > s.Size {
			s, err = f.skipTo(s, size)
		}
	}
	if err != nil || s.Size == sent {
		return s, err
	}
	last, err := f.bytesAt(max(0, s.Size-2), 2)
	s.Closed, s.Fragment = !f.Format.IsText() || !slices.Contains(last, '\n'), 0
	return s, err
}

// resumed extends a stream by the parts of its file that a follower has loaded, and of which the state does not know.
func (k *knowledge) resumed(f *file, s stream) (stream, error) {
	paths := pathsOf(f.Real, f.formerPath)
	lasts := k.like(f.Partition, s.FirstRow, paths)
	if own := k.parts[s.ID]; len(own) > 0 {
		lasts = own[len(own)-1:]
	}
	for _, last := range lasts {
		id := tabledb.StreamID(last.Part.GetStream())
		if id == 0 || last.Part.To <= s.Size || id != s.ID && (s.ID != 0 || k.ids[id] || !k.mayBeOf(f, s, last, paths)) {
			continue
		}
		next, err := f.advance(s, last.Part.To, io.Discard)
		if err != nil {
			return s, err
		} else if next.content() != piece.ID(last.Part.Content) {
			continue
		}
		if id != s.ID {
			next.ID, next.Base, next.Began, k.ids[id] = id, k.parts[id][0].Part.From, last.Part.Sent, true
		}
		next.Grown, next.Sent, next.SentAt = f.Format.IsText(), last.Part.Sent, k.at.Version
		next.Resend = slices.Concat(s.Resend, k.gaps(id, span{From: max(next.Base, s.Size), To: next.Size}))
		return f.described(next)
	}
	return s, nil
}

// mayBeOf reports whether some parts are taken for a file's if it has their bytes. Another machine's log may begin alike.
func (k *knowledge) mayBeOf(f *file, s stream, last *api.LoadedFile, paths []uint64) bool {
	isLarge, isOld := last.Part.To >= window, k.isStateNew || s.Found
	return uint32(last.Part.Stream) == uint32(f.id) || isLarge && hasPath(last, paths) ||
		isOld && (isLarge || looksRotated(f.Real))
}

// gaps gives those bytes of some spans that the site has no part of.
func (k *knowledge) gaps(id tabledb.StreamID, spans ...span) []span {
	for _, file := range k.parts[id] {
		spans = without(spans, span{From: file.Part.From, To: file.Part.To})
	}
	return spans
}

func (s span) heals() bool { return s.Heals != piece.ID{} }

// without cuts some bytes out of spans. It leaves those that heal.
func without(spans []span, cut span) (left []span) {
	for _, s := range spans {
		if s.heals() {
			left = append(left, s)
			continue
		}
		for _, part := range []span{{From: s.From, To: min(s.To, cut.From)}, {From: max(s.From, cut.To), To: s.To}} {
			if part.From < part.To {
				left = append(left, part)
			}
		}
	}
	return left
}

// compare marks the parts to send again: at the follower's start those that the site has lost, and in a new epoch those
// that it has forgotten.
func (f *follower) compare(ctx context.Context) error {
	k, err := f.ask(ctx, new(api.LoadedFilesRequest))
	if err != nil || f.hasCompared && k.at.Epoch == f.state.Epoch {
		return err
	}
	req := &api.LoadedFilesRequest{Parts: k.at.Epoch != f.state.Epoch, Lost: true}
	for _, s := range f.state.Streams {
		if s.ID != 0 {
			asked := &api.FollowedFile{Partition: s.Partition, Paths: pathsOf(s.Path, ""), Stream: uint64(s.ID)}
			req.Files = append(req.Files, asked)
		}
	}
	copies, err := f.pendingCopies()
	if err != nil {
		return err
	}
	if k, err = f.ask(ctx, req); err != nil {
		return err
	} else if !req.Parts && k.at.Epoch != f.state.Epoch {
		return errNewEpoch
	}
	next := f.state.clone()
	if req.Parts {
		next.Epoch, next.Told, f.reporter.isCatchingUp = k.at.Epoch, nil, true
		k.markForgotten(next.Streams, copies)
	}
	for i, s := range next.Streams {
		for _, file := range k.parts[s.ID] {
			lost := span{file.Part.From, file.Part.To, piece.ID(file.Content)}
			if file.Lost && !slices.Contains(s.Resend, lost) {
				next.Streams[i].Resend = append(slices.Clip(next.Streams[i].Resend), lost)
			}
		}
	}
	err = f.save(next)
	f.hasCompared = err == nil
	return err
}

// markForgotten sets the streams' Resend. A site forgets only its newest loads. So a part that it lacks, and that is
// older than one which it has, was dropped or replaced on purpose.
func (k *knowledge) markForgotten(streams []stream, pending []*pendingCopy) {
	var newest int64
	for _, s := range streams {
		for _, file := range k.parts[s.ID] {
			newest = max(newest, file.Part.Sent)
		}
	}
	for i := range streams {
		s := &streams[i]
		doubted, parts := slices.Concat(s.Resend, s.Late), k.parts[s.ID]
		isReplaced := len(k.like(s.Partition, 0, pathsOf(s.Path, ""))) > 0
		isOwed := slices.ContainsFunc(k.forgotten, func(name string) bool { return tabledb.Overlap(name, s.Partition) })
		switch {
		case s.ID == 0 || s.Sent <= newest:
		case k.revised > s.SentAt && !isOwed: // rows were taken out after its last load, and the site misses none there
		case len(parts) > 0:
			doubted = append(doubted, span{From: parts[len(parts)-1].Part.To, To: s.Size})
		case (s.Began <= newest || k.revised > s.BeganAt) && !isReplaced:
			s.Flaw = "the site has forgotten some of its rows, and others were dropped; " + flawRemedy
		default:
			doubted = append(doubted, span{From: s.Base, To: s.Size})
		}
		s.Resend = nil
		for _, gap := range k.gaps(s.ID, doubted...) {
			if gap.From < gap.To {
				s.Resend = append(without(s.Resend, gap), gap)
			}
		}
	}
	places := map[tabledb.StreamID]int{}
	for i, s := range streams {
		places[s.ID] = i
	}
	for _, c := range pending {
		if i, isKnown := places[c.Stream]; isKnown {
			streams[i].Resend = without(streams[i].Resend, span{From: c.From, To: c.To})
		}
	}
}
