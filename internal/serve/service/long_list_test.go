package service_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/api"
)

func TestAListOfManyPagesHasEachJobOnceAndInOrder(t *testing.T) {
	c := start(t, "a/0")
	admin := c.admin("a")
	var ids []string
	for i := range 45 {
		sql := fmt.Sprintf("SELECT %d /* %s */", i, strings.Repeat("x", i%3*120_000))
		ids = append(ids, must(admin.Submit(c.ctx, &api.SubmitRequest{Sql: sql})).Id)
	}
	for limit, want := range map[int32][]string{0: ids, 1: ids[44:], 17: ids[28:], 40: ids[5:]} {
		var got []string
		for _, job := range must(admin.Jobs(c.ctx, &api.JobsRequest{Limit: limit})) {
			got = append(got, job.Id)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with the limit %d, got %v, want %v", limit, got, want)
		}
	}
}
