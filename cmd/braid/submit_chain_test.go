package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"braid/internal/lab/labtest"
)

// The job that feeds a running total goes on while that is stuck, and each night's output replaces the last.
func TestTheInputOfNightsThatMustBeRepeatedOutlivesItsName(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(2, 1)), t, t.TempDir()}
	o.Do("a", "policy", "--replaced", "1s")
	o.write("night/daily.sql", "SELECT $v AS v", "night/aside.sql", "SELECT $v AS v",
		"night/total.sql", "SELECT sum(v) AS v FROM (FROM total UNION ALL FROM daily UNION ALL SELECT 0 FROM gate WHERE open OR error('shut'))")
	o.write("gate/1.csv", "open\nfalse\n")
	o.Do("a", "load", "gate", o.dir+"/gate")
	o.Do("a", "submit", "--wait", "--name", "total", "SELECT 0 AS v")
	night := func(v int) string {
		out, _ := o.Braid(o.Context(), "a", "submit", o.dir+"/night", "--param", fmt.Sprint("v=", v), "--request-id", fmt.Sprint(v), "--retry")
		return out
	}
	dropped := func(name string, want int) {
		labtest.Eventually(t, func() error {
			jobs, got := o.Do("a", "jobs"), 0
			for line := range strings.Lines(jobs) {
				if strings.Contains(line, " "+name+" ") && strings.Contains(line, "dropped") {
					got++
				}
			}
			if got != want {
				return errors.New(jobs)
			}
			return nil
		})
	}
	for _, v := range []int{1, 10, 100} {
		if out := night(v); strings.Contains(out, "(total) finished") {
			t.Fatalf("night %d has not failed: %s", v, out)
		}
	}
	dropped("aside", 2)

	o.write("gate/1.csv", "open\ntrue\n")
	o.Do("a", "load", "gate", o.dir+"/gate", "--replace")
	for _, v := range []int{1, 10, 100} {
		if out := night(v); !strings.Contains(out, "(total) finished") {
			t.Fatalf("night %d is not mended: %s", v, out)
		}
	}
	o.answer("FROM total", "111")
	dropped("daily", 2)
}
