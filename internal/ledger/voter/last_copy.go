package voter

// This file keeps the database of a node that gives up its seat, for `braid restore --own-copy`.
//
// The node cannot tell from the roster who else has a copy. Its seat may have gone because etcd cannot make a voter
// a learner, or to a restored ledger that will never serve. So it always keeps the database, until its own new member has
// caught up, or members at two sites have shown that they have every write.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"braid/internal/base/ctxtime"
	"braid/internal/base/look"
	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// These are on the names of files beside the ledger's folder.
const (
	lastCopySuffix   = ".last"
	lastDigestSuffix = ".last-digest"     // that of the copy's last scrub
	overruledSuffix  = ".before-restore-" // and the era of that restore
)

func databaseIn(dir string) string { return filepath.Join(dir, etcdDir, "member", "snap", "db") }

// giveUpSeat empties the ledger's folder.
func (v *Voter) giveUpSeat() error {
	memberList, _ := v.known()
	if err := v.keepOverruled(memberList.Era); err != nil {
		return err
	}
	if err := keepLastCopy(v.config.Dir); err != nil && !v.superseded() {
		return fmt.Errorf("set the ledger's database aside, which needs room in %s: %w", filepath.Dir(v.config.Dir), err)
	}
	v.spawn(v.expireLastCopy)
	return vacate(v.config.Dir)
}

// keepOverruled keeps the node's database for good, if it is from before the restore that began an era. That restore may have been
// made from an older copy, which nobody can tell at a stopped node, and then this one has acknowledged writes that no other has.
func (v *Voter) keepOverruled(era uint64) error {
	if v.config.group == siteGroup { // no operator has chosen the copy, or could go back to this one
		return nil
	}
	dir := v.config.Dir
	_, own, err := readSeat(dir, v.mesh.Self())
	if err != nil && !errors.Is(err, errSeatDamaged) {
		return err
	} else if len(own.Members) == 0 || own.Era >= era {
		return nil
	}
	database, _, err := ownCopy(dir)
	if err != nil {
		return unlessNoCopy(err)
	}
	kept := fmt.Sprint(dir, overruledSuffix, era)
	if found, err := look.Exists(kept); found || err != nil {
		return err
	}
	if err := look.UnlessAbsent(linkOrCopy(database, kept)); err != nil {
		return fmt.Errorf("keep the ledger's database from before the restore, which needs room in %s: %w", filepath.Dir(dir), err)
	}
	v.config.Log.Warn("ledger: a restore has replaced this node's copy, which may be newer; delete it once you know that nothing is missing (see docs/backup.md)", "copy", kept)
	return syncPath(filepath.Dir(dir))
}

// keepReplaced is keepOverruled for the node at which a restore is run. If that goes on from the last copy, it is the member's database that would be lost.
func keepReplaced(dir string, era uint64, fromOwn bool) error {
	database, _, err := ownCopy(dir)
	if err != nil {
		return unlessNoCopy(err)
	}
	if has, err := copiesIn(dir); err != nil {
		return err
	} else if fromOwn && has.database && !has.learning {
		database = databaseIn(dir)
	}
	if err := linkOrCopy(database, fmt.Sprint(dir, overruledSuffix, era)); err != nil {
		return err
	}
	return syncPath(filepath.Dir(dir))
}

func keepLastCopy(dir string) error {
	// If there is one already, the seat after it never served.
	if has, err := copiesIn(dir); err != nil || has.last || has.learning {
		return err
	}
	err := look.UnlessAbsent(os.Remove(dir + lastDigestSuffix))
	if err == nil {
		err = look.UnlessAbsent(linkOrCopy(filepath.Join(dir, digestFile), dir+lastDigestSuffix))
	}
	if err == nil {
		err = linkOrCopy(databaseIn(dir), dir+lastCopySuffix)
	}
	if err != nil {
		return look.UnlessAbsent(err)
	}
	return syncPath(filepath.Dir(dir))
}

// linkOrCopy copies where it cannot link: the file system may have no hard links, or the ledger's folder may be on another.
// The copy has its name only once it is whole and synced.
func linkOrCopy(from, to string) error {
	if os.Link(from, to) == nil {
		return nil
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	return replaceFrom(to, source)
}

// expireLastCopy deletes the old database once it is superseded. Writes are then confirmed without this node,
// which may never get a seat again, so a restore from that file would undo them and replace the newer copies.
func (v *Voter) expireLastCopy() {
	for path := v.config.Dir + lastCopySuffix; v.ctx.Err() == nil; ctxtime.Sleep(v.ctx, lookEvery) {
		before, err := os.Stat(path)
		if errors.Is(err, os.ErrNotExist) {
			return
		}
		if err != nil || !v.superseded() {
			continue
		}
		if now, err := os.Stat(path); err != nil {
			continue
		} else if !now.ModTime().Equal(before.ModTime()) {
			return // the proof is not for the copy of a later seat
		}
		if err := dropLastCopy(v.config.Dir); err != nil {
			v.config.Log.Warn("ledger: delete this node's old database by hand, and do not restore from it", "err", err)
		}
		return
	}
}

// superseded reports whether members at two sites, or at the only one, have on disk all that was written before the call.
// That a member serves does not show it: one that is cut off from the leader goes on serving. Those that are about to go do not count.
func (v *Voter) superseded() bool {
	ctx, cancel := context.WithTimeout(v.ctx, changeTimeout)
	defer cancel()
	client, err := v.finder.Pick(ctx)
	if err != nil {
		return false
	}
	latest, err := client.Get(ctx, "any key") // it goes by the leader
	if err != nil {
		return false
	}
	memberList, _ := v.known()
	answers := make(chan piece.Site, len(memberList.Members)) // "" for a member that does not count
	for _, m := range memberList.Members {
		go func() {
			var site piece.Site
			stays := v.mesh.Standing(m.Node) == mesh.Serving || m.Learner && v.mayWitness(m.Node)
			if stays && v.hasReached(ctx, m.Node, milestone{memberList.Era, latest.Header.Revision}) {
				site = m.Node.Site()
			}
			answers <- site
		}()
	}
	wanted := min(2, len(v.sitesThatAre(mesh.Serving))+len(v.sitesThatAre(mesh.Draining)))
	if v.config.group == siteGroup {
		wanted = 1
	}
	sites := map[piece.Site]bool{}
	for range memberList.Members {
		if site := <-answers; site != "" {
			if sites[site] = true; len(sites) >= wanted {
				return true
			}
		}
	}
	return false
}

// caughtUp makes the member's database the node's copy.
func (t *tenure) caughtUp(ctx context.Context, child *process) error {
	if _, err := child.call(ctx, "Reach", int64(0)); err != nil { // which brings the file up to date with the log
		return err
	}
	return errors.Join(removeForGood(filepath.Join(t.config.Dir, learningFile)), dropLastCopy(t.config.Dir))
}

func dropLastCopy(dir string) error {
	return errors.Join(removeForGood(dir+lastCopySuffix), removeForGood(dir+lastDigestSuffix))
}

// copies says which of the files exist that decide what a node's own copy is.
type copies struct{ last, learning, database bool }

func copiesIn(dir string) (copies, error) {
	last, errLast := look.Exists(dir + lastCopySuffix)
	learning, errLearning := look.Exists(filepath.Join(dir, learningFile))
	database, errDatabase := look.Exists(databaseIn(dir))
	return copies{last, learning, database}, errors.Join(errLast, errLearning, errDatabase)
}

// errNoCopy is the remedy for a node that is known to have no copy of the ledger.
var errNoCopy = errors.New("restore at a node that was a member and still has its disk, or from a backup")

func unlessNoCopy(err error) error {
	if errors.Is(err, errNoCopy) {
		return nil
	}
	return err
}

// ownCopy names the most complete database that a stopped node has, and its digest.
func ownCopy(dir string) (database, digest string, err error) {
	switch has, err := copiesIn(dir); {
	case err != nil:
		return "", "", err
	case has.last:
		return dir + lastCopySuffix, dir + lastDigestSuffix, nil
	case has.learning:
		return "", "", fmt.Errorf("this node's member of the ledger was new, and had not caught up: %w", errNoCopy)
	case !has.database:
		return "", "", fmt.Errorf("this node has no copy of the ledger: %w", errNoCopy)
	}
	return databaseIn(dir), filepath.Join(dir, digestFile), nil
}
