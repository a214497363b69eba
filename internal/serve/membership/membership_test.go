package membership_test

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/labtest"
	"braid/internal/mesh"
)

func TestThreeSitesAreSetUpFromOneJoinLine(t *testing.T) {
	o := newOperator(t, 3)
	join := o.init("a/1")
	// Both of b's nodes join before either has started.
	o.do("b", join+o.flags("b/1", false))
	o.do("b", join+o.flags("b/2", true))
	o.start("b/2")
	o.start("b/1")
	o.join(join, "a/2", true)
	o.join(join, "c/1", false)
	o.await("a", "nodes", `(?s)a/1 +up.*a/2 +up.*private.*b/1 +up[^\n]*voter.*b/2 +up.*c/1 +up[^\n]*voter`)
	for _, site := range []piece.Site{"b", "c"} {
		o.do("a", fmt.Sprintf("user add %s-loader --roles load,submit --site %[1]s --out %[1]s.yaml", site))
	}
	o.load("a", "x,1\ny,2\n")
	o.load("b", "x,10\n")
	o.checkSums("c", "x,11\ny,2\n")
	o.await("a", "nodes --json", `(?s)("release":.*){5}`)
	o.refused("b", "invite", "lacks the role")
}

func TestANodeListensOnOnePort(t *testing.T) {
	o := newOperator(t, 2)
	o.init("a/1")
	o.do("a", "sql", "SELECT 1")
	var open []string
	o.must(o.net.Within("a", func() error {
		// A socket with no remote address takes traffic from anyone.
		unconnected := regexp.MustCompile(`:([0-9A-F]{4}) 0+:0000 `)
		for _, table := range []string{"tcp", "tcp6", "udp", "udp6"} {
			text, _ := os.ReadFile("/proc/thread-self/net/" + table) // IPv6 may be off
			for _, match := range unconnected.FindAllStringSubmatch(string(text), -1) {
				open = append(open, table+" "+match[1])
			}
		}
		return nil
	}))
	if want := fmt.Sprintf("[tcp %04X]", 7401); fmt.Sprint(open) != want {
		t.Fatalf("the open ports are %v, want %s", open, want)
	}
}

func TestATokenAdmitsOnlyWhatItSays(t *testing.T) {
	o := newOperator(t, 2)
	join := o.init("a/1")
	forB := joinLine(o.do("a", "invite b"))
	o.refused("a", forB+o.flags("a/2", false), "is for site b")
	o.refused("a", strings.Replace(forB, ".b.", ".a.", 1)+o.flags("a/2", false), "not this cluster's")
	o.refused("b", joinLine(o.do("a", "invite --valid 1ns"))+o.flags("b/1", false), "expired")

	stranger, err := pki.NewAuthority()
	o.must(err)
	otherCluster := strings.Join(strings.Fields(join)[:3], " ") + " " + stranger.Invite("", time.Now().Add(time.Hour)).String()
	o.refused("b", otherCluster+o.flags("b/1", false), "the token was not sent")

	o.refused("a", join+o.flags("a/2", false)+" --address "+o.net.Addr("a").String()+":7401", "a/1 is running at")

	o.do("b", forB+o.flags("b/1", false))
	for _, taken := range []piece.Node{"a/1", "b/1"} {
		o.refused("b", join+o.flags(taken, false)+" --config thief/node.yaml --data thief/data", "another machine has joined as")
	}
	// A join whose answer was lost can be run again.
	o.must(os.Remove(filepath.Join(o.dir, "b/1/node.yaml")))
	o.do("b", forB+o.flags("b/1", false))
}

func TestACertificateRenewsItself(t *testing.T) {
	o := newOperator(t, 2)
	o.do("b", o.init("a/1")+o.flags("b/1", false))
	dir := filepath.Join(o.dir, "b/1")
	certificate := func() *x509.Certificate {
		identity, err := pki.LoadIdentity(dir)
		o.must(err)
		return identity.Certificate().Leaf
	}
	authority, err := pki.LoadAuthority(filepath.Join(o.dir, "a/1"))
	o.must(err)
	old, err := authority.Sign("b/1", certificate().PublicKey, time.Now().AddDate(0, -11, 0))
	o.must(err)
	o.must(os.WriteFile(filepath.Join(dir, "node.crt"), pki.PEM(old), 0o600))
	o.start("b/1")
	labtest.Eventually(t, func() error {
		if expires := certificate().NotAfter; expires.Before(time.Now().AddDate(0, 11, 0)) {
			return fmt.Errorf("it expires on %v", expires)
		}
		return nil
	})
}

// expire gives a stopped node a certificate that ended an hour ago.
func (o *operator) expire(node, signer piece.Node) {
	dir := filepath.Join(o.dir, string(node))
	read := func(dir, name string) []byte {
		text, err := os.ReadFile(filepath.Join(dir, name))
		o.must(err)
		block, _ := pem.Decode(text)
		return block.Bytes
	}
	authority, errAuthority := x509.ParseCertificate(read(dir, pki.AuthorityFile))
	cert, errCert := x509.ParseCertificate(read(dir, "node.crt"))
	key, errKey := x509.ParseECPrivateKey(read(filepath.Join(o.dir, string(signer)), pki.AuthorityKeyFile))
	o.must(errors.Join(errAuthority, errCert, errKey))
	cert.NotAfter = time.Now().Add(-time.Hour)
	der, err := x509.CreateCertificate(rand.Reader, cert, authority, cert.PublicKey, key)
	o.must(err)
	o.must(os.WriteFile(filepath.Join(dir, "node.crt"), pki.PEM(&x509.Certificate{Raw: der}), 0o600))
}

func TestAClusterStartsAgainAfterAllItsCertificatesHaveExpired(t *testing.T) {
	o := newOperator(t, 2)
	join := o.init("a/1")
	o.join(join, "b/1", false)
	o.await("a", "nodes", "b/1 +up")
	o.join(join, "b/2", true) // which cannot reach the signer
	o.do("a", join+o.flags("a/9", false))
	o.load("a", "x,1\n")
	o.await("a", "nodes", "b/2 +up")
	o.start("a/9")
	o.await("a", "nodes", "a/9 +up")
	o.stops["a/9"]()
	o.do("a", "remove a/9 --force")
	for _, node := range []piece.Node{"a/1", "b/1", "b/2", "a/9"} {
		o.stops[node]()
		o.expire(node, "a/1")
	}
	for _, node := range []piece.Node{"b/2", "b/1", "a/9", "a/1"} {
		o.start(node)
	}
	o.await("a", "nodes", "b/2 +up")
	o.checkSums("a", "x,1\n")
	labtest.Eventually(t, func() error {
		if log, _ := os.ReadFile(filepath.Join(o.dir, "logs/a/9.log")); !strings.Contains(string(log), mesh.ErrRemoved.Error()) {
			return fmt.Errorf("the removed node has not been refused:\n%s", log)
		}
		return nil
	})
}

func TestALoneNodeRenewsAnExpiredCertificateOnlyIfItsClockIsVouchedFor(t *testing.T) {
	o := newOperator(t, 2)
	o.init("a/1")
	o.stops["a/1"]()
	o.expire("a/1", "a/1")
	o.refused("a", "node --config a/1/node.yaml", "--trust-clock")
	o.start("a/1", "--trust-clock")
	o.await("a", "nodes", "a/1 +up")
}

func TestAJobThatWaitsForASecondSiteUsesOneThatJoins(t *testing.T) {
	o := newOperator(t, 3)
	join := o.init("a/1")
	o.join(join, "b/1", false)
	o.await("a", "nodes", "b/1 +up.*learner")
	o.load("a", "x,1\n")
	o.stops["b/1"]()
	o.must(os.WriteFile(filepath.Join(o.dir, "early.sql"), []byte("SELECT sum(v) AS s FROM t"), 0o600))
	o.refused("a", "submit early.sql --patience 1s", "recorded, but not confirmed")
	o.await("a", "status early", "no second site")
	o.join(join, "c/1", false)
	o.await("a", "get early -", "s\n1\n")
}

func TestANodeCanChangeItsAddress(t *testing.T) {
	o := newOperator(t, 2)
	o.join(o.init("a/1"), "b/1", false)
	o.await("a", "nodes", "b/1 +up")
	o.stops["b/1"]()
	path := filepath.Join(o.dir, "b/1/node.yaml")
	text, err := os.ReadFile(path)
	o.must(err)
	o.must(os.WriteFile(path, []byte(strings.Replace(string(text), ":7402", ":7500", 1)), 0o600))
	o.start("b/1")
	o.await("a", "nodes", `b/1 +up +\S+:7500`)
	o.do("a", "sql", "SELECT 1")
}

func TestEveryNodeThatHeldTheDataCanBeReplaced(t *testing.T) {
	o := newOperator(t, 2)
	join := o.init("a/1")
	o.load("a", "x,1\ny,2\n")
	o.do("a", "submit --name kept", "SELECT sum(v) AS s FROM t")
	o.do("a", "wait kept")
	o.refused("a", "drain a/1", "no other node")

	o.do("a", join+o.flags("a/2", false))
	key, err := os.ReadFile(filepath.Join(o.dir, "a/1", pki.AuthorityKeyFile))
	o.must(err)
	o.must(os.WriteFile(filepath.Join(o.dir, "a/2", pki.AuthorityKeyFile), key, 0o600))
	o.start("a/2")
	o.await("a", "nodes", "a/2 +up.*signer")
	o.do("a", "user add second --roles administer --site a --out next.yaml")
	o.must(os.Rename(filepath.Join(o.dir, "next.yaml"), filepath.Join(o.dir, "a.yaml")))

	o.refused("a", "remove a/1", "not drained")
	o.refused("a", "remove a/11 --force", "there is no node")
	o.do("a", "drain a/1")
	o.do("a", "remove a/1")
	o.awaitExit("a/1", 3)
	o.refused("a", "node --config a/1/node.yaml", "has been removed")
	o.checkSums("a", "x,1\ny,2\n")
	o.await("a", "get kept -", "s\n3\n")
	o.refused("a", joinLine(o.do("a", "invite"))+o.flags("a/1", false)+" --config again/node.yaml --data again/data", "is removed")
}

func TestTheDoctorFindsANodeThatShouldBePrivate(t *testing.T) {
	o := newOperator(t, 2)
	join := o.init("a/1")
	o.join(join, "b/1", false)
	o.join(join, "a/2", false)
	o.await("a", "doctor", "reach +ok +all up: 3 nodes")
	o.do("b", join+strings.Replace(o.flags("b/2", true), " --private", "", 1))
	o.start("b/2")
	labtest.Eventually(t, func() error {
		if said, _ := o.try("a", "doctor"); !strings.Contains(said, "b/2 is a gateway, but there is no connection between it and a/1, a/2") {
			return fmt.Errorf("the doctor says:\n%s", said)
		}
		return nil
	})
	o.refused("b", strings.Replace(join, ":7401", ":7", 1)+o.flags("b/3", false), "add --private")
}

func TestTheDoctorPassesAGrownClusterOnlyOnceItsOldOutputsAreAtTwoSites(t *testing.T) {
	o := newOperator(t, 2)
	join := o.init("a/1")
	o.load("a", "x,1\n")
	o.do("a", "sql", "CREATE TABLE made AS SELECT * FROM t")
	o.await("a", "doctor", "no split or part")
	o.join(join, "b/1", false)
	o.await("a", "nodes", "b/1 +up")
	o.await("a", "doctor", "no split or part")
	if copies, err := filepath.Glob(filepath.Join(o.dir, "b/1/data/store/kept/job-*/*")); len(copies) == 0 {
		t.Errorf("the doctor finds nothing, and b has no file of the table (%v)", err)
	}
}

func TestASiteWhoseNodesAreAllGoneTakesANewOneOnceTheyAreRemoved(t *testing.T) {
	o := newOperator(t, 4)
	join := o.init("a/1")
	o.join(join, "b/1", false)
	o.join(join, "c/1", false)
	o.await("a", "nodes", `(?s)b/1 +up[^\n]*voter.*c/1 +up[^\n]*voter`) // before a fourth site could be given one of the three votes
	o.join(join, "d/1", false)
	o.await("a", "nodes", `d/1 +up`)
	o.stops["d/1"]()
	o.refused("d", join+o.flags("d/3", false), "the new node's site")
	o.await("a", "remove d/1 --force", "")
	o.await("d", join+o.flags("d/2", false), "")
	o.start("d/2")
	o.await("a", "nodes", `d/2 +up`)
}
