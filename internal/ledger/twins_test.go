package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// confirmMany confirms a load whose list of files is so long that it lies on the site's disks.
func (f fixture) confirmMany(site piece.Site, n int, more ...tabledb.Source) tabledb.Load {
	for i := range 200 {
		more = append(more, at(uint64(1000*n+i), "day=1", fmt.Sprint(site, n, "-", i)))
	}
	log := f.site(site).Log
	begun := ok(log.BeginLoad(f.ctx, "t", piece.Node(site+"/0"), tabledb.Offer{Sources: more}))
	split := piece.Split{File: piece.File{Hash: hash(string(begun.ID)), Size: 100}, Rows: 1, Partition: "day=1"}
	return ok(log.CommitLoad(f.ctx, begun, numbers, []piece.Split{split}))
}

// askAsAJob does what site a does for a job, before and after it makes the cut.
func (f fixture) askAsAJob() (found bool, _ error) {
	s := ok(f.Log.Publishing.Read(f.ctx, idOfT()))
	found, err := f.Log.FindTwins(f.ctx, s.Tail, s.Table)
	if err == nil {
		_, err = f.Log.Contents(f.ctx, s.Tail.ID, s.Unpublished())
	}
	return found, err
}

// M5601. Another site publishes before each job.
func TestOnlyTheFirstJobOnABacklogReadsItsLists(t *testing.T) {
	for _, backlog := range []int{2, 12} {
		t.Run(fmt.Sprint(backlog), func(t *testing.T) {
			f, reads := setUp(t), []int{}
			f.add("a", plainly, at(1, "day=1", "a's first"))
			f.add("b", plainly, at(2, "day=1", "b's first"))
			for n := range backlog {
				f.confirmMany("a", 1+n)
			}
			for job := range 3 {
				f.add("b", plainly, at(uint64(3+job), "day=1", fmt.Sprint("b's next", job)))
				before := f.disks.Reads()
				f.same(ok(f.askAsAJob()), false)
				reads = append(reads, f.disks.Reads()-before)
			}
			f.same([]any{reads[0] >= backlog, reads[1:]}, []any{true, []int{0, 0}})
		})
	}
}

// M7150.
func TestALoadWhoseListCannotBeReadDoesNotCountAsCompared(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "a's first"))
	f.add("b", plainly, at(2, "day=1", "b's first"))
	load := f.confirmMany("a", 1, at(3, "day=1", "rows"))
	f.add("b", plainly, at(4, "day=1", "rows"))
	file, _ := load.Sources.File()
	list := ok(f.Files.Get(f.ctx, load.ID, file, "a"))

	f.disks.Erase("a")
	_, err := f.askAsAJob()
	f.same(tabledb.IsUnreadList(err), true)
	_, err = f.Log.Contents(f.ctx, idOfT(), f.tail("a").Loads)
	f.same(tabledb.IsUnreadList(err), true)

	ok(0, f.Files.Put(f.ctx, load.ID, list))
	f.same(ok(f.askAsAJob()), true)
}

// Jobs with old and new reads share the search's progress. The model says which of a's loads site b published first.
func TestSharedProgressMissesNoTwin(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := setUp(t), rand.New(rand.NewPCG(seed, 0))
			f.add("a", plainly, at(1, "day=1", "a's first"))
			f.add("b", plainly, at(2, "day=1", "b's first"))
			var own, want []piece.Position
			old := ok(f.Log.Publishing.Read(f.ctx, idOfT()))
			for step := range uint64(40) {
				s := ok(f.Log.Publishing.Read(f.ctx, idOfT()))
				switch random.IntN(5) {
				case 0, 1:
					f.confirm("a", plainly, at(10+step, "day=1", fmt.Sprint(len(own))))
					loads := f.tail("a").Loads
					own = append(own, loads[len(loads)-1].Positions.Last)
				case 2:
					if n := random.IntN(len(own) + 1); n < len(own) && !slices.Contains(want, own[n]) {
						f.add("b", plainly, at(10+step, "day=1", fmt.Sprint(n)))
						want = append(want, own[n])
					}
				case 3:
					ok(f.Log.FindTwins(f.ctx, old.Tail, s.Table))
					ok(f.Log.FindTwins(f.ctx, s.Tail, old.Table))
					old = s
				case 4:
					for ok(f.askAsAJob()) {
					}
					f.same(fmt.Sprint(f.tail("a").Twinned), fmt.Sprint(slices.Sorted(slices.Values(want))))
				}
			}
		})
	}
}
