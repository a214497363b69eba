package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/internal/auth"
	"braid/internal/ledger"
	"braid/internal/outbox"
	"braid/internal/piece"
)

const (
	// announcePatience is how long a notice waits for the ledger before the site keeps it. That loses nothing, so it can be short.
	announcePatience = 3 * time.Second
	// idPatience is all that a loader's first request waits for other nodes, since its command cannot be recorded until it has an id.
	idPatience = 300 * time.Millisecond
)

// AnnounceLoad records how far a loader's command has come. Neither a full ledger nor a drain refuses that: the
// record is small, and those are just when a load fails and jobs must hear of it.
func (s *Service) AnnounceLoad(ctx context.Context, req *api.AnnounceLoadRequest) (*api.Load, error) {
	// BeginLoad refuses a loader of an earlier release, which sends no time. Jobs must still hear that it has failed, or found no file.
	if req.Command.GetId() != "" && req.Command.Began == nil && (req.Stage != api.LoadStage_LOADED || len(req.Found) == 0) {
		req.Command.Began = timestamppb.New(s.Outbox.Now(ctx))
	}
	run, badRun := parseRun(req.Table, req.Command)
	found, badFinding := parseAll(req.Found, parseFinding)
	if err := cmp.Or(s.checkSite(req.Site), checkName("table", req.Table), badRun, badFinding); err != nil {
		return nil, err
	}
	if _, known := api.LoadStage_name[int32(req.Stage)]; !known {
		return nil, invalid("%d is no stage of a load", req.Stage)
	}
	if run.Announcement == "" {
		return s.timeAndID(ctx, req), nil
	}
	began, searchEnded := timesOf(req.Command)
	// A success that may overtake the notice of an earlier try is kept as well, so that it is recorded again after that.
	overtakes := req.Stage == api.LoadStage_LOADED && s.Outbox.MayOwe(req.Table)
	briefly, cancel := context.WithTimeout(ctx, announcePatience)
	defer cancel()
	user := auth.From(ctx)
	letter := outbox.Letter{User: user.Name, Administrator: user.May(auth.Administer), Notice: ledger.Notice{
		Run: run, Table: req.Table, Loader: s.Mesh.Self(), Stage: ledger.Stage(req.Stage),
		Began: began, SearchEnded: searchEnded, Found: found, Searched: req.Searched,
	}}
	err := s.recordNotice(briefly, letter)
	if (err != nil || overtakes) && !errors.As(err, new(outbox.Refusal)) {
		err = s.Outbox.Keep(context.WithoutCancel(ctx), letter)
	}
	if refusal, refused := errors.AsType[outbox.Refusal](err); refused {
		err = refusal.Err
	}
	if err == nil && req.Stage == api.LoadStage_GAVE_UP && s.Outbox.IsScarce(letter) {
		err = connect.NewError(connect.CodeDataLoss, fmt.Errorf("this failure could not be recorded on enough of the site's nodes, so while %s "+
			"is out of their reach it may hold no job and stop no seal; hold both back until this command has succeeded", s.Mesh.Self()))
	}
	return &api.Load{Id: string(run.Announcement), Table: req.Table, Site: req.Site}, err
}

func (s *Service) timeAndID(ctx context.Context, req *api.AnnounceLoadRequest) *api.Load {
	given := &api.Load{Table: req.Table, Site: req.Site}
	if req.Stage != api.LoadStage_SEARCHING {
		given.Time = timestamppb.New(s.Outbox.Now(ctx))
		return given
	}
	briefly, cancel := context.WithTimeout(ctx, idPatience)
	defer cancel()
	id := make(chan piece.Owner, 1)
	go func() { id <- s.Ledger.NewRun(briefly, req.Table) }()
	given.Time = timestamppb.New(s.Outbox.Now(briefly))
	given.Hurried = briefly.Err() != nil
	given.Id = string(<-id)
	return given
}

// timesOf gives zero for a time that a command does not have.
func timesOf(command *api.LoadCommand) (began, searchEnded time.Time) {
	if command.GetBegan().IsValid() {
		began = command.Began.AsTime()
	}
	if command.GetSearchEnded().IsValid() {
		searchEnded = command.SearchEnded.AsTime()
	}
	return began, searchEnded
}

// recordNotice checks the table's name for the user who sent a notice, however long ago, since an announcement takes the name.
//
// A table's failures take little room, but there is no end of new tables. So a full ledger leaves a first load's notice
// with its site, which keeps only so many, until there is room.
func (s *Service) recordNotice(ctx context.Context, letter outbox.Letter) error {
	if known, err := s.Ledger.Local().HasTable(ctx, letter.Table); err == nil && !known {
		if err := s.checkLedgerQuota(ctx); err != nil {
			return err
		}
	}
	user := auth.User{Name: letter.User}
	if letter.Administrator {
		user.Roles = []auth.Role{auth.Administer}
	}
	err := s.checkTableName(auth.With(ctx, user), letter.Table)
	if err == nil {
		err = s.Ledger.Announce(ctx, letter.Notice)
	}
	if err != nil && connect.CodeOf(coded(err)) != connect.CodeUnavailable {
		return outbox.Refusal{Err: err}
	}
	return err
}

func parseRun(table string, command *api.LoadCommand) (ledger.Run, error) {
	run := ledger.Run{Announcement: piece.Owner(command.GetId()), Roots: command.GetRoots(), Arguments: command.GetArguments(), Places: command.GetPlaces(), Replaces: command.GetReplaces()}
	run.Likeness, run.Disks = command.GetLikeness(), command.GetDisks()
	if len(run.Roots) > ledger.MostRoots || max(len(run.Places), len(run.Disks)) > ledger.MostPlaces || run.Announcement != "" && !ledger.IsRunOf(run.Announcement, table) {
		return run, invalid("a load's command needs an id that AnnounceLoad gave for its table, and at most %d roots and %d places", ledger.MostRoots, ledger.MostPlaces)
	}
	if run.Announcement != "" && !command.Began.IsValid() {
		return run, invalid("a load's command needs the time that AnnounceLoad gave with its id; load with the same release of braid as the nodes run")
	}
	return run, nil
}

func parseFinding(f *api.FoundPartition) (ledger.Finding, error) {
	return ledger.Finding{Partition: f.Name, Folder: f.Folder, Files: f.Files, Written: f.Written.AsTime(), Unsure: f.Unsure, Paths: f.Paths, Changed: f.Changed}, checkPartition(f.Name)
}
