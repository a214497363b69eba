package splitlist

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
)

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// awkward has values whose text does not sort as they do, or nearly. Those after a bar may leave bounds inexact.
var awkward = map[string]string{
	"HUGEINT":                  "0, 9, 10, -9, -10, 9007199254740992, 9007199254740993, -9007199254740993, 170141183460469231731687303715884105726, 170141183460469231731687303715884105727",
	"DECIMAL(38,9)":            "0, 0.1, -0.1, 9.5, 10.25, 12345678901234567890.000000001, 12345678901234567890.000000002",
	"DOUBLE":                   "1, 1e300, -1e-300, 20, inf, -inf | nan",
	"VARCHAR":                  ", a, B, ab, 10, 9, é, z, 𝄞",
	"BOOLEAN":                  "true, false",
	"UUID":                     "00000000-0000-0000-0000-000000000001, 7fffffff-0000-0000-0000-000000000000, 80000000-0000-0000-0000-000000000000, ffffffff-0000-0000-0000-000000000000",
	"TIME":                     "00:00:00, 09:00:00, 09:00:00.5, 09:00:00.45, 24:00:00",
	"DATE":                     "0001-01-01, 0999-12-31, 2027-01-04, 9999-12-31, infinity, -infinity | 10000-01-01, 0044-03-15 (BC), 0500-01-01 (BC)",
	"TIMESTAMP":                "2027-01-04, 2027-01-04 00:00:00.5, 2027-01-04 00:00:00.45, 2027-01-04 10:00:00, infinity | 12000-01-01, 2500-01-01 (BC)",
	"TIMESTAMP WITH TIME ZONE": "2027-01-04 10:00:00+00, 2027-01-04 10:00:00.5+00, 2027-01-04 10:00:00.55+00, 2027-01-04 12:00:00+05, -infinity",
	"INTERVAL":                 "| 9 days, 10 days, 1 year",
}

func TestMergedBoundsAreDuckDBsOrAreMarkedInexact(t *testing.T) {
	db := ok(duck.Open("SET TimeZone = 'UTC'"))
	defer db.Close()
	random := rand.New(rand.NewPCG(1, 2))
	for typ, spelled := range awkward {
		plain, odd, _ := strings.Cut(spelled, "|")
		// DuckDB prints and sorts the values.
		sorted := ok(db.Texts(fmt.Sprintf(`SELECT v::VARCHAR, odd FROM (SELECT trim(s)::%s AS v, odd FROM
			(SELECT unnest(string_split($1, ',')) AS s, false AS odd UNION ALL SELECT unnest(string_split($2, ',')), true) WHERE s <> '' OR $3) ORDER BY v`,
			typ), plain, odd, fmt.Sprint(typ == "VARCHAR")))
		columns := []piece.Column{{Name: "v", Type: typ}}
		for range 500 {
			var splits []piece.Split
			lowest, highest, nulls, mayBeInexact := len(sorted), -1, int64(0), false
			for range 1 + random.IntN(4) {
				a, b := random.IntN(len(sorted)), random.IntN(len(sorted))
				stats := piece.Stats{Column: "V", Nulls: random.Int64N(3)}
				if nulls += stats.Nulls; stats.Nulls < 2 {
					stats.Min, stats.Max = sorted[min(a, b)][0], sorted[max(a, b)][0]
					lowest, highest, mayBeInexact = min(lowest, a, b), max(highest, a, b), mayBeInexact || sorted[a][1] == "true" || sorted[b][1] == "true"
				}
				splits = append(splits, piece.Split{Rows: 2, Stats: []piece.Stats{stats}})
			}
			got := Merge(columns, splits)[0]
			if got.Inexact && !mayBeInexact || got.Nulls != nulls || !got.Inexact && highest >= 0 && (got.Min != sorted[lowest][0] || got.Max != sorted[highest][0]) {
				t.Fatalf("%s: %+v merge to %+v", typ, splits, got)
			}
			if inSteps := Merge(columns, append([]piece.Split{Sum(columns, splits[:len(splits)/2])}, splits[len(splits)/2:]...))[0]; !reflect.DeepEqual(inSteps, got) {
				t.Fatalf("%s: %+v merge to %+v at once, and to %+v in two steps", typ, splits, got, inSteps)
			}
		}
	}
}

func TestASplitWithoutStatisticsLeavesNoBounds(t *testing.T) {
	columns := []piece.Column{{Name: "day", Type: "INTEGER"}}
	known := piece.Split{Rows: 1, Partition: "day=1", Stats: []piece.Stats{{Column: "day", Min: "1", Max: "1"}}}
	unknown := piece.Split{Rows: 1, Partition: "day=1"}
	for _, order := range [][2]piece.Split{{known, unknown}, {unknown, known}} {
		b := Builder{Columns: columns}
		b.AddPage(piece.File{Size: 1}, ok(DecodePage(EncodePage(columns, order[:1]))))
		if _, sum := b.Finish(order[1:]); !sum.Stats[0].Inexact || len(sum.Values["day=1"]) > 0 {
			t.Errorf("got %+v", sum)
		}
	}
}

// FuzzLists reads a page as a commit does, and an index as a job does.
func FuzzLists(f *testing.F) {
	columns := []piece.Column{{Name: "k", Type: "DECIMAL(9,2)"}}
	splits := []piece.Split{{Rows: 1, Partition: "k=1", Stats: []piece.Stats{{Column: "k", Min: "1e3", Max: "1000"}}}, {Origin: &piece.Origin{Name: "x"}}}
	page := EncodePage(columns, splits)
	b := Builder{Columns: columns}
	b.AddPage(piece.File{Size: 1}, ok(DecodePage(page)))
	index, _ := b.Finish(splits)
	f.Add(page, marshal(index))
	f.Fuzz(func(t *testing.T, page, plainIndex []byte) {
		indexes := [][]byte{compressor().compress.EncodeAll(plainIndex, nil)}
		if p, err := DecodePage(page); err == nil {
			b := Builder{Columns: columns}
			b.AddPage(piece.File{Size: 1}, p)
			built, _ := b.Finish(splits)
			indexes = append(indexes, built.Encode())
			ok(DecodeIndex(indexes[1]))
		}
		for _, data := range indexes {
			index, err := DecodeIndex(data)
			if err != nil {
				continue
			}
			sections, err := index.Sections(nil)
			listed := 0
			for _, s := range sections {
				s.HasAny(func(string) bool { return false })
				if got, err := s.SplitsWithStats(page, nil); err == nil && len(got) != s.Len() {
					t.Fatalf("a section of %d splits gives %d", s.Len(), len(got))
				}
				listed += s.Len()
			}
			if err == nil && listed != len(index.Splits()) {
				t.Fatalf("the sections have %d splits of %d", listed, len(index.Splits()))
			}
		}
	})
}
