package tabledb

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"

	"braid/internal/base/piece"
)

const (
	VersionPrefix     = "version/"
	endedPrefix       = "ended/"
	owedPrefix        = "owed/"
	rivalPrefix       = "rival/"
	TablePrefix       = "table/"
	RevisedPrefix     = "revised/"
	LoadPrefix        = "load/"
	SealPrefix        = "seal/"
	GonePrefix        = "gone/"
	ResidencyKey      = "residency"
	InterruptedPrefix = "interrupted/"
)

// TableID stands for a table in keys and in its loads' ids. DuckDB ignores case.
func TableID(name string) string {
	id := piece.Name(strings.ToLower(name))
	return hex.EncodeToString(id[:8])
}

func loadKey(table string, load piece.Owner) string { return LoadPrefix + table + "/" + string(load) }

// Nonce keeps owners' ids apart even in a ledger restored from a backup.
func Nonce() string { return strings.ToLower(rand.Text()[:nonceLength]) }

const nonceLength = 10

// ParseAttempt reads an attempt's id. Tries count from 1.
func ParseAttempt(owner piece.Owner) (job JobID, try int, ok bool) {
	words := strings.Split(string(owner), "-")
	if len(words) != 4 || words[0] != "job" {
		return "", 0, false
	}
	try, err := strconv.Atoi(words[2])
	return JobID(words[1]), try, err == nil
}

// JobOf returns the job that an attempt belongs to, and false for a load.
func JobOf(attempt piece.Owner) (JobID, bool) {
	job, _, ok := ParseAttempt(attempt)
	return job, ok
}

// A load's id has the version of the table at which it was begun, in so many digits of base 36, so that ids sort by age.
const VersionDigits = 8

func LoadID(table string, version int64) piece.Owner {
	return piece.Owner(loadIDsFrom(table, version) + Nonce())
}

// loadIDsFrom sorts after the ids of the loads that were begun before a version, and before all others.
func loadIDsFrom(table string, version int64) string {
	return fmt.Sprintf("load-%s-%0*s", table, VersionDigits, strconv.FormatInt(version, 36))
}

// versionIn reads a load's id. What is malformed is taken to be newer than any version, and so is never taken for dead.
func versionIn(load piece.Owner) int64 {
	last := load[strings.LastIndex(string(load), "-")+1:]
	version, err := strconv.ParseInt(string(last[:max(0, len(last)-nonceLength)]), 36, 64)
	if err != nil {
		return math.MaxInt64
	}
	return version
}

func ParseLoad(owner piece.Owner) (table string, ok bool) {
	words := strings.Split(string(owner), "-")
	if len(words) != 3 || words[0] != "load" {
		return "", false
	}
	return words[1], true
}
