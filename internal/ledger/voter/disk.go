package voter

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"braid/internal/base/durable"
	"braid/internal/base/look"
	"braid/internal/base/piece"
)

// In the ledger's folder:
const (
	seatFile     = "seat.json" // without it the node holds no seat
	digestFile   = "digest"    // see scrub
	appliedFile  = "applied"   // see applied.go
	learningFile = "learning"  // there until a new member has caught up, since its database may lack any number of writes
	earlierFile  = "earlier"   // see memo.go
	marksFile    = "marks"
	etcdDir      = "etcd"
	socketDir    = "run"
)

// diskVersion is that of a member's whole folder, with its marks and digests.
const diskVersion = 1

// logSegmentBytes is the size of each file of etcd's log. Etcd would set aside twice 64 MB.
const logSegmentBytes = 8 << 20

// A site's log has smaller files, since a node that goes on alone writes two more copies, perhaps on a disk that has only its reserve left.
func init() { wal.SegmentSizeBytes = 1 << 20 }

// unreadRemedy is for a small file that cannot be read, and that a node can do without.
const unreadRemedy = "try again or, if that file is lost for good, delete it"

var errVersion = errors.New("was written by another release of braid: run that release, or empty the folder if other voters are up")

var errSeatDamaged = errors.New("it is damaged")

// seated is the content of the seat file.
type seated struct {
	Version int `json:"Version"`
	// Seat is 0 in a founder's file until its first start.
	Seat       MemberID   `json:"Seat"`
	MemberList MemberList `json:"Roll"`
}

// Found lets the node that owns the folder start a new ledger with the other
// founders. Nothing else does, so a voter with a wiped disk never starts one.
func Found(dir string, founders []piece.Node) error {
	if found, err := look.Exists(filepath.Join(dir, seatFile)); err != nil {
		return fmt.Errorf("found a ledger: %w", err)
	} else if found {
		return fmt.Errorf("found a ledger in %s: there is one already", dir)
	}
	return writeSeat(dir, 0, foundingMemberList(founders))
}

// readSeat gives no seat and no members for a folder without the file.
func readSeat(dir string, self piece.Node) (MemberID, MemberList, error) {
	path := filepath.Join(dir, seatFile)
	var s seated
	text, err := os.ReadFile(path)
	if err != nil {
		if err = look.UnlessAbsent(err); err != nil {
			err = fmt.Errorf("%w; %s", err, unreadRemedy)
		}
		return 0, MemberList{}, err
	}
	if err = json.Unmarshal(text, &s); err != nil {
		err = fmt.Errorf("%w: %w", errSeatDamaged, err)
	} else if s.Version != diskVersion {
		err = fmt.Errorf("it is in format %d, and %w", s.Version, errVersion)
	}
	if err != nil {
		return 0, MemberList{}, fmt.Errorf("%s: %w", path, err)
	}
	for _, m := range s.MemberList.Members {
		if m.Node == self && (s.Seat == 0 || s.Seat == m.Seat) {
			return m.Seat, s.MemberList, nil
		}
	}
	return 0, s.MemberList, nil
}

func writeSeat(dir string, seat MemberID, memberList MemberList) error {
	text, err := json.Marshal(seated{diskVersion, seat, memberList})
	if err == nil {
		err = durable.MakeFolder(dir, 0o700)
	}
	if err == nil {
		err = replace(filepath.Join(dir, seatFile), text)
	}
	if err == nil {
		err = syncPath(filepath.Dir(dir))
	}
	if err != nil {
		return fmt.Errorf("record the ledger's voters: %w", err)
	}
	return nil
}

func replace(path string, content []byte) error { return replaceFrom(path, bytes.NewReader(content)) }

func replaceFrom(path string, content io.Reader) error {
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, content)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		_ = os.Remove(f.Name()) // it may have filled the disk
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

func syncPath(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// vacate forgets the seat first, so that a crash leaves no seat with half a log.
func vacate(dir string) error {
	if err := removeForGood(filepath.Join(dir, seatFile)); err != nil {
		return err
	}
	if err := removeForGood(databaseIn(dir)); err != nil { // before the files that say how far it can be trusted
		return err
	}
	return os.RemoveAll(dir)
}

// writeNewSeat records a seat whose member begins from nothing.
func writeNewSeat(dir string, seat MemberID, memberList MemberList, earlier memo) error {
	if err := durable.MakeFolder(dir, 0o700); err != nil {
		return err
	}
	if err := errors.Join(replace(filepath.Join(dir, learningFile), nil), writeEarlier(dir, earlier)); err != nil {
		return err
	}
	return writeSeat(dir, seat, memberList)
}

func removeForGood(path string) error {
	if err := os.Remove(path); err != nil {
		return look.UnlessAbsent(err)
	}
	return syncPath(filepath.Dir(path))
}

// marks hold the highest count known of each seat. A running member raises its
// own on its disk first, and only then tells others. So a disk with a lower
// count than anyone remembers is an old copy.
type marks map[MemberID]uint64

const (
	// A file of marks or of a position is one sector, which a disk writes whole or not at all. It begins with a checksum.
	sectorSize    = 512
	sectorContent = sectorSize - crc32.Size
	markSize      = 16
)

// sectorWith pads the content with zeros.
func sectorWith(content []byte) []byte {
	b := make([]byte, sectorSize)
	copy(b[crc32.Size:], content)
	binary.BigEndian.PutUint32(b, crc32.ChecksumIEEE(b[crc32.Size:]))
	return b
}

// contentOfSector gives nothing for one that is damaged.
func contentOfSector(b []byte) []byte {
	if len(b) != sectorSize || binary.BigEndian.Uint32(b) != crc32.ChecksumIEEE(b[crc32.Size:]) {
		return nil
	}
	return b[crc32.Size:]
}

func (m marks) encode() []byte {
	var b []byte
	for _, seat := range slices.Sorted(maps.Keys(m)) {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(seat)), m[seat])
	}
	return sectorWith(b)
}

// decodeMarks gives none for a damaged file, which can only make a disk seem older.
func decodeMarks(b []byte) marks {
	m := marks{}
	for b = contentOfSector(b); len(b) >= markSize && binary.BigEndian.Uint64(b) != 0; b = b[markSize:] {
		m[MemberID(binary.BigEndian.Uint64(b))] = binary.BigEndian.Uint64(b[8:])
	}
	return m
}

// readMarks gives none for a file that is absent.
func readMarks(path string) (marks, error) {
	b, err := look.Read(path)
	return decodeMarks(b), err
}

func writeMarks(path string, m marks) error { return writeSector(path, m.encode()) }

// writeSector overwrites in place, which costs a slow disk one write.
func writeSector(path string, sector []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, os.ErrNotExist) {
		return replace(path, sector)
	} else if err != nil {
		return err
	}
	if _, err = f.Write(sector); err == nil {
		err = fileutil.Fdatasync(f)
	}
	return errors.Join(err, f.Close())
}

func logIn(dir string) string { return filepath.Join(dir, etcdDir, "member", "wal") }

// hasLog is etcd's wal.Exist, which takes a folder that it cannot list for an empty one.
func hasLog(logDir string) (bool, error) {
	files, err := look.List(logDir, "*.wal")
	return len(files) > 0, err
}
