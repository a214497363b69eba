package ddl_test

import (
	"fmt"
	"strings"
	"testing"

	"braid/internal/base/ddl"
)

func TestGrantsAreRead(t *testing.T) {
	for sql, want := range map[string]string{
		`grant select on t to Ada, "b@x.org", Ada;`:              "GRANT table .t {[Ada b@x.org] false false}",
		`GRANT SELECT ON TABLE "braid"."s"."t" TO PUBLIC`:        "GRANT table s.t {[] true false}",
		`GRANT SELECT ON future TO "public"`:                     "GRANT table .future {[public] false false}",
		`REVOKE ALL ON ALL TABLES IN SCHEMA s FROM public, ada`:  "REVOKE schema s. {[ada] true false}",
		`REVOKE SELECT ON FUTURE TABLE t FROM PUBLIC -- not yet`: "REVOKE table .t {[] true true}",
		`GRANT ALL ON t TO ada`:                                  "GRANT: the only privilege is SELECT",
		`GRANT SELECT, INSERT ON t TO ada`:                       "GRANT: the only privilege is SELECT",
		`GRANT SELECT (a) ON t TO ada`:                           "GRANT: the only privilege is SELECT",
		`GRANT SELECT ON t, u TO ada`:                            "GRANT: name one table at a time",
		`GRANT SELECT ON t TO ada WITH GRANT OPTION`:             "GRANT: only the owner",
		`GRANT SELECT ON t TO public-relations`:                  "GRANT: put a user's name in double quotes",
		`GRANT SELECT ON t FROM ada`:                             `GRANT: syntax error at or near "FROM"`,
		`REVOKE SELECT ON t FROM`:                                "REVOKE: the statement ends too soon",
		`REVOKE SELECT ON t FROM ada; SELECT 1`:                  "REVOKE: send one statement at a time",
	} {
		s, err := ddl.Parse(sql)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprintf("%s %s %s.%s %v", s.Tag(), s.Kind, s.Schema, s.Name, *s.Access)
		}
		if !strings.HasPrefix(got, want) {
			t.Errorf("%s: got %s, want %s", sql, got, want)
		}
	}
}
