package ledger_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

var spelledColumns = []piece.Column{
	{Name: "day", Type: "TIMESTAMP"}, {Name: "hour", Type: "BIGINT"}, {Name: "port", Type: "VARCHAR"},
	{Name: "shop", Type: "BIGINT"}, {Name: "month", Type: "VARCHAR"}, {Name: "ts", Type: "VARCHAR"},
}

// waysToSpell has, for the first three of those columns, the spellings of each value.
var waysToSpell = [3][][]string{
	{{"2027-01-04", "2027-01-04 00:00:00", "2027-01-04%2000%3A00%3A00.000000"}, {"2027-01-05", "2027-01-05T00:00"}},
	{{"5", "05"}, {"NULL", "null", "__HIVE_DEFAULT_PARTITION__"}},
	{{"New York", "New%20York"}, {"007"}, {"7"}},
}

// spellAnyhow names the partition that has some values in the first columns.
func spellAnyhow(r *rand.Rand, values ...int) string {
	var terms []string
	for i, value := range values {
		name, ways := spelledColumns[i].Name, waysToSpell[i][value]
		terms = append(terms, []string{name, strings.ToUpper(name)}[r.IntN(2)]+"="+ways[r.IntN(len(ways))])
	}
	r.Shuffle(len(terms), func(i, j int) { terms[i], terms[j] = terms[j], terms[i] })
	return strings.Join(terms, "/")
}

// loadInto loads one new file of one row into each partition.
func (f fixture) loadInto(site piece.Site, intent tabledb.Intent, partitions ...string) (tabledb.Load, error) {
	var sources []tabledb.Source
	for _, name := range partitions {
		path := rand.Uint64()
		sources = append(sources, at(path, name, fmt.Sprint(path)))
	}
	begun, err := f.offer(site, intent, sources...)
	if err != nil {
		return tabledb.Load{}, err
	}
	return f.commit(begun, spelledColumns)
}

func replacingAll(partition string) tabledb.Intent {
	return tabledb.Intent{Replace: []string{partition}, DropUnmatched: true, Administrator: true}
}

func TestCommandsActOnValuesHoweverTheyAreSpelled(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playSpellings(t, seed) })
	}
}

func playSpellings(t *testing.T, seed uint64) {
	type place struct {
		site   piece.Site
		values [3]int
	}
	f, r, sites := setUp(t), rand.New(rand.NewPCG(seed, 3)), []piece.Site{"a", "b"}
	f.is(f.Declare(f.ctx, "t", tabledb.Declaration{Sites: sites, SealBy: []string{"day"}}), nil)
	rows, sealed, valuesOf := map[place]int64{}, map[place]bool{}, map[string][3]int{}
	dayOf := func(p place) place { return place{p.site, [3]int{p.values[0]}} }
	for step := range 80 {
		p := place{sites[r.IntN(2)], [3]int{r.IntN(2), r.IntN(2), r.IntN(3)}}
		name := spellAnyhow(r, p.values[:]...)
		valuesOf[name] = p.values
		switch action := r.IntN(10); {
		case action < 5 || step == 0:
			if _, err := f.loadInto(p.site, tabledb.Intent{Append: true}, name); sealed[dayOf(p)] {
				f.is(err, core.ErrInvalid)
			} else {
				f.is(err, nil)
				rows[p]++
			}
		case action < 7 && rows[p] > 0:
			intent := replacingAll(name)
			intent.Append = true // beside port=7, port=007 needs it
			if load := ok(f.loadInto(p.site, intent, name)); action == 5 {
				ok(f.at(p.site).Revert(f.ctx, "t", load.ID, piece.Node(p.site+"/0"), true))
			} else {
				rows[p] = 1
			}
		case action < 9 && rows[p] > 0:
			named := 1 + r.IntN(3)
			f.dropRows(tabledb.Selection{Partition: spellAnyhow(r, p.values[:named]...)})
			for other := range rows {
				if fmt.Sprint(other.values[:named]) == fmt.Sprint(p.values[:named]) {
					delete(rows, other)
					delete(sealed, dayOf(other))
				}
			}
			maps.DeleteFunc(sealed, func(day place, _ bool) bool { return named == 1 && day.values[0] == p.values[0] })
		case action == 9:
			f.is(f.SealDespiteFailure(f.ctx, "t", tabledb.Seal{Site: p.site, Partition: spellAnyhow(r, p.values[0])}), nil)
			sealed[dayOf(p)] = true
		}
		table, got := f.table(), map[place]int64{}
		for _, load := range table.Loads {
			for _, part := range load.Only(func(p tabledb.Partition) bool { return p.Rows > 0 }).Partitions {
				got[place{load.Site, valuesOf[part.Name]}] += part.Rows
			}
		}
		if !maps.Equal(got, rows) || table.SealedAt(p.site)(name) != sealed[dayOf(p)] || len(table.Begun()) > 2 {
			t.Fatalf("seed %d, step %d, %s: rows %v, want %v; seals %v, want %v; begun %q", seed, step, name, got, rows, table.Seals, sealed, table.Begun())
		}
	}
}

func TestAPartitionThatTheSiteMayHaveUnderAnotherNameIsRefused(t *testing.T) {
	for _, c := range []struct {
		has, comes        string
		plainly, replaces error
	}{
		{"day=2027-01-04", "day=2027-01-04 00:00:00", core.ErrInvalid, nil},
		{"ts=2027-01-04 05%3A00%3A00", "ts=2027-01-04%2005%3A00%3A00.000000", core.ErrInvalid, core.ErrInvalid},
		{"day=2027-01-04", "port=eu/day=2027-01-04", core.ErrInvalid, core.ErrInvalid},
		{"port=eu/day=2027-01-04", "day=2027-01-04", core.ErrInvalid, core.ErrInvalid},
		{"day=2027-01-04/hour=5", "port=eu/day=2027-01-04", core.ErrInvalid, core.ErrInvalid},
		{"month=01/shop=1", "month=1/shop=2", core.ErrInvalid, core.ErrInvalid},
		{"month=01", "month=2", core.ErrInvalid, core.ErrInvalid},
		{"shop=7", "shop=007", core.ErrInvalid, core.ErrInvalid},
		{"port=7", "port=007", core.ErrInvalid, core.ErrInvalid},
		{"month=09", "month=10", nil, nil},
		{"hour=05/shop=1", "hour=5/shop=2", nil, nil},
		{"port=NULL", "port=__HIVE_DEFAULT_PARTITION__", nil, nil},
	} {
		t.Run(c.comes, func(t *testing.T) {
			f := setUp(t)
			ok(f.loadInto("a", plainly, c.has))
			f.is(errOf(f.offer("a", plainly, at(1, c.comes, "x"))), c.plainly)
			f.is(errOf(f.offer("a", replacingAll(c.comes), at(1, c.comes, "x"))), c.replaces)
		})
	}
}

func TestAReplacementInANewLayoutDoesNotLeaveTheOldRowsBesideIt(t *testing.T) {
	f := setUp(t)
	ok(f.loadInto("a", plainly, "day=2027-01-04"))
	ok(f.loadInto("a", plainly, "port=eu/day=2027-01-05"))
	f.is(errOf(f.loadInto("a", replacingAll("port=eu/day=2027-01-04"), "port=eu/day=2027-01-04")), core.ErrInvalid)
}

func TestNoRowsAreDeletedByADoubtfulName(t *testing.T) {
	for named, partitions := range map[string][]string{
		"shop=007":       {"shop=7", "shop=07"},
		"day=2027-01-04": {"day=2027-01-04 00:00:00", "day=2027-01-04 01:00:00"},
	} {
		t.Run(named, func(t *testing.T) {
			f, intent := setUp(t), replacingAll(named)
			load := ok(f.loadInto("a", plainly, partitions...))
			intent.Append = true
			f.is(errOf(f.loadInto("a", intent, named)), core.ErrInvalid)
			f.is(errOf(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: named}, f.table().Version)), core.ErrInvalid)
			f.same(f.rows("t"), 2)
			f.dropRows(tabledb.Selection{Load: load.ID, Partition: partitions[0]})
			f.same(f.rows("t"), 1)
		})
	}
}
