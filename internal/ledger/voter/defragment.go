package voter

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
)

const (
	maintainEvery = 2 * time.Second
	// leastWaste, in bytes, keeps a small database from being rewritten for nothing.
	leastWaste = 8 << 20
	// defragmentRate is in bytes a second, and is meant to be low even for a busy disk.
	defragmentRate = 20 << 20
)

// keepMaintaining does for this member what etcd leaves to an operator. A failure here
// harms no record, so it is logged and tried again.
func keepMaintaining(s *etcdserver.EtcdServer) {
	<-s.ReadyNotify()
	for ; ; time.Sleep(maintainEvery) {
		if err := disarm(s); err != nil {
			fmt.Fprintln(os.Stderr, "clear the alarm of a full database:", err)
		}
		if err := defragment(s); err != nil {
			fmt.Fprintln(os.Stderr, "defragment the database:", err)
			time.Sleep(time.Hour) // its disk is probably full, and each try stalls the member
		}
	}
}

// disarm clears etcd's alarm for a full database. Braid turns that quota off, but the
// alarm is stored with the records, and so comes back with the disks or the backup of a
// release that had it.
func disarm(s *etcdserver.EtcdServer) error {
	for _, alarm := range s.Alarms() {
		if alarm.Alarm != pb.AlarmType_NOSPACE {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), changeTimeout)
		_, err := s.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

// defragment rewrites the database once most of it is free pages, which would otherwise
// stay on the disk and be copied into each backup and to each new member.
//
// A member applies no write while it does this. All members come to the same point at
// the same moment, so each first leaves enough time for those before it in the list.
// Should two overlap all the same, writes are delayed and nothing more.
func defragment(s *etcdserver.EtcdServer) error {
	file, inUse := s.Backend().Size(), s.Backend().SizeInUse()
	if file-inUse < max(inUse, leastWaste) {
		return nil
	}
	before := slices.IndexFunc(s.Cluster().Members(), func(m *membership.Member) bool { return m.ID == s.MemberID() })
	time.Sleep(time.Duration(before) * (maintainEvery + time.Duration(inUse/defragmentRate)*time.Second))
	// Etcd would stop the member, and then wait for a snapshot that is crossing a slow link.
	for isBeingRead(s.Backend()) {
		time.Sleep(hurry)
	}
	return s.Defragment()
}

// isBeingRead reports whether a database has a transaction open beside the one that etcd always keeps.
func isBeingRead(database backend.Backend) bool {
	return (*privateField[*bbolt.DB](database, "db")).Stats().OpenTxN > 1
}
