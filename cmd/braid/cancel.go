package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/look"
	"braid/internal/base/sqltext"
)

// cancelsAtOnce ends 2,000 jobs in about half a minute, at two round trips of 250 ms each.
const cancelsAtOnce = 32

// longestTurn is how long one cancel may hold up the next. While one of two sites is dark, each takes effect at once but is not answered.
const longestTurn = 2 * time.Second

func cancelVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel [JOB | FOLDER]",
		Short: "Stop a job, or all of a user's or a folder's; none of their output is ever seen",
		Long: `Stop a job; none of its output is ever seen. Finished is final: cancelling a
finished job changes nothing, says so, and exits with 3.

With a folder of .sql files, it stops every waiting or running job that has the
name or the statement of one of them. --all stops all of yours, and --user all of that
user's, which needs an administrator. Either flag narrows a folder to that user.
Jobs that have ended stay as they are, and jobs submitted later are not stopped.
If a job has the folder's name, write the folder as ./NAME, or give the job's id.`,
		Example: "  braid cancel rollup\n  braid cancel /etc/night\n  braid cancel --all\n  braid cancel --user ivan",
		Args:    cobra.MaximumNArgs(1),
	}
	req := &api.JobsRequest{UnfinishedOnly: true}
	cmd.Flags().BoolVar(&req.OwnOnly, "all", false, "stop all of your own jobs")
	user := cmd.Flags().String("user", "", "stop all of this user's jobs")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) (err error) {
		byUser := req.OwnOnly || *user != ""
		var names []string
		if len(args) == 1 {
			if names, err = jobNamesIn(args[0]); err != nil {
				return err
			}
		}
		switch {
		case req.OwnOnly && *user != "":
			return usageError("give --all for your own jobs or --user for another's, not both")
		case len(args) == 0 && !byUser:
			return usageError("name a job or a folder of jobs, or give --all or --user")
		case len(args) == 1 && names == nil && byUser:
			return usageError("%s is not a folder of .sql files, and one job needs neither --all nor --user", args[0])
		case len(args) == 1 && names == nil:
			change, err := s.Cancel(ctx, args[0])
			if err != nil {
				return err
			}
			return s.sayChange(change)
		case len(args) == 1 && !byUser:
			if err := refuseIfAlsoJob(ctx, s, args[0]); err != nil {
				return err
			}
		}
		jobs, err := s.Jobs(ctx, req)
		if err != nil {
			return err
		}
		jobs = slices.DeleteFunc(jobs, func(job *api.Job) bool {
			isIts := func(name string) bool { return sqltext.SameName(name, job.Name) || sqltext.SameName(name, job.Label) }
			return *user != "" && job.User != *user || names != nil && !slices.ContainsFunc(names, isIts)
		})
		if len(jobs) > 0 {
			return s.cancelEach(ctx, jobs)
		}
		// This may repeat a command whose cancels only one of two sites has.
		if _, err := s.Jobs(ctx, &api.JobsRequest{UnfinishedOnly: true, Limit: 1, Confirmed: true}); err != nil {
			return fmt.Errorf("no such job is waiting or running; if an earlier try cancelled them, %w", err)
		}
		fmt.Fprintln(os.Stderr, "no such job is waiting or running")
		return nil
	})
}

// refuseIfAlsoJob refuses a folder whose path is also the name or the id of a job.
func refuseIfAlsoJob(ctx context.Context, s *session, folder string) error {
	if strings.ContainsRune(folder, filepath.Separator) {
		return nil
	}
	status, err := s.Status(ctx, folder)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	} else if err != nil {
		return err
	}
	return usageError("%s is both a job and a folder of jobs, so nothing was cancelled; give %s for the job, or ./%[1]s for the folder", folder, status.Job.Id)
}

// jobNamesIn lists the names and labels that `braid submit` gives to a folder's jobs. It gives none
// for what could be a job's name, as `braid get rollup` leaves a folder named rollup.
func jobNamesIn(path string) (names []string, err error) {
	files, err := os.ReadDir(path)
	for _, file := range files {
		if isJobFile(file.Name()) {
			name, _ := jobNameOf(file.Name())
			names = append(names, name)
			// A file that `braid submit` could not have read or parsed either has no statement's job.
			sql, err := look.Read(filepath.Join(path, file.Name()))
			if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EISDIR) {
				return nil, fmt.Errorf("%w; nothing was cancelled, so try again, or name the jobs", err)
			}
			if statement, _ := ddl.Parse(string(sql)); statement != nil {
				names = append(names, statementLabel(name, statement))
			}
		}
	}
	switch {
	case names != nil || !strings.ContainsRune(path, filepath.Separator):
		return names, nil
	case err != nil:
		return nil, usageError("read the folder of jobs: %v", err)
	}
	return nil, usageError("there are no .sql files in %s", path)
}

// cancelEach goes on after a refusal, so that it stops all that the user may stop. The
// newest go first, as a job that reads a cancelled one's output would otherwise fail.
func (s *session) cancelEach(ctx context.Context, jobs []*api.Job) error {
	var calls errgroup.Group
	var printing sync.Mutex
	turns := make(chan struct{}, cancelsAtOnce)
	for _, job := range slices.Backward(jobs) {
		turns <- struct{}{}
		calls.Go(func() error {
			endTurn := sync.OnceFunc(func() { <-turns })
			defer endTurn()
			defer time.AfterFunc(longestTurn, endTurn).Stop()
			change, err := s.Cancel(ctx, job.Id)
			printing.Lock()
			defer printing.Unlock()
			if err != nil {
				fmt.Fprintf(os.Stderr, "%s: %s\n", label(job), message(err))
				return exitError{exitCode(err), errors.New("the jobs named above may still be running")}
			}
			return s.say(change, "%s", headline(&api.JobStatus{Job: change.Job}))
		})
	}
	return calls.Wait()
}

// sayChange reports a cancel or a retry, which a finished job refuses.
func (s *session) sayChange(change *api.Change) (err error) {
	job := change.Job
	if job.State != api.State_FINISHED || s.json {
		err = s.say(change, "%s", headline(&api.JobStatus{Job: job}))
	}
	if job.State == api.State_FINISHED && !change.Changed {
		final := fmt.Errorf("%s has finished, which is final, so nothing was changed", label(job))
		err = errors.Join(err, exitError{exitRefused, final})
	}
	return err
}
