package main

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
)

func TestAJobReadsAnOutputWhoseReducerIsDead(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	for _, site := range []piece.Site{"a", "b", "c"} {
		c.Load(site, "t", "SELECT range AS k, md5(range::TEXT) AS v FROM range(60000)")
	}
	c.Do("a", "submit", "--wait", "--name", "first", "SELECT k, max(v) AS v, sum(k) AS total FROM t GROUP BY k")
	out, err := c.At("a").Output(c.Context(), "first")
	c.Must(err)
	dead, alive := out.Parts[0].Sites[0], piece.Site(out.Parts[0].Sites[1])
	c.Fault("kill: " + dead)
	var got string
	labtest.Eventually(t, func() (err error) { // a job that is pinned before the death is known waits for the site
		got, err = c.Braid(c.Context(), alive, "sql", "--deadline", "10s", "SELECT count(*) AS n, count(DISTINCT v) AS vs, sum(total) AS total FROM first")
		return err
	})
	if want := "n,vs,total\n60000,60000,5399910000\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
