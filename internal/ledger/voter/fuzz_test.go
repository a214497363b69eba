package voter

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/garble"
	"braid/internal/lab/tier"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// FuzzBackup restores damaged backups. One that is refused must change nothing.
func FuzzBackup(f *testing.F) {
	tier.Slow(f)
	check := func(err error) {
		if err != nil {
			f.Fatal(err)
		}
	}
	dir := f.TempDir()
	check(Found(dir, []piece.Node{"a/0"}))
	v, err := Start(meshtest.Start(f, "a/0").Mesh("a/0"), Config{Dir: dir})
	check(err)
	var backup bytes.Buffer
	err = v.Backup(f.Context(), &backup)
	v.Close()
	check(err)
	f.Add(backup.Bytes())
	f.Add([]byte(backupHeader))
	f.Fuzz(func(t *testing.T, damaged []byte) {
		dir := filepath.Join(t.TempDir(), "ledger")
		err := Restore(dir, "", "a/0", bytes.NewReader(damaged))
		seat, _, _ := readSeat(dir, "a/0")
		if left, _ := os.ReadDir(filepath.Dir(dir)); err == nil && seat == 0 || err != nil && len(left) > 0 {
			t.Errorf("after %v, the node has seat %v and the files %v", err, seat, left)
		}
	})
}

// FuzzRolls takes a member list from the seat file or from another node's answer.
func FuzzRolls(f *testing.F) {
	memberList, dir := foundingMemberList([]piece.Node{"a/0", "b/0", "c/0"}), f.TempDir()
	path := filepath.Join(dir, seatFile)
	_ = writeSeat(dir, memberList.Members[0].Seat, memberList)
	file, err := os.ReadFile(path)
	if err != nil {
		f.Fatal(err)
	}
	said, _ := mesh.Codec{}.Marshal(answer{Seat: 1, Phase: Serving, MemberList: &memberList})
	f.Add(file, said, uint64(0))
	f.Fuzz(func(t *testing.T, file, said []byte, draw uint64) {
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		seat, memberList, _ := readSeat(dir, "a/0")
		if seat != 0 && !memberList.has(seat) {
			t.Errorf("seat %v is not in %v", seat, memberList)
		}
		var a answer
		if (mesh.Codec{}).Unmarshal(said, &a) == nil && a.MemberList != nil {
			memberList = *a.MemberList
		}
		garble.Fields(&a.Phase, draw)
		garble.Fields(&memberList, draw)
		for _, m := range memberList.Members {
			_ = a.phaseOf(m.Seat).String()
			childOrders{Self: m, MemberList: memberList}.config()
		}
	})
}
