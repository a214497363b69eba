// Command burst submits many jobs, or makes many loads, without starting a process for each.
//
//	burst jobs PREFIX N SQL    submits N jobs; each {} in the SQL is the job's number
//	burst loads TABLE LIST     does what `braid load TABLE PATH` does for each line of the file LIST
//	burst night TABLE DAY DEPOT...    records an earlier night for nights.py
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/client"
	"braid/internal/kernel"
	"braid/internal/run/load"
)

const jobsAtOnce, loadsAtOnce = 32, 2

func main() {
	kernel.RunChildIfAsked()
	if err := run(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, args []string) error {
	profile, err := client.ReadProfile(client.DefaultProfilePath())
	if err != nil {
		return err
	}
	c, err := client.New(profile, client.Options{Patience: time.Minute})
	switch {
	case err != nil:
		return err
	case len(args) == 4 && args[0] == "jobs":
		count, err := strconv.Atoi(args[2])
		if err != nil {
			return err
		}
		return submit(ctx, c, args[1], count, args[3])
	case len(args) == 3 && args[0] == "loads":
		return loadEach(ctx, c, args[1], args[2])
	case len(args) > 3 && args[0] == "night":
		return pretend(ctx, c, args[1], args[2], args[3:])
	}
	return errors.New("usage: burst jobs PREFIX N SQL, burst loads TABLE LIST, or burst night TABLE DAY DEPOT ... DEPOT")
}

func submit(ctx context.Context, c *client.Client, prefix string, count int, sql string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(jobsAtOnce)
	for i := range count {
		group.Go(func() error {
			request := &api.SubmitRequest{Name: fmt.Sprint(prefix, "_", i), Sql: strings.ReplaceAll(sql, "{}", strconv.Itoa(i))}
			_, err := c.Submit(ctx, request)
			return err
		})
	}
	return group.Wait()
}

func loadEach(ctx context.Context, c *client.Client, table, list string) error {
	text, err := os.ReadFile(list)
	if err != nil {
		return err
	}
	pool := kernel.NewPool(kernel.Config{Slots: loadsAtOnce})
	defer pool.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadsAtOnce)
	for line := range strings.Lines(string(text)) {
		group.Go(func() error {
			_, err := load.Files(ctx, c, pool, load.Spec{Table: table, Paths: []string{strings.TrimSpace(line)}})
			return err
		})
	}
	return group.Wait()
}
