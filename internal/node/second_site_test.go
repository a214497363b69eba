package node_test

import (
	"strings"
	"testing"

	"braid/internal/lab/labtest"
)

// If the site with the votes were lost, the rows would be back in every answer.
func TestOneOfTwoSitesConfirmsNoDropOfRowsAlone(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 1)) // a has the only vote
	loadRows(c, "t", "a", "b")
	job := c.Submit("a", "SELECT 42 AS n")
	c.Wait(job)
	c.Fault("kill: b")
	if _, err := c.Braid(c.Context(), "a", "drop", "--table", "t", "--patience", "1s"); err == nil || !strings.Contains(err.Error(), "only one site has the record") {
		t.Errorf("the drop gave %v while the other site was down", err)
	}

	// What an operator needs meanwhile still succeeds.
	c.Do("a", "cancel", c.Submit("a", "SELECT 43 AS n").Id)
	c.Do("a", "drop", job.Id)
	c.Do("a", "remove", "b", "--force")
	c.Load("a", "u", "SELECT 1 AS n")
	c.Do("a", "drop", "--table", "u")
}
