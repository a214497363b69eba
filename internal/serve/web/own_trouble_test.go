package web_test

import (
	"fmt"
	"regexp"
	"testing"

	"braid/internal/lab/labtest"
)

// Each state that it waits for lasts until the test's next step.
func TestThePageTellsOfTroubleAtItsOwnSite(t *testing.T) {
	sites := labtest.Sites(3, 1)
	sites[0].Nodes = 2
	c := labtest.Start(t, sites)
	p := profile(c)
	serves := func(node int, path, pattern string) {
		t.Helper()
		labtest.Eventually(t, func() error {
			if _, body := get(t, p, "https://"+p.Addresses[node]+"/dashboard/"+path, p.Token); !regexp.MustCompile(pattern).MatchString(body) {
				return fmt.Errorf("%s at a/%d does not match %s:\n%s", path, node, pattern, body)
			}
			return nil
		})
	}
	const allIsWell = `all up: 4 nodes.*3 of 3 voters.*"isolated":false`
	serves(0, "night.json", allIsWell)

	c.Load("b", "t", "SELECT 'x' AS Code")
	failed := c.Wait(c.Submit("a", "SELECT sum(code::INTEGER) FROM t"))
	serves(0, "status.json?id="+failed.Id, `from source column (?i:code)\b`)
	serves(0, "tables.json", `"name":"t".*"site":"b"`)

	resumeB, resumeC := c.Fault("pause: b"), c.Fault("pause: c")
	serves(0, "night.json", `site a seems to be cut off.*"isolated":true`)
	resumeB()
	resumeC()
	serves(1, "night.json", allIsWell)

	resume := c.Fault("pause: a/0")
	serves(1, "night.json", `"1 node is down at a: a/0".*"isolated":false`)
	resume()
	serves(0, "night.json", allIsWell)
}
