package voter

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/protobuf/proto"

	"braid/internal/base/codec"
	"braid/internal/base/crash"
	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// A backup is a line with its disk format, then etcd's snapshot, compressed. That ends in its SHA-256.
const backupTitle = "braid ledger backup %d\n"

var backupHeader = fmt.Sprintf(backupTitle, codec.DiskFormat)

// unversioned is what the line says in a backup of any disk format up to 4.
const unversioned = 1

// Backup writes a copy of the ledger that has every write that ended before the call. The member that it comes from checks
// every record, and ends if one is corrupt. The error is then ErrUnavailable, and another try will be at another member.
func (v *Voter) Backup(ctx context.Context, to io.Writer) error {
	client, err := v.current(ctx)
	if err != nil {
		return fmt.Errorf("back up the ledger: %w", err)
	}
	defer client.Close()
	database, err := client.SnapshotWithVersion(ctx)
	if err != nil {
		return fmt.Errorf("back up the ledger: %w: %w", core.ErrUnavailable, err)
	}
	defer database.Snapshot.Close()
	if _, err := io.WriteString(to, backupHeader); err != nil {
		return err
	}
	packer, err := zstd.NewWriter(to, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	if _, err := io.Copy(packer, database.Snapshot); err != nil {
		return fmt.Errorf("back up the ledger: %w: %w", core.ErrUnavailable, err)
	}
	return packer.Close()
}

// current connects to a member that has caught up with the leader. The connection
// is the caller's own, so that the finder's changes of mind do not break it.
func (v *Voter) current(ctx context.Context) (*clientv3.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, hurry) {
		v.finder.Urge()
		node := v.finder.using()
		if node == "" {
			continue
		}
		client, err := v.finder.newClient(node, 0)
		if err != nil {
			return nil, err
		}
		once, cancel := context.WithTimeout(ctx, changeTimeout)
		_, err = client.Get(once, "any key") // it goes by the leader
		if cancel(); err == nil {
			return client, nil
		}
		_ = client.Close() // it reports only its own cancellation
	}
	return nil, core.ErrUnavailable
}

// Restore makes a stopped node the one voter of a ledger with a backup's records,
// or, if that is nil, with those of its own copy. Other nodes give up their seats
// when they hear of it, and are given new ones. A copy that is not whole, or has a corrupt record,
// changes nothing, and nor does one that fails a check. The folders are those of its Config.
func Restore(dir, memoDir string, self piece.Node, backup io.Reader, checks ...func(Records) error) error {
	_ = os.Rename(dir+replacedSuffix, dir)                // it is there if an earlier try was cut short; this never takes the place of a folder
	work := filepath.Join(filepath.Dir(dir), "restoring") // a fixed name, so that what an earlier try has left is cleared away
	if err := errors.Join(os.RemoveAll(work), os.Mkdir(work, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(work)
	database, err := soundCopy(dir, backup, work)
	if err != nil {
		return err
	}
	for _, check := range checks {
		if err := check(recordsIn(database)); err != nil {
			return err
		}
	}
	member, restored := Member{Seat: newSeat(), Node: self}, filepath.Join(work, "ledger")
	if err := restoreAs(member, database, restored, ledger.RevisionJump); err != nil {
		return fmt.Errorf("restore the ledger: %w", err)
	}
	former, err := membersIn(database)
	if err != nil {
		return fmt.Errorf("read the ledger's former members: %w", err)
	}
	earlier, known, err := lastKnown(dir, memoDir, self)
	if err != nil {
		return fmt.Errorf("nothing was changed, since the node's earlier restores are unknown: %w", err)
	}
	memberList := MemberList{Members: []Member{member}, Origin: Origin{
		Era: max(uint64(time.Now().Unix()/60), known.highestEra()+1), RestoredAt: self, Former: former,
		After: known.upTo, Knew: strings.Join(known.names, " "), OwnCopy: backup == nil,
	}}
	if err := errors.Join(syncTree(restored), writeEarlier(restored, earlier), writeSeat(restored, member.Seat, memberList)); err != nil {
		return err
	}
	if err := keepReplaced(dir, memberList.Era, backup == nil); err != nil {
		return fmt.Errorf("keep this node's copy of the ledger, which needs room in %s: %w; nothing was changed", filepath.Dir(dir), err)
	}
	return takePlace(restored, dir)
}

// restoreAs makes a new folder for the one voter of a database's records. It adds bump to the revision, and then forgets all earlier ones.
func restoreAs(member Member, database, dir string, bump uint64) error {
	log := zap.NewNop().WithOptions(zap.WithFatalHook(zapcore.WriteThenPanic)) // or etcd would end the process without a word
	return catchPanic(func() error {
		return snapshot.NewV3(log).Restore(snapshot.RestoreConfig{
			SnapshotPath: database, OutputDataDir: filepath.Join(dir, etcdDir),
			Name: member.name(), PeerURLs: []string{member.Seat.url()}, InitialCluster: member.name() + "=" + member.Seat.url(),
			RevisionBump: bump, MarkCompacted: bump > 0, SkipHashCheck: true, // the caller has checked every record
		})
	})
}

// lastKnown gives a stopped node's memo, and the restores that its disks tell of.
func lastKnown(dir, memoDir string, self piece.Node) (memo, knownRestores, error) {
	_, last, err := readSeat(dir, self)
	if errors.Is(err, errSeatDamaged) || errors.Is(err, errVersion) { // a restore is the remedy for those
		err = nil
	}
	m, errMemo := readMemo(memoDir)
	known, errKnown := readRestores(memoDir)
	return m, known.with(last.Origin), cmp.Or(err, errMemo, errKnown)
}

// soundCopy makes the database that a restore takes, in the folder work, and checks all its records.
func soundCopy(dir string, backup io.Reader, work string) (database string, err error) {
	database = filepath.Join(work, "database")
	if backup != nil {
		unpacked := filepath.Join(work, "backup")
		defer os.Remove(unpacked)
		format, err := unpack(backup, unpacked)
		if err != nil {
			return "", fmt.Errorf("read the backup: %w", err)
		}
		if format == unversioned {
			err = upgradeBackup(unpacked)
		}
		if err == nil {
			err = rebuild(unpacked, database, digest{})
		}
		if err != nil {
			return "", fmt.Errorf("the backup is corrupt or of another release, or the disk has no room for it (%w), and nothing was changed: use another, or --own-copy at a node that was a member", err)
		}
		return database, nil
	}
	own, digestPath, err := ownCopy(dir)
	if err != nil {
		return "", err
	}
	earlier, err := readDigest(digestPath)
	if err != nil {
		return "", fmt.Errorf("nothing was changed, since this node's copy cannot be checked: %w; %s", err, unreadRemedy)
	}
	if err := rebuild(own, database, earlier); err != nil {
		return "", fmt.Errorf("this node's copy of the ledger cannot be used (%w), and nothing was changed: restore at another node that was a member, or from a backup", err)
	}
	return database, nil
}

// rebuild writes the contents of a database to a new one, so that etcd never opens a damaged file. When bbolt opens one
// for writing, it walks the pages on a goroutine of its own, where no panic can be caught.
func rebuild(from, to string, earlier digest) error {
	if err := scrubFile(from, earlier); err != nil {
		return err
	}
	return copyDatabase(from, to)
}

// copyDatabase does not sync the copy.
func copyDatabase(from, to string) error {
	return viewDatabase(from, func(tx *bbolt.Tx) error {
		rebuilt, err := bbolt.Open(to, 0o600, &bbolt.Options{NoSync: true})
		if err != nil {
			return err
		}
		defer rebuilt.Close()
		const bytesInMemory = 64 << 20
		return bbolt.Compact(rebuilt, tx.DB(), bytesInMemory)
	})
}

// catchPanic makes an error of what etcd and bbolt do when they meet a damaged file.
func catchPanic(call func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped, and a page may point beyond it
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the database is damaged: %v", cause)
		}
	}()
	return call()
}

func viewDatabase(path string, read func(*bbolt.Tx) error) error {
	return catchPanic(func() error {
		database, err := bbolt.Open(path, 0o400, &bbolt.Options{ReadOnly: true, Timeout: changeTimeout})
		if err != nil {
			return err
		}
		defer database.Close()
		return database.View(read)
	})
}

// Records shows each record that a copy of the ledger has, with those of its earlier values that it still holds.
type Records func(each func(key, value []byte)) error

func recordsIn(path string) Records {
	return func(each func(key, value []byte)) error {
		return viewDatabase(path, func(tx *bbolt.Tx) error {
			return tx.Bucket(schema.Key.Name()).ForEach(func(_, entry []byte) error {
				var pair mvccpb.KeyValue
				if proto.Unmarshal(entry, &pair) == nil && kv.Intact(pair.Key, pair.Value) {
					each(pair.Key, pair.Value)
				}
				return nil
			})
		})
	}
}

// membersIn names the nodes that were members by a database's account, as Origin.Former does.
func membersIn(path string) (string, error) {
	var nodes []string
	err := viewDatabase(path, func(tx *bbolt.Tx) error {
		members := tx.Bucket(schema.Members.Name())
		if members == nil {
			return nil
		}
		return members.ForEach(func(_, record []byte) error {
			var m membership.Member
			if json.Unmarshal(record, &m) == nil { // one that has rotted must not stop a restore
				if member, err := parseName(m.Name); err == nil {
					nodes = append(nodes, string(member.Node))
				}
			}
			return nil
		})
	})
	return strings.Join(nodes, " "), err
}

const replacedSuffix = ".replaced"

// takePlace deletes a member's folder, which may be the ledger's last copy, only once another has its name.
func takePlace(restored, dir string) error {
	old := dir + replacedSuffix
	if err := os.RemoveAll(old); err != nil {
		return err
	}
	if err := os.Rename(dir, old); err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("set the ledger's folder aside, which cannot be done if it is a mount point: %w", err)
	}
	crash.SetAside.Reach()
	if err := os.Rename(restored, dir); err != nil {
		return errors.Join(err, os.Rename(old, dir))
	}
	if err := syncPath(filepath.Dir(dir)); err != nil {
		return err
	}
	return os.RemoveAll(old)
}

func newSeat() MemberID { return MemberID(rand.Uint64() | 1) }

func syncTree(root string) error {
	return filepath.WalkDir(root, func(path string, _ os.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return syncPath(path)
	})
}

func unpack(backup io.Reader, path string) (format int, err error) {
	packed := bufio.NewReader(backup)
	line, _ := packed.ReadSlice('\n')
	if _, err := fmt.Sscanf(string(line), backupTitle, &format); err != nil || format < unversioned {
		return 0, fmt.Errorf("it does not begin as %q does: name a file that `braid backup` wrote", backupHeader)
	}
	if err := codec.CheckVersion("it", format, codec.DiskFormat); err != nil {
		return 0, err
	}
	unpacker, err := zstd.NewReader(packed)
	if err != nil {
		return 0, err
	}
	defer unpacker.Close()
	file, err := os.Create(path)
	if err != nil {
		return 0, err
	}
	size, err := io.Copy(file, unpacker)
	if err == nil {
		err = checkHash(file, size)
	}
	return format, errors.Join(err, file.Close())
}

// checkHash checks that a snapshot ends in the SHA-256 of the rest.
func checkHash(snapshot io.ReaderAt, size int64) error {
	sum, stated, body := sha256.New(), make([]byte, sha256.Size), max(0, size-sha256.Size)
	if _, err := io.Copy(sum, io.NewSectionReader(snapshot, 0, body)); err != nil {
		return err
	}
	if _, err := snapshot.ReadAt(stated, body); err != nil && err != io.EOF {
		return err
	}
	if !bytes.Equal(sum.Sum(nil), stated) {
		return errors.New("it fails its hash, and nothing was changed: use another, or --own-copy at a node that was a member")
	}
	return nil
}
