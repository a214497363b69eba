package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
	"braid/internal/lab/cluster"
	"braid/internal/lab/freight"
	"braid/internal/lab/oracle"
)

type query struct {
	sql   string
	order oracle.Order
	// check, if it is set, judges the output in place of the oracle.
	check func(q *question, dir string) error
}

var queries = []query{
	{sql: freight.RouteRollup.SQL},
	{sql: freight.FraudJoin.SQL},
	{sql: freight.InventoryCount.SQL},
	{sql: "SELECT card, sum(amount) AS spent FROM payments GROUP BY card ORDER BY spent DESC, card", order: oracle.InOrder},
	{sql: "SELECT route % 50 AS corridor, count(DISTINCT card) AS cards, median(grams) AS grams FROM payments JOIN shipments USING (shipment) GROUP BY ALL"},
	{sql: "SELECT moves, count(*) AS skus FROM (SELECT sku, count(*) AS moves FROM stock GROUP BY sku) GROUP BY moves"},
	// Two runs of these may pick different rows on the way. Only mixing them changes the answer.
	{sql: "SELECT count(*) AS n, count(DISTINCT shipment) AS once FROM (SELECT shipment FROM shipments LIMIT 90000)"},
	{sql: `SELECT count(*) AS n, count(DISTINCT shipment) AS once, count(DISTINCT (route, place)) AS places
		FROM (SELECT shipment, route, row_number() OVER (PARTITION BY route ORDER BY grams // 30000) AS place FROM shipments)`},
	{sql: arrivalsSQL},
	{sql: arrivalsSQL},
}

var placements = []string{"", "", "", "matching", "single", "hash"}

// A question is one job, and what its client knows of it.
type question struct {
	query
	job          *api.Job
	asked, ended float64
	// manifest is the hash of the manifest's file, where that is known.
	manifest string
}

// An analyst runs one job after another, all under one name.
type analyst struct {
	*run
	name string
	draw *rand.Rand
	jobs int
}

// call makes one of a client's calls, at one site after another if need be, and records each try.
func call[T any](ctx context.Context, r *run, who string, turn int, what string, sent any, do func(context.Context, *client.Client) (T, error)) (got T, err error) {
	err = r.user.Do(ctx, turn, func(ctx context.Context, c *client.Client) error {
		began := r.now()
		got, err = do(ctx, c)
		r.note(Entry{Began: began, Who: who, What: what, Site: c.Site(), Sent: sent, Got: got, Error: text(err)})
		return err
	})
	return got, err
}

// ask makes a call about a job, at a site drawn at random.
func ask[T any](ctx context.Context, a *analyst, what, job string, do func(*client.Client, context.Context, string) (T, error)) (T, error) {
	return call(ctx, a.run, a.name, rand.N(len(a.sites)), what, job, func(ctx context.Context, c *client.Client) (T, error) { return do(c, ctx, job) })
}

func wait(c *client.Client, ctx context.Context, job string) (*api.Job, error) {
	return c.Wait(ctx, job, nil)
}

// work takes one job through its life, and says which promise was broken on the way.
func (a *analyst) work(ctx context.Context) error {
	meddle, drop := a.draw.IntN(3) == 0, a.draw.IntN(2) == 0
	pause := time.Duration(a.draw.IntN(3000)) * time.Millisecond
	q, err := a.submit(ctx)
	if err != nil {
		return fmt.Errorf("%s cannot submit: %w", a.name, err)
	}
	if meddle && cluster.Sleep(ctx, pause) {
		err = a.meddle(ctx, q)
	}
	if err == nil {
		err = a.finish(ctx, q)
	}
	if err == nil {
		err = a.read(ctx, q, a.name)
	}
	if err == nil && drop {
		err = a.drop(ctx, q)
	}
	if err != nil {
		return fmt.Errorf("job %s of %s: %w%s", q.job.Id, a.name, err, a.status(q))
	}
	return nil
}

func (a *analyst) submit(ctx context.Context) (*question, error) {
	return a.submitQuery(ctx, queries[a.draw.IntN(len(queries))])
}

func (a *analyst) submitQuery(ctx context.Context, of query) (q *question, err error) {
	a.jobs++
	q = &question{query: of, asked: a.now()}
	request := &api.SubmitRequest{
		RequestId: fmt.Sprint(a.name, "-", a.jobs), Name: a.name, Sql: q.sql,
		Priority: a.draw.Int32N(2), Placement: placements[a.draw.IntN(len(placements))],
	}
	q.job, err = call(ctx, a.run, a.name, a.draw.IntN(len(a.sites)), "submit", request, func(ctx context.Context, c *client.Client) (*api.Job, error) {
		return c.Submit(ctx, request)
	})
	return q, err
}

// meddle cancels the job twice at once, looks for its output, and retries it twice at once.
func (a *analyst) meddle(ctx context.Context, q *question) error {
	cancelled, err := a.twice(ctx, "cancel", q, (*client.Client).Cancel)
	if err != nil {
		return err
	}
	state := cancelled[0].Job.State
	if state != cancelled[1].Job.State || state != api.State_CANCELLED && state != api.State_FINISHED {
		return fmt.Errorf("two cancels left it %v and %v (%s)", state, cancelled[1].Job.State, cancelled[0].Job.Reason)
	}
	if _, err := ask(ctx, a, "output", q.job.Id, (*client.Client).Output); (err == nil) != (state == api.State_FINISHED) {
		return fmt.Errorf("it is %v, and asking for its output gives the error %v", state, err)
	}
	retried, err := a.twice(ctx, "retry", q, (*client.Client).Retry)
	if err != nil {
		return err
	}
	for _, change := range retried {
		if state == api.State_FINISHED && (change.Changed || change.Job.State != state) {
			return fmt.Errorf("it had finished, and a retry left it %v", change.Job.State)
		}
	}
	return nil
}

func (a *analyst) twice(ctx context.Context, what string, q *question, do func(*client.Client, context.Context, string) (*api.Change, error)) (changes [2]*api.Change, err error) {
	var errs [2]error
	var both sync.WaitGroup
	for i := range changes {
		both.Go(func() { changes[i], errs[i] = ask(ctx, a, what, q.job.Id, do) })
	}
	both.Wait()
	return changes, errors.Join(errs[:]...)
}

func (a *analyst) finish(ctx context.Context, q *question) error {
	job, err := ask(ctx, a, "wait", q.job.Id, wait)
	if err != nil {
		return err
	}
	if job.State != api.State_FINISHED {
		return fmt.Errorf("it is %s: %s", job.State.Word(), job.Reason)
	}
	q.job, q.ended = job, a.now()
	a.finished.Add(1)
	a.kept.Store(a.name, q)
	return nil
}

// read fetches the output that ref names, which must be the question's, and checks it.
func (a *analyst) read(ctx context.Context, q *question, ref string) error {
	dir, err := a.scratch()
	if err != nil {
		return err
	}
	output, err := ask(ctx, a, "get", ref, func(c *client.Client, ctx context.Context, ref string) (*api.Output, error) {
		return c.Get(ctx, ref, dir)
	})
	switch {
	case err != nil:
		return fmt.Errorf("get its output: %w", err)
	case output.Job.Id != q.job.Id:
		return fmt.Errorf("%s gives the output of job %s", ref, output.Job.Id)
	case q.check != nil:
		err = q.check(q, dir)
	case q.sql == arrivalsSQL:
		err = a.checkArrivals(q, dir)
	default:
		err = oracle.Check(a.data, q.sql, dir, q.order)
	}
	if err != nil {
		return fmt.Errorf("a wrong answer is in %s: %w", dir, err)
	}
	a.countOutput()
	return os.RemoveAll(dir)
}

func (a *analyst) drop(ctx context.Context, q *question) error {
	if err := a.remove(ctx, a.name, &api.DropRequest{Subject: &api.DropRequest_Output{Output: q.job.Id}}); err != nil {
		return err
	}
	a.kept.Delete(a.name)
	if output, err := ask(ctx, a, "output", a.name, (*client.Client).Output); err == nil {
		return fmt.Errorf("it was dropped, and its name gives the output of job %s", output.Job.Id)
	}
	return nil
}

// remove drops something. It may be gone already, if a try that was not answered took effect.
func (r *run) remove(ctx context.Context, who string, request *api.DropRequest) error {
	_, err := call(ctx, r, who, rand.N(len(r.sites)), "drop", request, func(ctx context.Context, c *client.Client) (any, error) {
		return nil, c.Drop(ctx, request)
	})
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return fmt.Errorf("drop %v: %w", request, err)
	}
	return nil
}

// status records the job's progress for whoever looks into a failure, and says what it waits for.
func (a *analyst) status(q *question) string {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	explanation, _ := ask(ctx, a, "explain", q.job.Id, func(c *client.Client, ctx context.Context, job string) (*api.Explanation, error) {
		return c.Explain(ctx, &api.ExplainRequest{Subject: &api.ExplainRequest_Job{Job: job}})
	})
	if waiting := explanation.GetRun().GetWaiting(); waiting != "" {
		return " (" + waiting + ")"
	}
	return ""
}
