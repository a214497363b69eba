package dml_test

import (
	"strings"
	"testing"

	"braid/internal/base/ddl"
)

func TestADeleteNamesItsColumnsOnlyIfItTakesWholePartitions(t *testing.T) {
	m := newModel(t, "k", "s")
	for sql, want := range map[string]string{
		"DELETE FROM t WHERE k < 2":                 "k",
		"DELETE FROM t x WHERE x.k = 1 OR s = 'b'":  "k s",
		"DELETE FROM t WHERE k = 1 AND d > 1":       "",
		"DELETE FROM t WHERE in_u(k)":               "",
		"DELETE FROM t WHERE t::VARCHAR LIKE '%b%'": "",
		"DELETE FROM t USING u WHERE t.k = 1":       "",
		"UPDATE t SET k = 2 WHERE k = 1":            "",
	} {
		if got := strings.Join(must(m.rewrite(must(ddl.Parse(sql)))).DeletesBy, " "); got != want {
			t.Errorf("%s: got %q, want %q", sql, got, want)
		}
	}
}
