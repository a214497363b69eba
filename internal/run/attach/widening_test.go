package attach_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func TestADateBeyondTheLastTimestampStaysReadable(t *testing.T) {
	t.Parallel()
	w := start(t)
	file := func(name, value string) string {
		w.put(name+".parquet", "SELECT "+value+" AS d")
		return filepath.Join(w.twins, name+".parquet")
	}
	for table, shape := range map[string]string{"field": "{x: %s}", "lookalike": "{part: '0004711-01-02', x: %s}", "list": "[%s]",
		"map": "MAP {'k': %s}", "endless": "unnest([%s, '2027-01-01', 'infinity'])"} {
		table += "_far"
		w.Do("a", "load", table, file(table, fmt.Sprintf(shape, "DATE '300000-01-01'")))
		w.refused("a", "cannot hold all its values", "load", table, file(table+"_later", fmt.Sprintf(shape, "TIMESTAMP '2027-01-04 03:04:05'")))
		w.Do("a", "forgo", table)
		if got := w.Do("a", "sql", "FROM "+table+" WHERE d IS NOT NULL AND d = (SELECT max(d) FROM "+table+" WHERE d::VARCHAR <> 'infinity')"); !strings.Contains(got, "300000-01-01") {
			t.Errorf("%s has %q", table, got)
		}
	}
	w.Do("a", "load", "near", file("near", "{x: DATE '9999-12-31'}"))
	w.Do("a", "load", "near", file("near_later", "{x: TIMESTAMP '2027-01-04 03:04:05'}"))
}

func TestNestedNanosecondsAfterMicrosecondsAreRefusedWithARemedyThatKeepsThem(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.write("t/a.jsonl", `{"e": {"seen": "2027-01-01 01:02:03.123456"}}`+"\n")
	w.Do("a", "attach", "t", "s3://logs/t")
	w.write("t/b.jsonl", `{"e": {"seen": "2027-01-01 01:02:03.123456789"}}`+"\n")
	w.refused("a", "To keep those digits, .* TIMESTAMP_NS", "sql", "FROM t")
	w.Do("a", "detach", "t")
	w.Do("a", "attach", "t", "s3://logs/t", "--type", "e=STRUCT(seen TIMESTAMP_NS)")
	if got := w.Do("a", "sql", "SELECT max(e.seen) AS seen FROM t"); got != "seen\n2027-01-01 01:02:03.123456789\n" {
		t.Errorf("the answer is %q", got)
	}
}
