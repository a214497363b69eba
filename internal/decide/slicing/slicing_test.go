package slicing

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
)

const (
	scanned = `(SELECT "k" AS k_1, "kg" AS kg_2, "day" AS day_3 FROM input)`
	onDay   = `(day_3 = '2027-01-04')`
)

func rollup() *piece.Stage {
	return &piece.Stage{Reduce: "SELECT k_1, sum(sum_5) FROM side0 GROUP BY k_1", Sides: []piece.Side{{
		Scan: &piece.Scan{
			Table:   "t",
			Columns: []piece.Column{{Name: "k", Type: "INTEGER"}, {Name: "kg", Type: "INTEGER"}, {Name: "day", Type: "DATE"}},
			Terms:   []piece.Term{{SQL: "(kg_2 > 5)"}, {SQL: onDay}},
		},
		Map:     "SELECT k_1, sum(kg_2) AS sum_5 FROM (SELECT k_1, kg_2 FROM " + scanned + " WHERE ((kg_2 > 5) AND " + onDay + ")) GROUP BY k_1",
		Combine: "SELECT k_1, sum(sum_5) AS sum_5 FROM input GROUP BY k_1",
		Folds:   []piece.Fold{piece.GroupBy, piece.Sum},
		Key:     []piece.KeyTerm{{Expr: "k_1"}},
		Columns: []piece.Column{{Name: "k_1", Type: "INTEGER"}, {Name: "sum_5", Type: "HUGEINT"}},
	}}}
}

// changeEach changes each field of a value in turn, and in a slice those of its first item.
func changeEach(t *testing.T, path string, v reflect.Value, try func(path string)) {
	old := reflect.New(v.Type()).Elem()
	old.Set(v)
	defer v.Set(old)
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			changeEach(t, path+"."+v.Type().Field(i).Name, v.Field(i), try)
		}
		return
	case kind == reflect.Pointer && !v.IsNil():
		changeEach(t, path, v.Elem(), try)
		return
	case kind == reflect.Array, kind == reflect.Slice && v.Len() > 0:
		changeEach(t, path, v.Index(0), try)
		return
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
	case kind == reflect.String:
		v.SetString(v.String() + "x")
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.IsZero() && reflect.TypeFor[int]().ConvertibleTo(v.Type()):
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	default:
		t.Fatalf("this test cannot change %s", path)
	}
	try(path)
}

func TestEveryFieldIsInTheRecipeButThoseThatDecideNoRow(t *testing.T) {
	stage := rollup()
	first, _ := RecipeOf(stage, 0, "1")
	var leftOut []string
	changeEach(t, "", reflect.ValueOf(stage).Elem(), func(path string) {
		if changed, _ := RecipeOf(stage, 0, "1"); changed.ID == first.ID && !strings.HasPrefix(path, ".Sides.Scan.Terms.") {
			leftOut = append(leftOut, path[1:])
		}
	})
	slices.Sort(leftOut)
	if want := strings.Fields("Bytes Colocated Columns DividedBy Extremes Filter ID KeyColumns Reads.Sites Reads.Tables Reduce SideBytes Sides.Columns.Loose Sides.Scan.Keep Summary Title Ungrouped Wholes Yield"); !slices.Equal(leftOut, want) {
		t.Errorf("the recipe leaves out %v, want %v", leftOut, want)
	}
	if later, _ := RecipeOf(stage, 0, "2"); later.ID == first.ID {
		t.Error("the recipe leaves out the release")
	}
}

func TestTheRealStageIsLeftAsItWas(t *testing.T) {
	stage := rollup()
	RecipeOf(stage, 0, "1")
	if ReadSide(stage, 0); !reflect.DeepEqual(stage, rollup()) {
		t.Errorf("it became %+v", stage)
	}
}

func TestAStoredStageKeepsItsName(t *testing.T) {
	recipe, _ := RecipeOf(rollup(), 0, "1")
	stored, _ := json.Marshal(recipe.Stage)
	var stage piece.Stage
	if err := json.Unmarshal(stored, &stage); err != nil || NameOf(stage, "1") != recipe.ID {
		t.Errorf("%s came back as %s, with error %v", recipe.ID, NameOf(stage, "1"), err)
	}
}

// The planner writes few of these today. None may lose its term if it ever does.
func TestATermStaysUnlessItIsAConjunctOfTheScansFilter(t *testing.T) {
	for sql, stays := range map[string]int{
		"SELECT k_1 FROM # WHERE @":                                            0,
		"SELECT true AS present FROM # WHERE (@ AND @)":                        0,
		"SELECT @ AS x_4 FROM (SELECT day_3 FROM # WHERE @)":                   1,
		"SELECT k_1 FROM # WHERE (@ AND (NOT @))":                              1,
		"SELECT k_1 FROM # WHERE (@ AND (k_1 <> $$ AND @ AND $$))":             1,
		"SELECT k_1 FROM # WHERE (NOT @)":                                      1,
		"SELECT k_1 FROM # WHERE (k_1 OR @ AND kg_2)":                          1,
		"SELECT k_1 FROM # WHERE @ IS FALSE":                                   1,
		"SELECT k_1 FROM # WHERE (k_1 BETWEEN kg_2 AND @)":                     1,
		"SELECT k_1 FROM # WHERE (CASE WHEN k_1 AND @ AND kg_2 THEN 0 END)":    1,
		"SELECT k_1 FROM # LEFT JOIN (SELECT 1) ON @":                          1,
		"SELECT k_1 FROM (SELECT 1) POSITIONAL JOIN # WHERE @":                 1,
		"SELECT k_1 FROM (SELECT k_1, day_3 FROM # LIMIT 3) WHERE @":           1,
		"SELECT * FROM # WHERE @":                                              1,
		"SELECT k_1, (SELECT day FROM input) FROM (SELECT k_1 FROM # WHERE @)": 1,
		"SELECT k_1 FROM # WHERE ((@":                                          1,
	} {
		stage := rollup()
		stage.Sides[0].Map = strings.NewReplacer("#", scanned, "@", onDay).Replace(sql)
		recipe, _ := RecipeOf(stage, 0, "1")
		got, needs := recipe.Stage.Sides[0].Map, uint64(0)
		if stays < strings.Count(sql, "@") {
			needs = 0b10
		}
		if strings.Count(got, "2027") != stays || recipe.Needs != needs {
			t.Errorf("%s became %s, and needs %b", sql, got, recipe.Needs)
		}
	}
}

func TestANameThatMayNotBeAColumnStays(t *testing.T) {
	for use, stays := range map[string]bool{
		"(kg_2 + 1)": false, "[kg_2]": false, "{v: kg_2}": false,
		"{kg_2: 1}": true, "(s).kg_2": true, "f(kg_2 := 1)": true, "f(kg_2 => 1)": true, "kg_2(1)": true, "NULL::STRUCT(kg_2 INTEGER)": true,
		`"kg_2"`: true, "KG_2": true, "COLUMNS('kg_2')": true, "sliced1": true, "(FROM (SELECT 1) q(x_9))": true,
	} {
		side := renumbered(piece.Side{Map: "SELECT " + use + " FROM " + scanned})
		if strings.Contains(side.Map, "AS kg_2") != stays || strings.Contains(side.Map, use) != stays {
			t.Errorf("with %s, the map became %s", use, side.Map)
		}
	}
}

func TestTypesThatParquetChangesHaveNoSlices(t *testing.T) {
	for _, typ := range []string{"ENUM('b', 'a')", "VARIANT", "UNION(i INTEGER)", "BIGNUM", "INTEGER[2]", `"NULL"`, "STRUCT(v BIT)", "DOUBLE[]", "MAP(INTEGER, FLOAT)"} {
		stage := rollup()
		stage.Sides[0].Columns[1].Type = typ
		if _, why := RecipeOf(stage, 0, "1"); !strings.Contains(why, typ) {
			t.Errorf("%s gave the reason %q", typ, why)
		}
	}
}

func TestDateColumnsAreNeitherHoursNorLabels(t *testing.T) {
	for partition, want := range map[string]string{"region=eu/dt=20270104/hour=03": "dt", "year=2027/month=1/day=4": "day month year", "region=eu": "", "": ""} {
		if got := strings.Join(DateColumns([]string{partition}), " "); got != want {
			t.Errorf("%s gave %q, want %q", partition, got, want)
		}
	}
}

func TestChosenSlicesAreDisjointAndEligible(t *testing.T) {
	eligible := map[piece.Unit]int64{{Load: "a"}: 1, {Load: "b"}: 2, {Load: "c"}: 4, {Load: "d"}: 0, {Load: "h", Hidden: piece.ID{1}}: 8}
	// A slice is named by its loads. Load x is not eligible, and h has lost a column since it was sliced.
	for offered, want := range map[string]string{"ab c d": "c ab d", "a ab bc": "bc a", "abx c": "c", "ah b": "b", "aa b": "b", "ab ba": "ab"} {
		all := []piece.Slice{{Attempt: "empty"}}
		for name := range strings.FieldsSeq(offered) {
			s := piece.Slice{Attempt: piece.Owner(name)}
			for _, load := range name {
				s.Units = append(s.Units, piece.Unit{Load: piece.Owner(load)})
			}
			all = append(all, s)
		}
		for range 2 {
			var got []string
			for _, s := range Choose(all, eligible) {
				got = append(got, string(s.Attempt))
			}
			if slices.Reverse(all); strings.Join(got, " ") != want {
				t.Errorf("of %s, chose %v, want %s", offered, got, want)
			}
		}
	}
}
