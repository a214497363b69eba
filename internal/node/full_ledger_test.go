package node_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/lab/labtest"
)

func TestAFullLedgerRefusesOnlyNewWorkAndRecovers(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "t", "SELECT range AS k FROM range(100)")
	c.Load("a", "old/day=1", "SELECT 1 AS k")
	c.Do("a", "declare", "late", "--sites", "a", "--seal-by", "day")
	c.Do("a", "policy", "--ledger-quota", "12MiB")
	says := func(pattern string, args ...string) func() error {
		return func() error {
			printed, err := c.Braid(c.Context(), "b", args...)
			if said := fmt.Sprint(printed, err); !regexp.MustCompile(pattern).MatchString(said) {
				return fmt.Errorf("braid %v did not say %q: %s", args, pattern, said)
			}
			return nil
		}
	}

	// Jobs that wait for a seal fill the ledger with their SQL, which is random so that it does not compress.
	client := c.At("b")
	var first *api.SubmitRequest
	var refusal error
	for i := 0; refusal == nil && i < 500; i++ {
		req := &api.SubmitRequest{RequestId: fmt.Sprint("filler-", i), Sql: "FROM late -- " + noise(250_000)}
		if _, refusal = client.Submit(c.Context(), req); i == 0 {
			first = req
		}
	}
	if refusal == nil || !strings.Contains(refusal.Error(), "the ledger is full") {
		t.Fatalf("the last submission gave %v", refusal)
	}
	c.Do("a", "policy", "--ledger-quota", "4MiB") // so that compacting the fillers' own rewrites cannot make room
	labtest.Eventually(t, says(`ledger +FAILURE +the ledger is full(.|\n)*exit status 1`, "doctor"))
	rows := filepath.Join(t.TempDir(), "rows.csv")
	c.Must(os.WriteFile(rows, []byte("k\n1\n"), 0o600))
	c.Must(says("the ledger is full", "load", "t", rows)())
	c.Must(says("the ledger is full", "load", "first", rows)())
	c.Must(says("table first: not found", "forgo", "first", "--profile", c.Profile("c"))()) // a new table takes no room in it

	// A repeated request is not new work, and nor is anything that makes room.
	_, err := client.Submit(c.Context(), first)
	c.Must(err)
	c.Do("b", "drop", "--table", "old", "--partition", "day=1")
	c.Do("b", "cancel", "--all")
	c.Do("b", "policy", "--history", "1s")

	labtest.Eventually(t, says(`ledger +ok`, "doctor"))
	c.Must(says("but one has failed", "forgo", "t", "day=1")()) // the refused load is owed
	c.Do("b", "forgo", "t")
	c.Must(says("but one has failed", "forgo", "first", "day=1")())
	labtest.Eventually(t, says("^jobs no longer wait", "forgo", "first", "--profile", c.Profile("c"))) // the ledger has heard of it by now
	c.Check(c.Submit("b", "SELECT sum(k) FROM t"))
	labtest.Eventually(t, func() error {
		for _, n := range c.Nodes("") {
			info, err := os.Stat(filepath.Join(n.Data, "ledger", "etcd", "member", "snap", "db"))
			if err != nil || info.Size() > 10<<20 {
				return fmt.Errorf("the database of %s has not shrunk: %v, %v", n.Name, info, err)
			}
		}
		return nil
	})
}

func noise(length int) string {
	var text strings.Builder
	for text.Len() < length {
		text.WriteString(rand.Text())
	}
	return text.String()
}
