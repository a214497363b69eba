package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"braid/api"
	"braid/client"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

const modelStream = diaryStream + 1

// A modeller keeps one table up to date with SQL statements, each at a site drawn at random, and reads
// it through a view after each. The table counts its own replacements. So the count is wrong if one
// was lost or made twice, if one that failed left a trace, or if a query did not see the last that ended.
type modeller struct {
	*analyst
	table    string
	replaced int
}

const spending = "SELECT card, sum(amount)::BIGINT AS spent, %s AS replaced FROM payments GROUP BY card"

func (m *modeller) work(ctx context.Context, calm *atomic.Bool) error {
	m.table = "first"
	err := m.each(ctx, "CREATE SCHEMA model", "CREATE TABLE model.first AS "+fmt.Sprintf(spending, "0"), "CREATE VIEW model.latest AS FROM first")
	for more := true; err == nil && more; more = !calm.Load() {
		if err = m.change(ctx); err == nil {
			err = m.check(ctx)
		}
	}
	if err == nil { // and then its files must go, which the aftermath checks
		err = m.each(ctx, "DROP SCHEMA model CASCADE")
	}
	if err != nil {
		return fmt.Errorf("%s, after %d replacements: %w", m.name, m.replaced, err)
	}
	return nil
}

func (m *modeller) change(ctx context.Context) error {
	replace := "CREATE OR REPLACE TABLE model." + m.table + " AS " + spending
	switch m.draw.IntN(4) {
	case 0:
		old := m.table
		m.table = fmt.Sprint("after_", m.jobs)
		return m.each(ctx, "ALTER TABLE model."+old+" RENAME TO "+m.table, "CREATE OR REPLACE VIEW model.latest AS FROM "+m.table)
	case 1:
		_, err := m.runTo(ctx, api.State_FAILED, fmt.Sprintf(replace, "if(card % 7 = 0, error('a bad row'), -1)"))
		return err
	}
	m.replaced++
	return m.each(ctx, fmt.Sprintf(replace, "(SELECT max(replaced) + 1 FROM model.latest)"))
}

func (m *modeller) each(ctx context.Context, statements ...string) error {
	for _, sql := range statements {
		if _, err := m.runTo(ctx, api.State_FINISHED, sql); err != nil {
			return err
		}
	}
	return nil
}

// runTo runs a statement, and demands that it ends in the given state.
func (m *modeller) runTo(ctx context.Context, want api.State, sql string) (*api.Job, error) {
	m.jobs++
	request := &api.SubmitRequest{RequestId: fmt.Sprint(m.name, "-", m.jobs), Sql: sql}
	job, err := call(ctx, m.run, m.name, m.draw.IntN(len(m.sites)), "submit", request, func(ctx context.Context, c *client.Client) (*api.Job, error) {
		return c.Submit(ctx, request)
	})
	for again := true; err == nil && again; {
		job, err = ask(ctx, m.analyst, "wait", job.Id, wait)
		if again = err == nil && m.readAtWipedSite(job); again {
			_, err = ask(ctx, m.analyst, "retry", job.Id, (*client.Client).Retry)
		}
	}
	if err == nil && job.State != want {
		err = fmt.Errorf("job %s is %s (%s)", job.Id, job.State.Word(), job.Reason)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", sql, err)
	}
	return job, nil
}

// readAtWipedSite reports whether a job failed as docs/jobs.md says that it will, if the site at which it
// reads a part of an output is lost. Only the sites without input are ever wiped whole.
func (m *modeller) readAtWipedSite(job *api.Job) bool {
	return job.State == api.State_FAILED && slices.ContainsFunc(m.sites[len(m.holders):], func(site scenario.Site) bool {
		_, wiped := m.wiped.Load(string(site.Name))
		return wiped && strings.Contains(job.Reason, fmt.Sprintf("of table model.%s at %s is gone", m.table, site.Name))
	})
}

func (m *modeller) check(ctx context.Context) error {
	job, err := m.runTo(ctx, api.State_FINISHED, "FROM model.latest")
	if err != nil {
		return err
	}
	dir, err := m.scratch()
	if err != nil {
		return err
	}
	if _, err := ask(ctx, m.analyst, "get", job.Id, func(c *client.Client, ctx context.Context, job string) (*api.Output, error) {
		return c.Get(ctx, job, dir)
	}); err != nil {
		return err
	}
	if err := oracle.Check(m.data, fmt.Sprintf(spending, fmt.Sprint(m.replaced)), dir, oracle.AnyOrder); err != nil {
		return fmt.Errorf("job %s has read the wrong table, which is in %s: %w", job.Id, dir, err)
	}
	m.countStatement()
	return errors.Join(os.RemoveAll(dir), m.remove(ctx, m.name, &api.DropRequest{Subject: &api.DropRequest_Output{Output: job.Id}}))
}
