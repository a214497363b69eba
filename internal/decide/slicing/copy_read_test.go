package slicing

import (
	"fmt"
	"strings"
	"testing"

	"braid/internal/base/piece"
)

// columnsFrom reads "name type, name type".
func columnsFrom(text string) (columns []piece.Column) {
	for item := range strings.SplitSeq(text, ", ") {
		name, typ, _ := strings.Cut(item, " ")
		columns = append(columns, piece.Column{Name: name, Type: typ})
	}
	return columns
}

func TestACopyIsReadOnlyForTheColumnsThatItHoldsExactly(t *testing.T) {
	described := piece.Copy{Columns: columnsFrom("k BIGINT, kg INTEGER")}
	for name, c := range map[string]struct{ then, now, want string }{
		"as it was":               {"kg INTEGER, k BIGINT", "KG INTEGER, k BIGINT", `["c1" "c0"]`},
		"widened since":           {"k BIGINT, kg INTEGER", "k BIGINT, kg DOUBLE", `["c0" "c1"]`},
		"widened before":          {"k BIGINT, kg DOUBLE", "k BIGINT, kg DOUBLE", "lacks the column kg"},
		"added since":             {"k BIGINT, kg INTEGER", "k BIGINT, note VARCHAR", `["c0" ""]`},
		"added before":            {"k BIGINT, note VARCHAR", "k BIGINT, note VARCHAR", "lacks the column note"},
		"without a value before":  {`k BIGINT, note "NULL"`, "k BIGINT, note VARCHAR", `["c0" ""]`},
		"its key widened since":   {"k BIGINT, kg INTEGER", "k DOUBLE, kg INTEGER", "another type"},
		"its key widened before":  {"k HUGEINT, kg INTEGER", "k HUGEINT, kg INTEGER", "another type"},
		"no columns are recorded": {"other DATE", "k BIGINT, kg INTEGER", "another type"},
	} {
		now := columnsFrom(c.now)
		stored, why := CopiedBy(described, columnsFrom(c.then), now).StoredFor(&piece.Scan{Columns: now})
		if got := fmt.Sprintf("%q %s", stored, why); !strings.Contains(got, c.want) || (stored == nil) == (why == "") {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
