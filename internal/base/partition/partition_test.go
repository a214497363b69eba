package partition

import (
	"testing"
	"time"

	"braid/internal/base/piece"
)

func TestSpellingsAreOnePartitionExactlyIfTheirValuesAreEqual(t *testing.T) {
	for sqlType, values := range map[string][][]string{
		"VARCHAR": {{"007"}, {"7", "%37"}, {"New York", "New%20York"}, {"new york"}, {"New+York"}, {"5% a", "5%25%20a", "5%%20a"}, {"a%2Fb", "a%2fb"}, {"a%252Fb"},
			{"NULL"}, {"null"}, {HiveNull}, {"%5F" + HiveNull[1:]}, {""}, {"2027-01-04"}, {"2027-01-04 00:00:00"}},
		"BIGINT":       {{"7", "007", "+7"}, {"-7", "-07"}, {"0", "-0", "00"}, {"70"}, {"1000", "1e3"}, {"9007199254740993"}, {"9007199254740992"}, {"NULL", "null", HiveNull}, {""}, {"x"}},
		"DECIMAL(9,2)": {{"1.5", "1.50", "15e-1"}, {"15"}, {"0.05", ".05"}, {"0.5"}, {"10", "10.00", "10."}, {"."}},
		"TIMESTAMP": {{"2027-01-04", "2027-1-4", "2027%2F01%2F04", "2027-01-04 00:00:00", "2027-01-04%2000%3A00%3A00.000000"},
			{"2027-01-04 05:00", "2027-01-04T05:00:00", "2027-01-04 05%3A00%3A00", "2027-01-04T05:00:00Z"}, {"2027-01-04 05:00:00.000000001"}, {"2027-01-04 14:00:00+09"}, {"2027-02-30"}, {"2027-03-02"}},
		"TIMESTAMP WITH TIME ZONE": {{"2027-01-04 05:00:00", "2027-01-04 14:00:00%2B09:00", "2027-01-04T10:30:00+0530", "2027-01-04 05:00:00 UTC"}, {"2027-01-04 05:00:00+09"}},
		"TIME":                     {{"05:00", "05%3A00%3A00.000"}, {"05:00:01"}},
		"BOOLEAN":                  {{"true", "True", "1"}, {"false", "F"}},
		"UUID":                     {{"0000000a-0000-0000-0000-000000000000", "0000000A000000000000000000000000"}},
		`"NULL"`:                   {{"NULL", HiveNull}, {"7"}, {"07"}},
	} {
		types, group := TypesOf([]piece.Column{{Name: "Col", Type: sqlType}}), map[string]int{}
		for i, spellings := range values {
			for _, spelled := range spellings {
				group[spelled] = i
			}
		}
		for a, i := range group {
			p := types.Parse("col=" + a)
			if again := types.Key(p.Key()); again != p.Key() {
				t.Errorf("%s: the key %s is read as %s", sqlType, p.Key(), again)
			}
			for b, j := range group {
				if q, same := types.Parse("COL="+b), i == j; p.Key() == q.Key() != same || p.Contains(q) != same || p.Overlaps(q) != same {
					t.Errorf("%s: %q is %v and %q is %v; want equal: %v", sqlType, a, p, b, q, same)
				}
			}
		}
	}
}

func TestTheOrderOfFoldersDoesNotMatter(t *testing.T) {
	for _, c := range []struct {
		a, b                     string
		same, contains, overlaps bool
	}{
		{"day=4/region=eu", "region=eu/day=4", true, true, true},
		{"day=4", "region=eu/day=4", false, true, true},
		{"region=eu/day=4", "day=4", false, false, true},
		{"day=4/hour=5", "region=eu/day=4", false, false, true},
		{"day=4", "region=eu/day=44", false, false, false},
		{"", "day=4", false, true, true},
	} {
		a, b := Types{}.Parse(c.a), Types{}.Parse(c.b)
		if a.Key() == b.Key() != c.same || a.Contains(b) != c.contains || a.Overlaps(b) != c.overlaps {
			t.Errorf("%+v: got %v, %v and %v", c, a.Key() == b.Key(), a.Contains(b), a.Overlaps(b))
		}
	}
}

func TestAGuessGoesByLooks(t *testing.T) {
	a, b := Guess("shop=007/ts=2027-01-04%2005%3A00%3A00.000000/ok=True/dock=null"), Guess("dock="+HiveNull+"/ok=true/Shop=7/ts=2027-01-04T14:00:00+09:00")
	if a.Key() != b.Key() {
		t.Errorf("%s differs from %s", a.Key(), b.Key())
	}
	if at, ok := a[1].Value.Time(); !ok || !at.Equal(time.Date(2027, 1, 4, 5, 0, 0, 0, time.UTC)) {
		t.Errorf("%v is read as %v", a[1], at)
	}
}
