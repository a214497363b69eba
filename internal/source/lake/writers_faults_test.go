package lake

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAnOldInstantsBoundAllowsForAnOffsetWithoutSeconds(t *testing.T) {
	const meant = "1900-01-01 00:00:00+00"
	for zone, raw := range map[string]string{
		"Paris": `"1900-01-01T00:09:21.000+00:09"`, "Monrovia": `"1899-12-31T23:16:52.000-00:43"`, "Accra": `"1899-12-31T23:59:08.000Z"`,
	} {
		low, _ := deltaBound([]byte(raw), withZone, -1)
		high, _ := deltaBound([]byte(raw), withZone, +1)
		if low > meant || high < meant {
			t.Errorf("in %s, the bounds are %s and %s", zone, low, high)
		}
	}
}

func TestAnUpperBoundInWholeMillisecondsCoversThatMillisecond(t *testing.T) {
	for _, c := range []struct {
		typ   string
		bound int64
		want  string
	}{
		{withZone, 250_000, "1970-01-01 00:00:00.250999+00"},
		{"TIMESTAMP", -1000, "1969-12-31 23:59:59.999999"},
		{"TIMESTAMP", 250_640, "1970-01-01 00:00:00.25064"},
		{"TIMESTAMP_NS", 250_000_000, "1970-01-01 00:00:00.250999999"},
		{"BIGINT", 1000, "1000"},
	} {
		if got, _ := icebergBound(uncut(binary.LittleEndian.AppendUint64(nil, uint64(c.bound)), c.typ), c.typ); got != c.want {
			t.Errorf("%s %d is %s, want %s", c.typ, c.bound, got, c.want)
		}
	}
}

func TestALaterCommitWithALowerNumberIsNotPassedOver(t *testing.T) {
	const suffix = "-12345678-7026-4e79-81be-64bd76c43a11.metadata.json"
	updatedAt := func(ms int) string {
		return fmt.Sprintf(`{"format-version": 2, "location": "TABLE", "last-updated-ms": %d}`, ms)
	}
	for updated, want := range map[int]string{6: "may be the table's present state", 4: "<nil>"} { // the second was only touched
		table, places := writeLog(t, map[string]string{"metadata/00004" + suffix: updatedAt(5), "metadata/00002" + suffix: updatedAt(updated)})
		must(0, os.Chtimes(filepath.Join(table, "metadata/00004"+suffix), time.Time{}, time.Unix(1, 0)))
		_, err := decoder{outside: nodeFiles{Places: places}, dir: t.TempDir(), trustNewest: true}.metadataIn(t.Context(), table)
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("updated at %d: got %v, want %s", updated, err, want)
		}
	}
}
