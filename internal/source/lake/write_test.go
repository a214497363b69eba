package lake

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/apache/iceberg-go"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/source/origin"
)

// A fakeCatalog has one table, in a folder. pyiceberg stands in for it in package attach.
type fakeCatalog struct {
	dir, fields, spec string
	uuid              string
	snapshots         []map[string]any
	properties        map[string]string
	// fault, if set, stands in for the next commit.
	fault func(apply func() error) error
}

const keyField = `{"id": 1, "name": "k", "required": false, "type": "long"}`

func newCatalog(t *testing.T, fields, spec string) *fakeCatalog {
	return &fakeCatalog{dir: t.TempDir(), fields: fields, spec: spec, properties: map[string]string{}}
}

func (c *fakeCatalog) current() *int64 {
	if len(c.snapshots) == 0 {
		return nil
	}
	return new(c.snapshots[len(c.snapshots)-1]["snapshot-id"].(int64))
}

func (c *fakeCatalog) Load(context.Context) ([]byte, error) {
	return json.Marshal(map[string]any{
		"format-version": 2, "table-uuid": c.uuid, "location": c.dir, "properties": c.properties, "last-sequence-number": len(c.snapshots),
		"schema": json.RawMessage(`{"type": "struct", "fields": [` + c.fields + `]}`), "partition-specs": json.RawMessage(`[{"spec-id": 0, "fields": [` + c.spec + `]}]`),
		"snapshots": c.snapshots, "current-snapshot-id": c.current(),
	})
}

func (c *fakeCatalog) Create(context.Context, any, map[string]string) error { return nil }

func (c *fakeCatalog) Commit(_ context.Context, requirements, updates []map[string]any) error {
	apply := func() error {
		for _, r := range requirements {
			if r["type"] == "assert-ref-snapshot-id" && !reflect.DeepEqual(r["snapshot-id"], c.current()) {
				return origin.ErrUnsettled
			}
		}
		for _, u := range updates {
			switch u["action"] {
			case "add-snapshot":
				c.snapshots = append(c.snapshots, u["snapshot"].(map[string]any))
			case "set-properties":
				maps.Copy(c.properties, u["updates"].(map[string]string))
			case "remove-properties":
				maps.DeleteFunc(c.properties, func(key, _ string) bool { return slices.Contains(u["removals"].([]string), key) })
			}
		}
		return nil
	}
	if fault := c.fault; fault != nil {
		c.fault = nil
		return fault(apply)
	}
	return apply()
}

func (c *fakeCatalog) list() string { return c.snapshots[len(c.snapshots)-1]["manifest-list"].(string) }

// files gives the live data files, and their rows.
func (c *fakeCatalog) files(t *testing.T) (files []iceberg.DataFile, rows int64) {
	for _, m := range must(readManifestList("list", must(os.ReadFile(c.list())))) {
		must(0, readManifest(t.Context(), m, must(os.ReadFile(m.FilePath())), func(entry iceberg.ManifestEntry) error {
			files, rows = append(files, entry.DataFile()), rows+entry.DataFile().Count()
			return nil
		}))
	}
	return files, rows
}

type writeRig struct {
	*testing.T
	pool *kernel.Pool
}

func newWriteRig(t *testing.T) writeRig {
	r := writeRig{t, kernel.NewPool(kernel.Config{Dir: t.TempDir()})}
	t.Cleanup(r.pool.Close)
	return r
}

// output has one column, k. The empty string stands for NULL.
func (r writeRig) output(c *fakeCatalog, job int, typ string, values ...string) *Write {
	var rows [][]*string
	for _, value := range values {
		if rows = append(rows, []*string{&value}); value == "" {
			rows[len(rows)-1][0] = nil
		}
	}
	dir, columns := r.TempDir(), []piece.Column{{Name: "K", Type: typ}}
	must(0, kernel.WritePart(r.Context(), r.pool, columns, rows, dir+"/part"))
	return &Write{Catalog: c, Job: fmt.Sprint(job), Submitted: time.UnixMilli(int64(job)), Columns: columns, Pool: r.pool,
		Fetch: func(context.Context) ([]string, string, error) { return []string{dir + "/part"}, dir, nil }}
}

func (r writeRig) wantRows(c *fakeCatalog, want int64) {
	r.Helper()
	total := c.snapshots[len(c.snapshots)-1]["summary"].(map[string]string)["total-records"]
	if _, rows := c.files(r.T); rows != want || total != fmt.Sprint(want) {
		r.Errorf("the table has %d rows, and its summary says %s; want %d", rows, total, want)
	}
}

func TestAnOutputIsCommittedOnceWhateverBefallsItsCommit(t *testing.T) {
	r := newWriteRig(t)
	died := errors.New("killed")
	var c *fakeCatalog
	var late func() error
	run := func(job int) error {
		_, err := r.output(c, job, "HUGEINT", "1", "2").Run(t.Context())
		return err
	}
	for name, test := range map[string]struct {
		fault func(apply func() error) error
		rows  int64
	}{
		"killed before it": {func(func() error) error { return died }, 2},
		"killed after it":  {func(apply func() error) error { return cmp.Or(apply(), died) }, 2},
		"a lost answer":    {func(apply func() error) error { return cmp.Or(apply(), origin.ErrUnsettled) }, 2},
		"a late request":   {func(apply func() error) error { late = apply; return origin.ErrUnsettled }, 2},
		"a twin is sooner": {func(apply func() error) error { return cmp.Or(run(1), apply()) }, 2},
		"another job":      {func(apply func() error) error { return cmp.Or(run(2), apply()) }, 4},
	} {
		t.Log(name)
		c, late = newCatalog(t, keyField, ""), func() error { return nil }
		if c.fault = test.fault; !errors.Is(cmp.Or(run(1), died), died) {
			t.Error("the first run has failed")
		}
		_ = late()
		must(0, run(1))
		r.wantRows(c, test.rows)
	}
}

func TestARepeatedReplacementDoesNotUndoLaterWrites(t *testing.T) {
	r, c := newWriteRig(t), newCatalog(t, keyField, "")
	for _, step := range []struct {
		job     int // and its rows
		replace bool
		want    int64
	}{{1, false, 1}, {2, false, 3}, {2, true, 2}, {4, false, 6}, {2, true, 6}, {2, false, 6}, {1, false, 6}, {0, true, 0}, {5, false, 5}} {
		w := r.output(c, step.job, "BIGINT", slices.Repeat([]string{"7"}, step.job)...)
		w.Replace = step.replace
		must(w.Run(t.Context()))
		r.wantRows(c, step.want)
	}
}

func TestASQLTableThatHasChangedReplacesItsCopyAndIsNotAppendedAgain(t *testing.T) {
	r, c := newWriteRig(t), newCatalog(t, keyField, "")
	for _, step := range []struct {
		version int // it has one row more
		replace bool
		gives   string
		rows    int64
	}{
		{0, false, "<nil>", 1}, {2, false, "earlier version", 1}, {2, true, "<nil>", 3}, {2, false, "<nil>", 3},
		{4, true, "<nil>", 5}, {4, true, "<nil>", 5}, {2, true, "later version", 5}, {0, false, "later version", 5},
	} {
		w := r.output(c, 1, "BIGINT", slices.Repeat([]string{"7"}, step.version+1)...)
		w.Version, w.Replace = int64(step.version), step.replace
		if _, err := w.Run(t.Context()); !strings.Contains(fmt.Sprint(err), step.gives) {
			t.Errorf("%+v gives %v", step, err)
		}
		r.wantRows(c, step.rows)
	}
	if len(c.snapshots) != 3 {
		t.Errorf("three versions made %d snapshots", len(c.snapshots))
	}
}

func TestAPartialOutputMarksItsTableUntilAWholeOneReplacesIt(t *testing.T) {
	r, c := newWriteRig(t), newCatalog(t, keyField, "")
	for job, step := range []struct {
		partial           string
		replace, isMarked bool
	}{{"", false, false}, {"site c is dark", false, true}, {"", false, true}, {"site b is dark", true, true}, {"", true, false}} {
		w := r.output(c, 1+job, "BIGINT", "1")
		w.Partial, w.Replace = step.partial, step.replace
		must(w.Run(t.Context()))
		mark, isMarked := c.properties["braid.partial"]
		if summary := c.snapshots[job]["summary"].(map[string]string); summary["braid.partial"] != step.partial || isMarked != step.isMarked || !strings.Contains(mark, step.partial) {
			t.Errorf("%+v: the summary is %v, and the properties are %v", step, summary, c.properties)
		}
	}
}

func TestAJobsWarningsAreInItsSnapshot(t *testing.T) {
	r, c := newWriteRig(t), newCatalog(t, keyField, "")
	w := r.output(c, 1, "BIGINT", "1")
	w.Warnings = []string{"the job read no later rows", "some rows have expired"}
	must(w.Run(t.Context()))
	if summary := c.snapshots[0]["summary"].(map[string]string); summary["braid.warnings"] != "the job read no later rows\nsome rows have expired" {
		t.Errorf("the summary is %v", summary)
	}
}

func TestAStatementsMarkersAreNotWrittenAsRows(t *testing.T) {
	r, c := newWriteRig(t), newCatalog(t, keyField, "")
	w := r.output(c, 1, "BIGINT", "")
	w.Columns = append(w.Columns, piece.Column{Name: piece.MarkerColumn, Type: "BOOLEAN"})
	if _, err := w.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "give the table's name") || len(c.snapshots) > 0 {
		t.Errorf("the output of a DELETE gives %v", err)
	}
}

func TestAJobThatATableMayHaveForgottenIsRefused(t *testing.T) {
	r, c := newWriteRig(t), newCatalog(t, keyField, "")
	for i := range mostJobs {
		c.properties[(&Write{Job: fmt.Sprint(10 + 2*i), Submitted: time.UnixMilli(int64(10 + 2*i))}).property()] = "append 1"
	}
	must(r.output(c, 5000, "BIGINT", "1").Run(t.Context()))
	for _, job := range []int{9, 10} {
		if _, err := r.output(c, job, "BIGINT", "1").Run(t.Context()); err == nil || !strings.Contains(err.Error(), "cannot tell") {
			t.Errorf("job %d gives %v", job, err)
		}
	}
	for _, job := range []int{12, 11, 11} { // 11 is new, and is kept though it makes the table forget 12
		must(r.output(c, job, "BIGINT", "1").Run(t.Context()))
	}
	if r.wantRows(c, 2); len(c.properties) != mostJobs+1 {
		t.Errorf("the table has %d properties", len(c.properties))
	}
}

func TestNothingIsCommittedToATableThatIsDamagedOrMadeAgain(t *testing.T) {
	r, c := newWriteRig(t), newCatalog(t, keyField, "")
	c.fault = func(func() error) error { c.uuid = "another"; return origin.ErrUnsettled }
	if _, err := r.output(c, 1, "BIGINT", "1").Run(t.Context()); err == nil || len(c.snapshots) > 0 {
		t.Fatalf("a table that was made again gives %v", err)
	}
	must(r.output(c, 1, "BIGINT", "1").Run(t.Context()))
	list := &avroFile{data: must(os.ReadFile(c.list()))}
	list.header(func(string, []byte, int) {})
	must(0, os.Truncate(c.list(), int64(list.at)))
	if _, err := r.output(c, 2, "BIGINT", "1").Run(t.Context()); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("a cut list of manifests gives %v", err)
	}
}

func TestAValueThatTheTableCannotHoldIsRefused(t *testing.T) {
	r := newWriteRig(t)
	field := func(required bool, typ string) string {
		return fmt.Sprintf(`{"id": 1, "name": "k", "required": %t, "type": %s}`, required, typ)
	}
	const strict = `{"type": "struct", "fields": [{"id": 5, "name": "n", "required": true, "type": "int"}]}`
	list := field(false, `{"type": "list", "element-id": 2, "element-required": false, "element": `+strict+`}`)
	byName := field(false, `{"type": "map", "key-id": 2, "key": "string", "value-id": 3, "value-required": true, "value": "int"}`)
	for _, test := range []struct{ field, typ, value, want string }{
		{field(true, `"long"`), "BIGINT", "", "requires a value"},
		{list, "STRUCT(n INTEGER)[]", "[{n: 1}, {n: NULL}]", "requires a value"},
		{list, "STRUCT(n INTEGER)[]", "[{n: 1}, NULL]", "<nil>"},
		{list, "STRUCT(n INTEGER, m INTEGER)[]", "[]", "cast it"},
		{byName, "MAP(VARCHAR, INTEGER)", "{a=NULL}", "requires a value"},
		{byName, "MAP(VARCHAR, INTEGER)", "{a=1}", "<nil>"},
		{field(false, `"int"`), "BIGINT", "3000000000", "out of range"},
		{field(false, `"long"`), "DECIMAL(9,2)", "1.50", "cast it"},
		{field(false, `"double"`), "BIGINT", "1", "cast it"},
		{field(false, `"timestamptz"`), "TIMESTAMP", "2027-01-04", "cast it"},
		{field(false, `"timestamp"`), "TIMESTAMP_NS", "2027-01-04", "cast it"},
		{field(false, `"date"`), "DATE", "infinity", "infinite"},
		{field(false, `"time"`), "TIME", "24:00:00", "cannot hold"},
		{field(false, `"time"`), "TIME", "23:59:59.999999", "<nil>"},
		{strings.Replace(list, `"int"`, `"date"`, 1), "STRUCT(n DATE)[]", "[{n: 2027-01-04}, NULL, {n: infinity}]", "infinite"},
		{strings.Replace(list, `"int"`, `"date"`, 1), "STRUCT(n DATE)[]", "[{n: 2027-01-04}, NULL]", "<nil>"},
		{strings.Replace(byName, `"string"`, `"timestamp"`, 1), "MAP(TIMESTAMP, INTEGER)", "{-infinity=1}", "infinite"},
		{strings.Replace(keyField, `"k"`, `"other"`, 1), "BIGINT", "1", `no column "K"`},
		{keyField + `, {"id": 2, "name": "v", "required": true, "type": "int"}`, "BIGINT", "1", `requires the column "v"`},
		{keyField + `, {"id": 2, "name": "v", "required": false, "type": "int"}`, "BIGINT", "1", "<nil>"},
	} {
		c := newCatalog(t, test.field, "")
		if _, err := r.output(c, 1, test.typ, test.value).Run(t.Context()); !strings.Contains(fmt.Sprint(err), test.want) || (err == nil) != (len(c.snapshots) == 1) {
			t.Errorf("%s as %s into %s gives %v, want %s", test.value, test.typ, test.field, err, test.want)
		}
	}
}

func TestPartitionsAreCountedFrom1970AndRoundedDown(t *testing.T) {
	r := newWriteRig(t)
	const before, after = "1969-12-31 23:59:59.999999", "1971-02-01 01:30:00+02"
	for _, test := range []struct{ transform, its, typ, value, want string }{
		{"year", "timestamp", "TIMESTAMP", before, "-1"}, {"month", "timestamp", "TIMESTAMP", before, "-1"},
		{"day", "timestamp", "TIMESTAMP", before, "-1"}, {"hour", "timestamp", "TIMESTAMP", before, "-1"}, {"identity", "timestamp", "TIMESTAMP", before, "-1"},
		{"year", "timestamptz", withZone, after, "1"}, {"month", "timestamptz", withZone, after, "12"},
		{"day", "timestamptz", withZone, after, "395"}, {"hour", "timestamptz", withZone, after, "9503"},
		{"month", "date", "DATE", "1969-11-30", "-2"}, {"day", "date", "DATE", "", "<nil>"},
		{"identity", "decimal(9,2)", "DECIMAL(4,1)", "-1.5", "-1.50"}, {"identity", "string", "VARCHAR", strings.Repeat("a/", 200), strings.Repeat("a/", 200)},
		{"bucket[4]", "long", "BIGINT", "1", "refused"},
	} {
		c := newCatalog(t, strings.Replace(keyField, "long", test.its, 1), fmt.Sprintf(`{"source-id": 1, "field-id": 1000, "name": "p", "transform": %q}`, test.transform))
		_, err := r.output(c, 1, test.typ, test.value).Run(t.Context())
		got := "refused"
		if err == nil {
			files, _ := c.files(t)
			got = fmt.Sprint(files[0].Partition()[1000])
		}
		if got != test.want {
			t.Errorf("the %s of %s is %s (%v), want %s", test.transform, test.value, got, err, test.want)
		}
	}
}
