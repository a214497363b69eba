package voter

// This file tells an old copy of a member's folder by the node's memo: files in a folder that is not restored with the data.
//
// The memo has the last seat that the node ran, that seat's mark, and the highest era that the node has met. A folder is
// current only if it accounts for all of that. Seats have no order, so a new seat's folder records what the memo said when the
// seat was taken. Any other seat or higher era in the memo came later, and proves the folder old.

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"braid/internal/base/look"
)

// MemoFile, in the folder that outlives the data, repeats the node's own seat and mark.
const MemoFile = "ledger-mark"

type memo struct {
	Marks marks  `json:"marks"`
	Era   uint64 `json:"era"`
}

// readMemo gives an empty memo if there is no folder for one.
func readMemo(memoDir string) (memo, error) {
	if memoDir == "" {
		return memo{}, nil
	}
	last, errMarks := readMarks(filepath.Join(memoDir, MemoFile))
	restores, errEra := readRestores(memoDir)
	era := restores.highestEra()
	if err := errors.Join(errMarks, errEra); err != nil {
		return memo{last, era}, fmt.Errorf("%w; %s", err, unreadRemedy)
	}
	return memo{last, era}, nil
}

// ForgetMemo deletes what a node of another cluster may have left in the folder of a new cluster's founder.
func ForgetMemo(memoDir string) error {
	return errors.Join(removeForGood(filepath.Join(memoDir, MemoFile)), removeForGood(filepath.Join(memoDir, eraFile)), removeForGood(filepath.Join(memoDir, positionFile)))
}

// writeEarlier records in a new seat's folder that the seat comes after all that a memo has.
func writeEarlier(dir string, m memo) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return replace(filepath.Join(dir, earlierFile), text)
}

// readEarlier gives an empty memo for a file that is absent or damaged, which can only make a disk seem older.
func readEarlier(dir string) (m memo, err error) {
	text, err := look.Read(filepath.Join(dir, earlierFile))
	if json.Unmarshal(text, &m) != nil {
		m = memo{}
	}
	return m, err
}

// adoptRestore gives a restored folder its record of the memo, if the release that restored it wrote none.
// An era above the memo's shows that the node has not started since that restore.
func adoptRestore(config Config, restored Origin) error {
	if look.MayExist(filepath.Join(config.Dir, marksFile)) { // its member has run
		return nil
	}
	if earlier, err := readEarlier(config.Dir); err != nil || len(earlier.Marks) > 0 {
		return err
	}
	m, err := readMemo(config.MemoDir)
	if err != nil || restored.Era <= m.Era {
		return err
	}
	return writeEarlier(config.Dir, m)
}

// checkMemo gives errOld unless the folder of a seat, with its mark and era, accounts for the node's memo.
func checkMemo(config Config, seat MemberID, mark, era uint64) error {
	now, errNow := readMemo(config.MemoDir)
	earlier, errEarlier := readEarlier(config.Dir)
	if err := errors.Join(errNow, errEarlier); err != nil {
		return err
	}
	path := filepath.Join(config.MemoDir, MemoFile)
	for lastSeat, last := range now.Marks {
		if lastSeat == seat && last > mark {
			return fmt.Errorf("%w: it has mark %d, and %s has %d", errOld, mark, path, last)
		}
		if then, known := earlier.Marks[lastSeat]; lastSeat != seat && (!known || last > then) {
			return fmt.Errorf("%w: %s shows that the node has held seat %v since", errOld, path, lastSeat)
		}
	}
	if now.Era > max(era, earlier.Era) {
		return fmt.Errorf("%w: %s shows that the ledger has been restored since", errOld, filepath.Join(config.MemoDir, eraFile))
	}
	return nil
}

// keepMemo syncs a mark to the memo.
func (t *tenure) keepMemo(mark uint64) error {
	if t.config.MemoDir == "" {
		return nil
	}
	return memoError(writeMarks(filepath.Join(t.config.MemoDir, MemoFile), marks{t.seat: mark}))
}

// memoError explains a write to the memo's folder that has failed. A member that went on without it could later pass for current on an old disk.
func memoError(err error) error {
	if err != nil {
		return fmt.Errorf("a member runs only while it can write beside the node's certificates, which is how an old disk is told: %w", err)
	}
	return nil
}
