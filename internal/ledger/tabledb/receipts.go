package tabledb

// This file keeps a receipt of each load that a site has confirmed. A load leaves the site's log a minute after it is
// published, but a restore may take the ledger back by days. The receipts then say which files the table lacks.
//
// The newest receipts name their files, so loading those again pays the debt. Older ones are summed up by partition.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

const (
	// receiptsKept of a table take about a megabyte if each is of one file.
	receiptsKept = 4096
	// receiptsKeptFor is twice the time for which a backup keeps its files by default.
	receiptsKeptFor = 16 * 24 * time.Hour
	// mostReceiptFiles keeps a receipt to 3 KB. A larger load's has a digest, which a command pays that finds the same files.
	mostReceiptFiles = 128
	// receiptsAtOnce are read in one request.
	receiptsAtOnce = 256
	// mostSummedPartitions is eight months of dates. The oldest beyond it count as all partitions.
	mostSummedPartitions = 256
	// inventoryWithin bounds the wait for lists of files. One that cannot be read pays nothing.
	inventoryWithin = 2 * time.Second
)

func receiptsPrefix(table string) string { return "receipt/" + table + "/" }

func receiptSumKey(table string) string { return "receipts/" + table }

// A confirmation says where in the log some loads were last confirmed.
type confirmation struct {
	// Plain is the position of a load that the log confirmed by itself, and Claim that of one that it wrote to the ledger.
	Plain piece.Position `cbor:"1,keyasint,omitempty"`
	Claim piece.Position `cbor:"2,keyasint,omitempty"`
}

func (c confirmation) latest(other confirmation) confirmation {
	return confirmation{max(c.Plain, other.Plain), max(c.Claim, other.Claim)}
}

func (c confirmation) isWithin(had confirmation) bool { return c.latest(had) == had }

// A receipt is written with its load's commit.
type receipt struct {
	// Files are as the site would owe them.
	Files Debt `cbor:"1,keyasint"`
	// Claim is as in a confirmation. Without it, the record's revision is the load's position.
	Claim piece.Position `cbor:"2,keyasint,omitempty"`
	// Head is the revision of the table's head that a plain load was judged against.
	Head int64     `cbor:"3,keyasint,omitempty"`
	At   time.Time `cbor:"4,keyasint,omitzero"`

	confirmation confirmation
	key          string
}

// A receiptSum stands for the receipts that have been deleted, by partition.
type receiptSum map[string]confirmation

func (t *LogTxn) putReceipt(open Load, sources []Source) {
	r := receipt{At: t.errand.Ledger.Latest(), Files: owedIfForgotten(open, sources)}
	if gate := t.log.Log.Gate; gate.Load == open.ID {
		r.Claim = gate.Claim
	} else {
		r.Head = t.errand.published.headRevision
	}
	t.Put(fmt.Sprintf("%s%016x/%s", receiptsPrefix(t.log.Id), t.Revision, open.ID), r)
}

// owedIfForgotten has only digests for a large load, and for a replacement, whose files the table may have with other rows.
func owedIfForgotten(open Load, sources []Source) Debt {
	intent, d := cmp.Or(open.Pending, new(Pending)).Intent, filesAsDebt(open.LoaderName, sources)
	if len(sources) == 0 { // their list could not be read
		d.Parts = unknownIn(slices.Concat(PartitionNames(open.Partitions), intent.Replace)).Parts
		return d
	}
	var all OwedPart
	for _, part := range d.Parts {
		all.Unlisted, all.Paths, all.Versions = all.Unlisted+part.size(), all.Paths+part.Paths, all.Versions+part.Versions
	}
	for _, all.Partition = range Brief(intent.Replace) { // it may have emptied partitions below those
		if !slices.Contains(d.partitions(), all.Partition) {
			d.Parts = append(d.Parts, all)
		}
	}
	return d.each(func(part OwedPart) OwedPart {
		if part.Appends, part.Replaces = intent.Append, len(intent.Replace) > 0; part.Replaces || all.Unlisted > mostReceiptFiles {
			part.Files, part.Unlisted = nil, part.Unlisted+len(part.Files)
		}
		return part
	})
}

// filesAsDebt names only the first file of each partition, since that is all that a message shows.
func filesAsDebt(loader string, sources []Source) Debt {
	found := findingsOf(Except(sources, func(s Source) bool { return s.Fingerprint.Tombstone }))
	for _, f := range found {
		for i := range f.Listed[1:] {
			f.Listed[i+1].Name = ""
		}
	}
	return debtOf(Run{LoaderName: loader}, 0, found, 0, func(string, FoundFile) bool { return true })
}

func decodeReceipt(stored *mvccpb.KeyValue) (r receipt, _ error) {
	err := kv.Decode(stored.Value, &r)
	if r.key, r.confirmation.Claim = string(stored.Key), r.Claim; r.Claim == 0 {
		r.confirmation.Plain = piece.Position(stored.ModRevision)
	}
	return r, err
}

// eachReceipt shows the table's receipts, about the oldest first, for as long as the callback wants more.
func (t *LogTxn) eachReceipt(each func(receipt) (more bool)) error {
	from := receiptsPrefix(t.log.Id)
	end := clientv3.WithRange(clientv3.GetPrefixRangeEnd(from))
	for limit := int64(1); ; limit = receiptsAtOnce { // most callers stop at the first
		found, err := t.Fetch(t.Reading(from, end, clientv3.WithLimit(limit)))
		if err != nil {
			return err
		}
		for _, stored := range found[0].Kvs {
			r, err := decodeReceipt(stored)
			if from = r.key + "\x00"; err != nil || !each(r) {
				return err
			}
		}
		if !found[0].More {
			return nil
		}
	}
}

func (t *LogTxn) readReceiptSum() (receiptSum, error) {
	sum := receiptSum{}
	_, err := t.Get(receiptSumKey(t.log.Id), &sum)
	return sum, err
}

// sumUpOldReceipts deletes those that are too old or too many, or whose rows have expired.
func (t *LogTxn) sumUpOldReceipts() error {
	prefix := receiptsPrefix(t.log.Id)
	all, err := t.Keys(prefix, clientv3.WithCountOnly())
	if err != nil || all.Count == 0 {
		return err
	}
	published, err := t.publication()
	if err != nil {
		return err
	}
	hasExpired := published.Latest().OwedInVain()
	sum, left, end := receiptSum{}, all.Count, ""
	oldest := t.errand.Ledger.Latest().Add(-receiptsKeptFor)
	if err := t.eachReceipt(func(r receipt) bool {
		isRecent := left <= receiptsKept && r.At.After(oldest)
		if isRecent && len(Except(r.Files.partitions(), hasExpired)) > 0 || all.Count-left >= endedKept {
			return false
		}
		for _, name := range Brief(r.Files.partitions()) {
			sum[name] = sum[name].latest(r.confirmation)
		}
		left, end = left-1, r.key+"\x00"
		return true
	}); err != nil || end == "" {
		return err
	}
	t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(prefix), "<", t.Revision+1).WithRange(end))
	t.Delete(prefix, clientv3.WithRange(end))
	return t.addToReceiptSum(sum)
}

// NoteMissingReceipts says that loads may have been confirmed without a receipt, up to a position and a claim.
func (t *LogTxn) NoteMissingReceipts(plain, claim piece.Position) error {
	return t.addToReceiptSum(receiptSum{"": {plain, claim}})
}

func (t *LogTxn) addToReceiptSum(more receiptSum) error {
	sum, err := t.readReceiptSum()
	for name, c := range more {
		sum[name] = sum[name].latest(c)
	}
	t.Put(receiptSumKey(t.log.Id), sum.bounded())
	return err
}

// bounded gives up detail. It forgets no partition, and lowers no position.
func (sum receiptSum) bounded() receiptSum {
	if len(sum) <= mostSummedPartitions {
		return sum
	}
	byDate := receiptSum{}
	for name, c := range sum {
		byDate[dateOf(name)] = byDate[dateOf(name)].latest(c)
	}
	oldestFirst := slices.SortedFunc(maps.Keys(byDate), func(a, b string) int {
		return cmp.Compare(max(byDate[a].Plain, byDate[a].Claim), max(byDate[b].Plain, byDate[b].Claim))
	})
	for _, name := range oldestFirst[:max(0, len(oldestFirst)+1-mostSummedPartitions)] {
		c := byDate[name].latest(byDate[""])
		delete(byDate, name)
		byDate[""] = c
	}
	return byDate
}

// inventoryIn gives the files that the site has in the partitions of some debts.
func (a *account) inventoryIn(debts []Debt) inventory {
	var all Debt
	for _, d := range debts {
		all.Parts = append(all.Parts, d.Parts...)
	}
	ctx, cancel := context.WithTimeout(a.t.Ctx, inventoryWithin)
	defer cancel()
	loads := all.mayBePaidBy(a.h.Latest().Loads, 0)
	had, _ := InventoryOf(ctx, a.t.errand.Ledger, loads, a.site, overlapsAny(Brief(all.partitions())))
	return had
}
