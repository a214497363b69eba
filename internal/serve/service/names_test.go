package service_test

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

var holders = []piece.Node{"a/0", "b/0"}

func (c *cluster) sql(by *client.Client, statement string) (*api.Job, error) {
	return by.Submit(c.ctx, &api.SubmitRequest{Sql: statement})
}

func TestEveryRefusalBecomesItsNamesNewestJob(t *testing.T) {
	c := start(t, holders...)
	admin := c.admin("a")
	for name, req := range map[string]*api.SubmitRequest{
		"deadline":  {Deadline: durationpb.New(-time.Minute)},
		"placement": {Placement: "matchng"},
		"zone":      {TimeZone: "(UTC+01:00) Berlin"},
		"program":   {Program: &api.Program{}},
		"long":      {Sql: "SELECT 1" + strings.Repeat(" ", 600<<10)},
		"latin1":    {Sql: "SELECT '\xe4'"},
		"cancelled": {Sql: "SELECT typo"},
	} {
		last := c.submit(admin, name)
		if name == "cancelled" { // which could yet be retried
			must(admin.Cancel(c.ctx, last.Id))
		}
		req.Name, req.Sql = name, cmp.Or(req.Sql, "SELECT 2")
		if _, err := admin.Submit(c.ctx, req); err == nil {
			t.Errorf("%s was accepted", name)
		}
		if newest := must(admin.Status(c.ctx, name)).Job; !strings.HasPrefix(newest.Reason, "it was refused") {
			t.Errorf("after a refusal, %s means a job that is %s", name, newest.State)
		}
	}
}

func TestAJobOfAFolderMayNotReadAnEarlierRunOfAnother(t *testing.T) {
	c := start(t, holders...)
	admin := c.admin("a")
	rollup := c.submit(admin, "rollup")
	must(c.sql(admin, "CREATE VIEW latest AS FROM rollup"))
	req := &api.SubmitRequest{Name: "report", Sql: "FROM latest", SubmittedWith: []string{"Rollup", "report"}}
	_, err := admin.Submit(c.ctx, req)
	wantCode(t, "a job that is not linked", err, connect.CodeInvalidArgument)
	req.Inputs = map[string]string{"Rollup": rollup.Id}
	must(admin.Submit(c.ctx, req))
}

func TestASlowCreateCannotUndoALaterDrop(t *testing.T) {
	c := start(t, holders...)
	ada, eve := c.user("ada", "submit"), c.user("eve", "submit")
	for table, later := range map[string]struct {
		by        *client.Client
		made      bool
		statement string
		want      ledger.State
	}{
		"dropped": {ada, true, "DROP TABLE dropped", ledger.Failed},
		"renamed": {ada, true, "ALTER TABLE renamed RENAME TO aside", ledger.Failed},
		"unmade":  {ada, false, "DROP TABLE IF EXISTS unmade", ledger.Failed},
		"envied":  {eve, false, "DROP TABLE IF EXISTS envied", ledger.Finished},
	} {
		create := "CREATE OR REPLACE TABLE " + table + " AS SELECT 1 AS n"
		slow := must(c.sql(ada, create))
		if later.made {
			c.publish(must(c.sql(ada, create)), holders, []byte("fast"))
		}
		must(c.sql(later.by, later.statement))
		c.publish(slow, holders, []byte("slow"))
		if j := must(c.ledger.Job(c.ctx, tabledb.JobID(slow.Id))); j.State != later.want {
			t.Errorf("after %s, the slow statement is %s", later.statement, j.State)
		}
		again := must(c.sql(ada, create))
		if c.publish(again, holders, []byte("again")); must(c.ledger.Job(c.ctx, tabledb.JobID(again.Id))).State != ledger.Finished {
			t.Errorf("%s cannot be made again", table)
		}
	}
}

func TestALoadedTablesNameIsKeptHoweverItEnds(t *testing.T) {
	c := start(t, "a/0")
	must(c.load("a", "scans", write(t.TempDir(), "0.csv", "who\nloader\n")))
	table := must(c.ledger.Table(c.ctx, "scans"))
	must(c.ledger.DropAsOf(c.ctx, "scans", tabledb.Selection{}, table.Version)) // and not by way of the service
	_, err := c.sql(c.user("eve", "submit"), "CREATE VIEW scans AS SELECT 'eve' AS who")
	wantCode(t, "a view of the table's name", err, connect.CodePermissionDenied)
}

func TestAnotherSpellingDoesNotTakeAUsersName(t *testing.T) {
	c := start(t, "a/0")
	ada, eve := c.user("ada", "submit"), c.user("eve", "submit")
	must(c.sql(ada, "CREATE SCHEMA mart"))
	c.submit(ada, "kpi")
	for _, name := range []string{"mart.routes", "Public.kpi", "main.kpi", "\u212api"} { // the last begins with the Kelvin sign
		_, err := eve.Submit(c.ctx, &api.SubmitRequest{Name: name, Sql: "SELECT 1"})
		wantCode(t, name, err, connect.CodePermissionDenied)
	}
	c.submit(ada, "sales.daily")
	c.submit(eve, "sales.weekly") // since there is no such schema
}

func TestAJobThatWasThereFirstDoesNotPassForAnothersTable(t *testing.T) {
	c := start(t, holders...)
	ada, eve, admin := c.user("ada", "submit"), c.user("eve", "submit"), c.admin("a")
	get := func(name string) (string, error) {
		out, err := ada.Output(c.ctx, name)
		return out.GetJob().GetId(), err
	}
	for _, name := range []string{"mart.routes", "public.kpi"} {
		c.publish(c.submit(eve, name), holders, []byte("eve"))
		must(get(name))
	}
	must(c.sql(ada, "CREATE SCHEMA mart"))
	c.submit(ada, "kpi")
	for _, name := range []string{"mart.routes", "public.kpi"} {
		_, err := get(name)
		wantCode(t, name, err, connect.CodeFailedPrecondition)
	}
	for name, job := range map[string]*api.Job{
		"mart.routes": must(c.sql(ada, "CREATE TABLE mart.routes AS SELECT 1 AS n")),
		"mart.own":    c.submit(ada, "mart.own"),
		"mart.lent":   c.submit(admin, "mart.lent"),
	} {
		c.publish(job, holders, []byte(name))
		if got, err := get(name); got != job.Id {
			t.Errorf("%s means job %q (%v), want %s", name, got, err, job.Id)
		}
	}
}
