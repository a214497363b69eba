package main

import (
	"fmt"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/kernel/confine"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/piece"
)

// needPrograms skips a test on a machine that allows no namespaces.
func needPrograms(t *testing.T, c *labtest.Cluster, site piece.Site) {
	c.Load(site, "probe", "SELECT 1")
	job, err := c.At(site).Submit(c.Context(), &api.SubmitRequest{Program: &api.Program{Table: "probe", Mapper: "cat"}})
	c.Must(err)
	if reason := c.Wait(job).Reason; strings.Contains(reason, confine.ErrUnavailable.Error()) {
		t.Skip(reason)
	}
}

func TestAProgramThatAnswersDifferentlyOnARerunFails(t *testing.T) {
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Programs: true})
	needPrograms(t, c, "c")
	c.Load("a", "t", "SELECT 'quick' AS speed")
	c.Load("b", "t", "SELECT 'slow' AS speed") // which keeps the job open
	mapper := `read speed; [ $speed = quick ] || sleep 3600; date +%s%N`
	job, err := c.At("c").Submit(c.Context(), &api.SubmitRequest{Program: &api.Program{Table: "t", Mapper: mapper}})
	c.Must(err)
	labtest.Eventually(t, func() error {
		status, err := c.At("c").Status(c.Context(), job.Id)
		if err == nil && (len(status.Stages) == 0 || status.Stages[0].Sites[0].BatchesMapped == 0) {
			err = fmt.Errorf("site a has not mapped: %v", status)
		}
		return err
	})
	c.Fault("kill: a")()
	if ended := c.Wait(job); !strings.Contains(ended.Reason, "answered differently on a rerun at a") {
		t.Errorf("the job ended as %v", ended)
	}
}
