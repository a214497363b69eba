package tabledb

import (
	"strings"
	"testing"

	"braid/internal/base/piece"
)

func TestNestedTypesWidenPartByPart(t *testing.T) {
	for _, c := range []struct{ table, load, want string }{
		{`"NULL"[]`, "DATE[]", "DATE[]"},
		{`STRUCT(a INTEGER, "b, ""c"" (" STRUCT(x "NULL")[])`, `STRUCT("B, ""c"" (" STRUCT(y DECIMAL(4,1), x DATE)[], d JSON, A BIGINT)`,
			`STRUCT(a BIGINT, "b, ""c"" (" STRUCT(x DATE, y DECIMAL(4,1))[], d JSON)`},
		{"MAP(VARCHAR, DOUBLE)", "MAP(VARCHAR, BIGINT)", "MAP(VARCHAR, DOUBLE)"},
		{"STRUCT(a BIGINT)", "STRUCT(a DOUBLE)", ""},
		{"STRUCT(a DATE)", "STRUCT(a TIMESTAMP_NS)", ""},
		{"TIMESTAMP[]", "TIMESTAMP_NS[]", ""},
		{`"NULL"[]`, "TIMESTAMP_NS[]", "TIMESTAMP_NS[]"},
		{"TIMESTAMP_NS[]", "DATE[]", "TIMESTAMP_NS[]"},
		{"STRUCT(a BIGINT)", "STRUCT(a BIGINT)[]", ""},
		{"STRUCT(a BIGINT)[2]", "STRUCT(b BIGINT)[2]", ""},
		{"MAP(VARCHAR, DATE)", "MAP(DATE, DATE)", ""},
	} {
		if got, ok := widen(c.table, c.load); ok != (c.want != "") || ok && got != c.want {
			t.Errorf("%s and %s give %s (%v), want %q", c.table, c.load, got, ok, c.want)
		}
	}
}

func TestWideningChangesNoStoredValue(t *testing.T) {
	for _, c := range []struct {
		from, to, min, max string
		ok                 bool
	}{
		{"BIGINT", "DOUBLE", "-5", "9007199254740991", true},
		{"BIGINT", "DOUBLE", "-9007199254740993", "5", false},
		{"BIGINT", "HUGEINT", "0", "9007199254740993", true},
		{"DECIMAL(18,2)", "DOUBLE", "0.01", "9999999999999.99", true},
		{"DECIMAL(18,2)", "DOUBLE", "0.01", "1234567890123456.78", false},
		{"DATE", "TIMESTAMP_NS", "1970-01-01", "2027-01-04", true},
		{"DATE", "TIMESTAMP_NS", "1970-01-01", "9999-12-31", false},
		{"DATE", "TIMESTAMP", "0001-01-01", "9999-12-31", true},
		{"DATE", "TIMESTAMP", "1970-01-01", "5881580-07-10", false},
		{"DATE", "TIMESTAMP", "1970-01-01", "infinity", false},
		{"DATE", "TIMESTAMP", "-infinity", "1970-01-01", false},
		{"STRUCT(a DATE[])", "STRUCT(a TIMESTAMP[])", "300000-01-01", "300000-01-01", false},
		{"STRUCT(a DATE, b TIMESTAMP)", "STRUCT(a DATE, b TIMESTAMP, c DATE)", "300000-01-01", "300000-01-01", true},
		{"DATE", "TIMESTAMP_NS", "", "", true},
		{"DATE", "TIMESTAMP_NS", "1970-01-01", "infinity", false},
		{"DATE", "TIMESTAMP_NS", "1970-01-01", "20270-01-04", false},
		{"DATE", "TIMESTAMP_NS", "2000-01-01 (BC)", "2027-01-04", false},
		{"MAP(VARCHAR, DATE)", "MAP(VARCHAR, TIMESTAMP_NS)", "", "", false},
	} {
		err := CheckWidening([]piece.Column{{Name: "a", Type: c.from}}, []piece.Column{{Name: "a", Type: c.to}}, []piece.Stats{{Column: "A", Min: c.min, Max: c.max}})
		if (err == nil) != c.ok {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

func TestASnapshotsTimesDoNotBecomeNanoseconds(t *testing.T) {
	at := func(site piece.Site, typ string) Attachment {
		return Attachment{Site: site, Snapshot: &Snapshot{Columns: []piece.Column{{Name: "expires", Type: typ}}}}
	}
	for other, ok := range map[string]bool{"TIMESTAMP": true, "TIMESTAMP_NS": false} {
		if _, err := columnsOfSnapshots([]Attachment{at("a", "DATE"), at("b", other)}); (err == nil) != ok {
			t.Errorf("DATE and %s give %v", other, err)
		}
	}
}

func TestAFieldThatOneSitesSnapshotLacksIsNamed(t *testing.T) {
	own := []piece.Column{{Name: "parcel", Type: "STRUCT(weight INTEGER, ID INTEGER)"}, {Name: "legs", Type: "MAP(VARCHAR, STRUCT(km INTEGER)[])"}}
	all := []piece.Column{{Name: "parcel", Type: "STRUCT(kg INTEGER, id BIGINT, weight INTEGER)"}, {Name: "legs", Type: "MAP(VARCHAR, STRUCT(km INTEGER, via VARCHAR)[])"}}
	var table Table
	table.Columns, table.Attachments = all, []Attachment{{Site: "a", Snapshot: &Snapshot{Columns: own}}, {Site: "b", Snapshot: &Snapshot{Columns: all}}, {Site: "c"}}
	if gaps := table.ColumnGaps(); len(gaps) != 1 || !strings.Contains(gaps[0], "site a has no column parcel.kg or legs.via,") {
		t.Errorf("the gaps are %q", gaps)
	}
}
