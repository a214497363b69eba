package ledger

// These names have moved. New code should use the packages that have them.

import (
	"context"
	"time"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/decide/await"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func Agree(table []piece.Column, load []piece.Column) ([]piece.Column, error) {
	return tabledb.Agree(table, load)
}

func AgreeByValues(table drift.Schema, load drift.Schema) (drift.Schema, error) {
	return tabledb.AgreeByValues(table, load)
}

type Attachment = tabledb.Attachment

type Balance = tabledb.Balance

func BeginMoves(ctx context.Context, l *Ledger, table string, heir piece.Node, count int) ([]piece.Owner, error) {
	return tabledb.BeginMoves(ctx, &l.TableDB, table, heir, count)
}

type Blob = core.Blob

type Calendar = tabledb.Calendar

type Call = core.Call

func CheckLoaderName(name string) error {
	return tabledb.CheckLoaderName(name)
}

func CheckSpelling(splits []piece.Column, table []piece.Column) error {
	return tabledb.CheckSpelling(splits, table)
}

func CheckWidening(before []piece.Column, after []piece.Column, stats []piece.Stats) error {
	return tabledb.CheckWidening(before, after, stats)
}

func CheckedTime(ctx context.Context, l *Ledger) (time.Time, bool) {
	return core.CheckedTime(ctx, &l.Core)
}

type Clock = core.Clock

type ClockComparison = core.ClockComparison

const ClockTolerance = core.ClockTolerance

type Collection[T any] = core.Collection[T]

func CommonFolder(folder string, file string) string {
	return tabledb.CommonFolder(folder, file)
}

type Declaration = tabledb.Declaration

func Drifted(own drift.Schema, others []piece.Column) []piece.Column {
	return tabledb.Drifted(own, others)
}

func DropCommand(table string, unit tabledb.LoadPartition) string {
	return tabledb.DropCommand(table, unit)
}

func EqualFiles(sources []tabledb.Source) (string, string) {
	return tabledb.EqualFiles(sources)
}

var ErrChanged = core.ErrChanged

var ErrFenced = core.ErrFenced

var ErrFinished = core.ErrFinished

var ErrForged = core.ErrForged

var ErrInvalid = core.ErrInvalid

var ErrLeaving = tabledb.ErrLeaving

var ErrListLost = tabledb.ErrListLost

var ErrLoading = core.ErrLoading

var ErrNotFound = core.ErrNotFound

var ErrTooLarge = core.ErrTooLarge

var ErrUnavailable = core.ErrUnavailable

var ErrUndecodable = core.ErrUndecodable

type FailedLoad = tabledb.FailedLoad

type Files = tabledb.Files

type Filter = tabledb.Filter

type Finding = tabledb.Finding

type Fingerprint = tabledb.Fingerprint

func FirstChoice(holders []piece.Site, avoid []piece.Site) piece.Site {
	return tabledb.FirstChoice(holders, avoid)
}

func ForgoCommand(table string, loader string, partitions ...string) string {
	return tabledb.ForgoCommand(table, loader, partitions...)
}

const Found = tabledb.Found

type FoundFile = tabledb.FoundFile

func FromFormat3(key []byte, value []byte) []byte {
	return core.FromFormat3(key, value)
}

const GaveUp = tabledb.GaveUp

func HistoriesOf(table tabledb.Table) []await.Site {
	return tabledb.HistoriesOf(table)
}

type Intent = tabledb.Intent

func IsBeforeFormat3(key []byte, value []byte) bool {
	return tabledb.IsBeforeFormat3(key, value)
}

func IsRunOf(id piece.Owner, table string) bool {
	return tabledb.IsRunOf(id, table)
}

type JobID = tabledb.JobID

func JobOf(attempt piece.Owner) (tabledb.JobID, bool) {
	return tabledb.JobOf(attempt)
}

type ListError = tabledb.ListError

type Listed = tabledb.Listed

type Listing = tabledb.Listing

type Lists = tabledb.Lists

type Load = tabledb.Load

type LoadPartition = tabledb.LoadPartition

const Loaded = tabledb.Loaded

type Loading = tabledb.Loading

const LongestPartition = tabledb.LongestPartition

type Lookalike = tabledb.Lookalike

type LostFiles = tabledb.LostFiles

type Membership = core.Membership

func MergeMembership(ctx context.Context, l *Ledger, known core.Membership) (core.Membership, error) {
	return tabledb.MergeMembership(ctx, &l.TableDB, known)
}

const MostWithin = tabledb.MostWithin

func NewCollection[T any](l *Ledger, kind string) core.Collection[T] {
	return core.NewCollection[T](&l.Core, kind)
}

type Notice = tabledb.Notice

func OfOneTable(a piece.Owner, b piece.Owner) bool {
	return tabledb.OfOneTable(a, b)
}

type Offer = tabledb.Offer

type Outline = tabledb.Outline

func OutlineOf(t tabledb.Table) *tabledb.Outline {
	return tabledb.OutlineOf(t)
}

func Overlap(a string, b string) bool {
	return tabledb.Overlap(a, b)
}

type OvertakenError = core.OvertakenError

type Owing = tabledb.Owing

type PartAt = tabledb.PartAt

type Partition = tabledb.Partition

func PartitionedBy(loads []tabledb.Load, others ...string) []string {
	return tabledb.PartitionedBy(loads, others...)
}

func PartlyBack(t tabledb.Table) map[piece.Site][]string {
	return tabledb.PartlyBack(t)
}

type Pin = tabledb.Pin

type Premise = core.Premise

type Reading = tabledb.Reading

type Retention = tabledb.Retention

const RevertFor = tabledb.RevertFor

type RevertOptions = tabledb.RevertOptions

func RevertWith(ctx context.Context, l *Ledger, table string, id piece.Owner, node piece.Node, may tabledb.RevertOptions) (tabledb.Partition, error) {
	return tabledb.RevertWith(ctx, &l.TableDB, table, id, node, may)
}

type Rule = tabledb.Rule

type Rules = tabledb.Rules

type Run = tabledb.Run

const SampleRows = tabledb.SampleRows

type Seal = tabledb.Seal

const Searching = tabledb.Searching

type Selection = tabledb.Selection

func Shelved[T any](kind string, stored []byte, value []byte) (string, T, bool) {
	return core.Shelved[T](kind, stored, value)
}

type Shortfall = tabledb.Shortfall

func Skip(ctx context.Context, loads []tabledb.Load, filter tabledb.Filter) ([]tabledb.Load, error) {
	return tabledb.Skip(ctx, loads, filter)
}

type Snapshot = tabledb.Snapshot

type Source = tabledb.Source

type SourceColumn = tabledb.SourceColumn

type SplitList = tabledb.SplitList

type Stage = tabledb.Stage

type StatusChange = core.StatusChange

const StatusChangeCollection = core.StatusChangeCollection

type StatusChanges = core.StatusChanges

type Table = tabledb.Table

func TableOfLoad(load piece.Owner) string {
	return tabledb.TableOfLoad(load)
}

type Unsearched = tabledb.Unsearched

type Voters = core.Voters

type Waits = tabledb.Waits

type Waiver = tabledb.Waiver
