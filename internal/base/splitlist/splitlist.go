// Package splitlist is the format of the files that list a load's splits.
//
// A load has one index. It names every split, in about 40 bytes each, and is all that
// most jobs read. Statistics are larger by the number of columns, so they lie apart, in
// pages of at most PageSplits splits, and the index has only each page's bounds. The
// statistics of the last few splits lie in the index itself, so a small load has one file.
// Within a file each column is compressed alone, and is decoded only if a filter uses it.
//
// Iceberg's manifest list and manifests are arranged much the same way. A page may come
// from a user's loader, so decoding checks everything that it indexes by.
package splitlist

import (
	"errors"
	"fmt"
	"slices"

	"braid/internal/base/piece"
)

// PageSplits is the most splits in a page. At 100 columns that is about 2 MB.
const PageSplits = 1024

// ErrMalformed means that a file is no list. Damage is found earlier, by the file's hash.
var ErrMalformed = errors.New("not a list of splits")

// A Page has some splits of a load, with their statistics.
type Page struct {
	Table   table         `cbor:"Table"`
	Columns columns       `cbor:"Columns"`
	Summary Summary       `cbor:"Summary"`
	Inner   []piece.Stats `cbor:"Inner"` // as in Section
}

// EncodePage lists splits that have these columns.
func EncodePage(columns []piece.Column, splits []piece.Split) []byte {
	p := Page{Columns: encodeColumns(splits), Summary: summarize(columns, splits), Inner: innerBounds(columns, splits)}
	p.Table.add(splits)
	return marshal(p)
}

// DecodePage reads what EncodePage wrote.
func DecodePage(data []byte) (*Page, error) {
	p := new(Page)
	if err := unmarshal(data, p); err != nil {
		return nil, err
	}
	if n := len(p.Table.Sizes); n == 0 || n > PageSplits {
		return nil, fmt.Errorf("%w: a page of %d splits", ErrMalformed, n)
	}
	return p, p.Table.check()
}

// An Index lists all the splits of a load.
type Index struct {
	Table table `cbor:"Table"`
	// Pages have the statistics of the first splits, in order. Bounds and Inner have a row for each page.
	Pages  []pageRef `cbor:"Pages"`
	Bounds columns   `cbor:"Bounds"`
	Inner  columns   `cbor:"Inner"`
	// Rest has the statistics of the splits that follow.
	Rest columns `cbor:"Rest"`
}

type pageRef struct {
	_      struct{}   `cbor:",toarray"`
	File   piece.File `cbor:"1,keyasint"`
	Splits int        `cbor:"2,keyasint"`
	Rows   int64      `cbor:"3,keyasint"`
}

// DecodeIndex reads what a Builder wrote.
func DecodeIndex(data []byte) (*Index, error) {
	x := new(Index)
	if err := decompress(data, x); err != nil {
		return nil, err
	}
	left := len(x.Table.Sizes)
	for _, p := range x.Pages {
		if left -= p.Splits; p.Splits <= 0 || left < 0 {
			return nil, fmt.Errorf("%w: its pages have more splits than it does", ErrMalformed)
		}
	}
	return x, x.Table.check()
}

// Splits lists all the splits, without statistics.
func (x *Index) Splits() []piece.Split { return x.Table.splits(0, len(x.Table.Sizes)) }

// PageFiles lists the files that the index depends on.
func (x *Index) PageFiles() (files []piece.File) {
	for _, p := range x.Pages {
		files = append(files, p.File)
	}
	return files
}

// A Section is some consecutive splits whose statistics lie together.
type Section struct {
	// Page is the file that has the statistics. It is zero if the index does.
	Page piece.File
	// Bounds stands for all the splits of a page: it has their rows, and bounds that hold for each.
	Bounds piece.Split
	// Inner has their highest minimum and their lowest maximum, which may cross. If a filter could not skip a split with
	// those bounds, it can skip none of the page's. A column is missing from it if that may not be so. It is only a hint.
	Inner piece.Split

	index    *Index
	from, to int
}

// Sections divides the splits. Its bounds are of the named columns, or of all if that is nil.
func (x *Index) Sections(names []string) ([]Section, error) {
	bounds, inner := make([]piece.Split, len(x.Pages)), make([]piece.Split, len(x.Pages))
	if err := errors.Join(x.Bounds.fill(bounds, names), x.Inner.fill(inner, names)); err != nil {
		return nil, err
	}
	var sections []Section
	from := 0
	for i, p := range x.Pages {
		bounds[i].Rows, inner[i].Rows = p.Rows, p.Rows
		sections, from = append(sections, Section{p.File, bounds[i], inner[i], x, from, from + p.Splits}), from+p.Splits
	}
	if to := len(x.Table.Sizes); from < to {
		sections = append(sections, Section{index: x, from: from, to: to})
	}
	return sections, nil
}

// HasPage reports whether SplitsWithStats needs the section's page.
func (s Section) HasPage() bool { return s.Page != piece.File{} }

// Len counts the section's splits.
func (s Section) Len() int { return s.to - s.from }

// Splits lists the section's splits, without statistics.
func (s Section) Splits() []piece.Split { return s.index.Table.splits(s.from, s.to) }

// HasAny reports whether a split of the section is in a partition that is wanted.
func (s Section) HasAny(wanted func(partition string) bool) bool {
	t := &s.index.Table
	return slices.ContainsFunc(slices.Compact(slices.Clone(t.In[s.from:s.to])), func(i int) bool { return wanted(t.Partitions[i]) })
}

// SplitsWithStats adds the statistics of the named columns, or of all if that is nil.
func (s Section) SplitsWithStats(page []byte, names []string) ([]piece.Split, error) {
	stats := s.index.Rest
	if s.HasPage() {
		p, err := DecodePage(page)
		if err != nil {
			return nil, err
		}
		stats = p.Columns
	}
	splits := s.Splits()
	return splits, stats.fill(splits, names)
}

// A Builder makes an index. It keeps the pages' bounds, and not their splits' statistics.
type Builder struct {
	// Columns are those of the splits.
	Columns []piece.Column

	index     Index
	summaries []Summary
	inner     []piece.Split
}

// AddPage appends the splits of a page, which is stored as the file.
func (b *Builder) AddPage(file piece.File, p *Page) {
	splits := p.Table.splits(0, len(p.Table.Sizes))
	summary := p.Summary
	summary.Rows = rowsOf(splits)
	b.index.Table.add(splits)
	b.inner = append(b.inner, piece.Split{Stats: p.Inner})
	b.index.Pages, b.summaries = append(b.index.Pages, pageRef{File: file, Splits: len(splits), Rows: summary.Rows}), append(b.summaries, summary)
}

// Finish appends the last splits, whose statistics the index keeps itself.
func (b *Builder) Finish(rest []piece.Split) (*Index, Summary) {
	bounds := make([]piece.Split, len(b.summaries))
	for i, s := range b.summaries {
		bounds[i].Stats = s.Stats
	}
	b.index.Table.add(rest)
	b.index.Bounds, b.index.Inner, b.index.Rest = encodeColumns(bounds), encodeColumns(b.inner), encodeColumns(rest)
	return &b.index, mergeSummaries(b.Columns, append(b.summaries, summarize(b.Columns, rest)))
}

// Encode gives the index's file. Equal indexes give equal files.
func (x *Index) Encode() []byte { return compress(x) }
