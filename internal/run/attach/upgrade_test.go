package attach

import (
	"math"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/intact"
	"braid/internal/ledger/tabledb"
	"braid/internal/source/origin"
)

func TestFilesThatWereListedWithoutAPlaceGetOneFromTheirSplits(t *testing.T) {
	var splits []piece.Split
	var sources []tabledb.Source
	for _, from := range []piece.Origin{{Name: "/t/a.csv", Version: "10@5#77"}, {Name: "/t/_a=1.csv", Version: "10@5#78"}, {Name: "s3://t/b.csv", Version: "10"}} {
		splits, sources = append(splits, piece.Split{Origin: &from}), append(sources, tabledb.Source{ID: sourceID(from.Name, from.Version)})
	}
	placed := placedBy(splits, append(sources, tabledb.Source{ID: sourceID("/t/nothing.csv", "0@5#79")}))
	if len(placed) != 3 {
		t.Fatalf("jobs would wait for a hidden file, which no listing can show: %+v", placed)
	}
	if f := placed[0].Fingerprint; f.Place != intact.Key("/t/a.csv") || f.Size != 10 {
		t.Errorf("a folder's file has %+v", f)
	}
	if f := placed[1].Fingerprint; f.Place != intact.Key("s3://t/b.csv") || f.Size != math.MaxInt64 {
		t.Errorf("an object has %+v", f)
	}
	if !placed[2].Fingerprint.Empty {
		t.Error("a file without splits is taken to have rows")
	}
}

func TestAMountWithoutInodesIsListedOnlyIfItsTimesAreTrusted(t *testing.T) {
	listed := []file{{File: origin.File{Name: "/t/a.csv", Inode: 7}}, {File: origin.File{Name: "/t/mounted/b.csv"}}}
	if err := checkTrust(tabledb.Attachment{}, listed); err == nil || !strings.Contains(err.Error(), "/t/mounted/b.csv is on a FUSE") {
		t.Errorf("got %v, want a refusal", err)
	}
	if checkTrust(tabledb.Attachment{}, listed[:1]) != nil || checkTrust(tabledb.Attachment{TrustTimes: true}, listed) != nil {
		t.Error("a listing with inodes, or with the flag, is refused")
	}
}
