package main

import (
	"context"
	"fmt"
	"os"

	"braid/api"
)

// A chain says that a command has a job which reads its own last output. Its nights must each run once, and in order,
// so an old night is repeated under its own request id, and never under a new one.
type chain struct {
	// name is that job's, and is empty if there is none.
	name string
	// feeds is set for another job of its folder whose output goes into it.
	feeds bool
	// changesTables is set for all jobs of a folder that has statements, whose nights must also run only once.
	changesTables bool
}

// of adds what the cluster says of a job, which is all that a command without a folder knows.
func (c chain) of(job *api.Job) chain {
	if job.GetBuildsOn() != "" {
		return chain{name: job.Name, changesTables: c.changesTables}
	}
	return c
}

func (c chain) advice(otherwise string) string {
	if c.changesTables {
		return "a new request id would run all the folder's statements again, so use one only if none of them would add its rows twice"
	} else if c.name == "" {
		return otherwise
	}
	return fmt.Sprintf("do not run this night under a new request id, since %s reads its own last output, and would count it twice", c.name)
}

// repeatOldNight lets --retry go on with a job whose name a later one has taken.
//
// If the later one has failed too, the name gives no rows, and so nobody can take another night's for this one's. Otherwise the
// command must still fail, but a job that the chain cannot go on without is started again first.
func (s *session) repeatOldNight(ctx context.Context, job *api.Job, req *api.SubmitRequest, c chain) error {
	later, err := s.Status(ctx, job.NameTakenBy)
	switch {
	case err != nil:
	case isUnfinished(later.Job):
		fmt.Fprintf(os.Stderr, "braid: warning: a later submission of %s has failed too, so the name gives no rows until that is repeated\n", job.Name)
		job.NameTakenBy = ""
	case c.feeds && isUnfinished(job) && job.ReplacedInput+job.RemovedInput == "" && (req.AllowPartial || !job.AllowPartial):
		if _, err = s.retry(ctx, job.Id, req.AllowPartial); err == nil {
			fmt.Fprintf(os.Stderr, "braid: %s is started again, since %s needs it\n", label(job), c.name)
		}
	}
	return err
}

func isUnfinished(job *api.Job) bool { return job.State.Ended() && job.State != api.State_FINISHED }

// markChain tells each of a folder's jobs of one that reads its own last output.
func markChain(entries []*entry) {
	var feed func(*entry)
	feed = func(e *entry) {
		for _, input := range e.reads {
			if !input.chain.feeds {
				input.chain.feeds = true
				feed(input)
			}
		}
	}
	for _, e := range entries {
		if !e.readsItself {
			continue
		}
		for _, other := range entries {
			other.chain.name = e.req.Name
		}
		feed(e)
	}
}
