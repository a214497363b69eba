package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/attach"
	"braid/internal/serve/auth"
	"braid/internal/source/origin"
)

// Attach has this site list a location as a table's files. Nothing is attached until all are read.
func (s *Service) Attach(ctx context.Context, req *api.AttachRequest) (*api.AttachResponse, error) {
	if err := cmp.Or(s.checkSite(req.Site), s.checkTakesRows(req.Table), s.checkTableName(ctx, req.Table)); err != nil {
		return nil, err
	}
	location, err := origin.Clean(req.Location)
	if err != nil {
		return nil, invalid("%v", err)
	}
	for column, spelled := range req.Types {
		if !sqltext.IsEnclosed(spelled) {
			return nil, invalid("column %q: %q is not a type", column, spelled)
		}
	}
	if req.Ticket == 0 { // with a ticket, it asks how one that was accepted is going
		if err := s.checkLedgerQuota(ctx); err != nil {
			return nil, err
		}
	}
	text := req.Text.Options()
	if err := text.Check(); err != nil {
		return nil, invalid("%v", err)
	}
	if _, err := time.LoadLocation(req.WriterZone); err != nil || req.WriterZone == "Local" {
		return nil, invalid("--writer-zone %q is no time zone; give one such as UTC or Europe/Berlin", req.WriterZone)
	}
	wanted := &tabledb.Attachment{Site: s.site, Location: location, Types: req.Types, Text: text, TrustNewest: req.TrustNewest, TrustTimes: req.TrustTimes, WriterZone: req.WriterZone}
	answer, err := attach.Ask(ctx, s.Mesh, s.site, attach.Question{Table: req.Table, New: wanted, Append: req.Append, Ticket: req.Ticket})
	if err != nil || answer.Ticket != 0 {
		return &api.AttachResponse{Ticket: answer.Ticket, Doing: answer.Why}, err
	}
	if answer.Why != "" && !answer.Refused {
		return &api.AttachResponse{Trouble: answer.Why}, nil
	}
	if answer.Refused {
		err = connect.NewError(connect.CodeFailedPrecondition, errors.New(answer.Why))
	} else {
		// The folder's files may be owed, as those of a Delta or Iceberg table are once a load has refused them.
		_ = s.Ledger.Log.Tidy(core.ApartFromCall(ctx), tabledb.TableID(req.Table), time.Time{}) // or else the lead does it within a minute
		awaitPublisher(ctx, s.Ledger, req.Table)
		answer.Notes = append(answer.Notes, dateNotes(ctx, s.Ledger, req.Table, s.site, nil)...)
	}
	auth.Audit(ctx, "attach a table", err, "table", req.Table, "location", location)
	return &api.AttachResponse{Location: location, Files: int64(answer.Files), Notes: answer.Notes}, err
}

// Detach takes a site's attached files out of a table. It works from any site,
// since the one that it names may be why jobs wait.
func (s *Service) Detach(ctx context.Context, req *api.DetachRequest) (_ *api.Done, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	defer func() { auth.Audit(ctx, "detach a table", err, "table", req.Table, "site", req.Site) }()
	table, err := s.Ledger.Table(ctx, req.Table)
	if err != nil && !errors.Is(err, core.ErrNotFound) {
		return nil, fmt.Errorf("detach: %w", err)
	}
	at, attached := table.Attachment(piece.Site(req.Site))
	if !attached || at.Since > req.Version {
		return new(api.Done), nil
	}
	if err := reserveForLoads(ctx, s.Ledger, req.Table); err != nil {
		return nil, err
	}
	return new(api.Done), s.Ledger.Detach(ctx, req.Table, at.Since)
}
