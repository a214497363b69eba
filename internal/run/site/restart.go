package site

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

// This file writes labels and memos to the node's disk, and reads them back after a restart.
// lead/restart.go says why they can be used. A write that fails costs only work, after a restart.

// FoundMessage is logged by a node that has started, and has files of jobs that were running.
const FoundMessage = "found the work of jobs that were running"

// mostMemoBytes keeps the memos in a node's first news well within one message. All of a night's take a few megabytes.
const mostMemoBytes = 16 << 20

// A stamped value says who wrote it. A label names a batch by its number, which means the same rows
// only at one site, and only to releases that speak one wire version. The file has what one DuckDB computed, which
// another might not. So a node takes back just what it could have told the same lead from memory, had it not restarted.
type stamped[T any] struct {
	_       struct{} `cbor:",toarray"`
	Version mesh.Version
	Node    piece.Node
	Value   T
}

// A notebook is a node's labels and memos on its disk.
type notebook struct {
	store   *store.Store
	self    piece.Node
	version mesh.Version

	mu    sync.Mutex
	memos map[piece.Owner]bool // whose may be on the disk
}

func stamp[T any](b *notebook, value T) []byte {
	text, err := mesh.Codec{}.Marshal(stamped[T]{Version: b.version, Node: b.self, Value: value})
	if err != nil {
		panic(err) // the same types go over the wire
	}
	return text
}

func unstamp[T interface{ Check() error }](b *notebook, text []byte) (value T, ok bool) {
	var s stamped[T]
	err := mesh.Codec{}.Unmarshal(text, &s)
	return s.Value, err == nil && s.Version == b.version && s.Node == b.self && s.Value.Check() == nil
}

// openNotebook also returns the labels that the node's last process wrote down.
func openNotebook(s *store.Store, self piece.Node, version mesh.Version) (b *notebook, written []lead.Product) {
	b = &notebook{store: s, self: self, version: version, memos: map[piece.Owner]bool{}}
	for owner, notes := range s.TakeNotes() {
		b.memos[owner] = true
		for _, note := range notes {
			if p, ok := unstamp[lead.Product](b, note.Text); ok && p.Label.Attempt == owner && p.File == note.File {
				written = append(written, p)
			}
		}
	}
	return b, written
}

// write takes the products of one task or parcel, which have one owner.
func (b *notebook) write(products []lead.Product) {
	notes := make([]store.Note, len(products))
	for i, p := range products {
		notes[i] = store.Note{File: p.File, Text: stamp(b, p)}
	}
	if err := b.store.AddNotes(products[0].Label.Attempt, notes...); err != nil {
		slog.Warn("save labels; their files would be made again after a restart", "err", err)
	}
}

func (b *notebook) save(m lead.SavedMemo) {
	b.mu.Lock()
	b.memos[m.Attempt] = true
	b.mu.Unlock()
	if err := b.store.SetMemo(m.Attempt, stamp(b, m)); err != nil {
		slog.Warn("save a job's layouts; a restart of the whole cluster may redo its work", "err", err)
	}
}

// saved reads the memos. An owner whose memo is missing or unfit is listed with an empty one,
// so that the lead hears of it, and has its notes deleted in the end.
func (b *notebook) saved() (memos []lead.SavedMemo) {
	b.mu.Lock()
	owners, room := slices.Sorted(maps.Keys(b.memos)), mostMemoBytes
	b.mu.Unlock()
	for _, owner := range owners {
		text := b.store.Memo(owner)
		if m, ok := unstamp[lead.SavedMemo](b, text); ok && m.Attempt == owner && len(text) <= room {
			memos, room = append(memos, m), room-len(text)
		} else {
			memos = append(memos, lead.SavedMemo{Attempt: owner})
		}
	}
	return memos
}

func (b *notebook) forget(owner piece.Owner) {
	b.mu.Lock()
	delete(b.memos, owner)
	b.mu.Unlock()
	if err := b.store.ForgetNotes(owner); err != nil {
		slog.Warn("delete a job's labels; the next restart will try again", "owner", owner, "err", err)
	}
}

// announce writes labels down before it tells of them, so that whatever a lead has heard of outlives a kill.
func (w *Worker) announce(products ...lead.Product) {
	w.notebook.write(products)
	w.inventory.announce(products...)
}

// recoverWork announces what the node's last process made. The inventory must have the store's holds.
func (w *Worker) recoverWork() {
	var written []lead.Product
	w.notebook, written = openNotebook(w.store, w.mesh.Self(), w.mesh.Versions().Own())
	found := lead.Found(written, w.inventory.holds)
	if len(found) > 0 {
		w.foundAt = time.Now()
		w.inventory.announce(found...)
		slog.Info(FoundMessage, "files", len(found), "scratch_bytes", w.inventory.scratchBytes())
	}
}
