package tabledb

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"braid/internal/base/piece"
)

// A shelf is a table of small loads at site a, with their lists at hand.
type shelf struct {
	loads   []Load
	sources map[piece.Owner][]Source
	index   *indexBuilder
}

func newShelf() *shelf { return &shelf{sources: map[piece.Owner][]Source{}, index: newIndexBuilder(0)} }

func (s *shelf) add(sources []Source, indexed bool) {
	load := Load{ID: piece.Owner(fmt.Sprint("load-", len(s.loads))), Site: "a", Since: int64(len(s.loads) + 1), Partitions: PartitionsOf(sources, nil)}
	if load.Marks, load.RowMarks, load.Names = marksOf(sources), rowMarksOf(sources), lowest(namesOf(sources)); indexed {
		load.FileMarks = fileMarksOf(sources)
	}
	s.loads, s.sources[load.ID] = append(s.loads, load), sources
	s.index.extend(s.loads)
}

func (s *shelf) table() Table { return Table{Loads: s.loads, index: &s.index.loadIndex} }

func (s *shelf) compare(loads []Load, offer Offer) *comparison {
	var files []*loadedFile
	for i := range slices.Backward(loads) {
		for _, source := range s.sources[loads[i].ID] {
			files = append(files, &loadedFile{Source: source, load: &loads[i]})
		}
	}
	return compare(offer, "a", files)
}

// withDeparted completes a comparison with some of the loads, as compareIn does.
func (s *shelf) withDeparted(c *comparison) *comparison {
	_ = c.findDeparted(s.table(), func(loads []Load, _ []uint32) (lists [][]Source, _ error) {
		for _, load := range loads {
			lists = append(lists, s.sources[load.ID])
		}
		return lists, nil
	})
	return c
}

// verdict says what becomes of each file, and which loaded files the loader must look for in it.
func verdict(c *comparison) (words []string) {
	c.matchMoved(nil)
	fresh, _, _ := c.fresh()
	for i := range c.Sources {
		isNew, doubt := c.judge(&c.Sources[i])
		words = append(words, fmt.Sprint(isNew, doubt != ""))
	}
	for _, like := range c.beginnings(fresh) {
		words = append(words, like.Of.ID.String())
	}
	return words
}

// randomOffer draws from few values, so that many files resemble loaded ones in some way.
func randomOffer(r *rand.Rand, values uint64) (offer Offer) {
	offer.Append, offer.SkipLoaded = r.IntN(3) == 0, r.IntN(4) == 0
	for range 1 + r.IntN(3) {
		partition, content, path := fmt.Sprint("day=", r.IntN(8)/6), r.Uint64N(2*values), 10+r.Uint64N(2*values)
		folder := 1<<40 + path%(values/4)
		f := Fingerprint{Content: piece.Name(content), Paths: []uint64{path}, Name: 1<<20 + r.Uint64N(4*values), Size: int64(1 + content), RealFolder: uint32(folder), Branch: uint32(1 + folder%3)}
		f.FirstRow, f.Sample, f.Empty = 1<<21+content/2, []uint64{1<<22 + content/3, 1<<23 + content}, content%20 == 0
		if folder%4 == 0 {
			f.Folder = folder
		}
		if f.Folder != 0 || offer.Append {
			offer.Present = append(offer.Present, path, 10+r.Uint64N(2*values))
		}
		offer.Sources = append(offer.Sources, Source{ID: piece.Name(path, content), Partition: partition, Fingerprint: f})
	}
	offer.Sources = distinct(offer.Sources)
	return offer
}

func TestTheIndexGivesTheVerdictThatAllOfAPartitionsFilesGive(t *testing.T) {
	seed := rand.Uint64()
	r, verdicts := rand.New(rand.NewPCG(seed, 0)), map[string]int{}
	for _, values := range []uint64{8, 100, 2000} {
		s := newShelf()
		for step := range 200 {
			offer := randomOffer(r, values)
			c := s.withDeparted(s.compare(loadsToCompare(s.table(), "a", offer), offer))
			if c.needsEveryLoad() {
				c = s.compare(LoadsLike(s.table(), offer), offer)
			}
			got, want := verdict(c), verdict(s.compare(LoadsLike(s.table(), offer), offer))
			if !slices.Equal(got, want) {
				t.Fatalf("seed %d, %d values, step %d: got %v, want %v", seed, values, step, got, want)
			}
			verdicts[got[0]]++
			s.add(offer.Sources, r.IntN(20) > 0)
		}
	}
	if len(verdicts) < 4 {
		t.Errorf("some kind of verdict was never given: %v", verdicts)
	}
}

func TestALoadIsComparedWithFewOfItsPartitionsLoads(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Fingerprint)
		most   int
	}{
		"each file is unlike the others": {func(*Fingerprint) {}, 2},
		"all have one path and name":     {func(f *Fingerprint) { f.Paths, f.Name = []uint64{7}, 7 }, mostCandidates + 1},
		"all have a row in common":       {func(f *Fingerprint) { f.FirstRow, f.Sample[0] = 7, 7 }, mostCandidates + 1},
		"all have left one folder":       {func(f *Fingerprint) { f.Folder = 7 }, mostCandidates + 2},
	} {
		r, s := rand.New(rand.NewPCG(1, 1)), newShelf()
		file := func() []Source {
			f := Fingerprint{Content: piece.Name(r.Int()), Paths: []uint64{r.Uint64()}, Name: r.Uint64(), FirstRow: r.Uint64(), Sample: []uint64{r.Uint64(), r.Uint64()}, RealFolder: 5}
			c.change(&f)
			return []Source{{ID: piece.Name(r.Int()), Partition: "day=1", Fingerprint: f}}
		}
		for range 3000 {
			s.add(file(), true)
		}
		if got := len(loadsToCompare(s.table(), "a", Offer{Sources: file()})); got > c.most {
			t.Errorf("%s: it is compared with %d of 3,000 loads", name, got)
		}
	}
}

func TestASieveGivesTheVerdictThatAllOfTheMergedLoadsFilesGive(t *testing.T) {
	seed := rand.Uint64()
	r, sifted := rand.New(rand.NewPCG(seed, 0)), 0
	for _, values := range []uint64{8, 100, 2000} {
		var batches [][]Source // the newest first, as their files are
		compareAll := func(offer Offer, s *sieve) *comparison {
			var files []*loadedFile
			for i, sources := range batches {
				load := Load{ID: piece.Owner(fmt.Sprint("batch-", i)), Site: "a", Partitions: PartitionsOf(sources, nil)}
				if s != nil {
					sources = s.sift(load, sources)
				}
				files = append(files, filesOf(&load, sources)...)
			}
			return compare(offer, "a", files)
		}
		for step := range 200 {
			offer := randomOffer(r, values)
			merged := newShelf()
			for _, sources := range slices.Backward(batches) {
				merged.add(sources, false)
			}
			c, whole := merged.withDeparted(compareAll(offer, sieveOf(offer))), compareAll(offer, nil)
			if c.needsEveryLoad() {
				c = compareAll(offer, nil)
			}
			sifted += len(whole.loaded) - len(c.loaded)
			if got, want := verdict(c), verdict(whole); !slices.Equal(got, want) {
				t.Fatalf("seed %d, %d values, step %d: got %v, want %v", seed, values, step, got, want)
			}
			if step%70 == 0 {
				batches = slices.Insert(batches, 0, nil)
			}
			for i := range offer.Sources {
				offer.Sources[i].Fingerprint.Member = &Member{ID: piece.Owner(fmt.Sprint("load-", step))}
			}
			batches[0] = slices.Concat(offer.Sources, batches[0])
		}
	}
	if sifted == 0 {
		t.Error("the sieve left no file out")
	}
}

func TestANameOrAFirstRowThatRecursInOtherPartitionsHasNoListReadAgain(t *testing.T) {
	file := func(hour int) Source {
		f := Fingerprint{Content: piece.Name(hour), Paths: []uint64{uint64(100 + hour)}, Name: 7, FirstRow: 8, Sample: []uint64{uint64(200 + hour)}}
		return Source{ID: piece.Name("file", hour), Partition: fmt.Sprint("hour=", hour), Fingerprint: f}
	}
	corrected := file(1)
	corrected.ID, corrected.Fingerprint.Content, corrected.Fingerprint.Paths, corrected.Fingerprint.Sample = piece.Name("x"), piece.Name("y"), []uint64{1}, []uint64{2}
	moved := file(2)
	moved.Fingerprint.Sample = file(1).Fingerprint.Sample
	folded := []Source{file(1)}
	load := Load{ID: "fold", Partitions: PartitionsOf(folded, nil)}
	for name, c := range map[string]struct {
		offered Source
		meets   bool
	}{"the next hour's file": {file(2), false}, "its name in its partition": {corrected, true}, "its rows in another": {moved, true}} {
		s := sieveOf(Offer{Sources: []Source{c.offered}})
		if meets := s.meets(new(knownContents).noteMarks(load.ID, folded, s.isBeside(&load))); meets != c.meets || len(s.sift(load, folded)) > 0 != c.meets {
			t.Errorf("%s: the list is read again (%v), and gives %d files", name, meets, len(s.sift(load, folded)))
		}
	}
}
