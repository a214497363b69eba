package web_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/scenario"
)

func get(t *testing.T, p client.Profile, address, token string) (int, string) {
	t.Helper()
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM([]byte(p.Authority))
	// With a cache it asks for a session ticket, as browsers and curl do.
	config := &tls.Config{RootCAs: authority, ServerName: pki.ServerName, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	transport := &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
	if strings.HasPrefix(address, "/") {
		address = "https://" + p.Addresses[0] + address
	}
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func profile(c *labtest.Cluster) client.Profile {
	p, err := client.ReadProfile(c.Profile("a"))
	c.Must(err)
	return p
}

func TestEveryPageNeedsItsRole(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(1, 1))
	admin, tokens := profile(c), map[string]string{"nobody": "", "stranger": client.NewToken()}
	for _, role := range []string{"monitor", "read", "load", "administer"} {
		path := t.TempDir() + "/profile.yaml"
		c.Do("a", "user", "add", "may-"+role, "--roles", role, "--out", path)
		p, err := client.ReadProfile(path)
		c.Must(err)
		tokens[role] = p.Token
	}
	for _, path := range []string{"/", "/dashboard/", "/dashboard/main.js", "/dashboard/night.json", "/metrics", "/metrics/cluster", "/debug/pprof/heap", "/debug/pprof/profile?seconds=1"} {
		for who, token := range tokens {
			allowed := who == "administer" || (who == "read" || who == "monitor") && !strings.Contains(path, "pprof")
			if status, _ := get(t, admin, path, token); allowed != (status < 400) || !allowed && status != 401 && status != 403 {
				t.Errorf("%s gets %d for %s", who, status, path)
			}
		}
	}
	for _, path := range []string{"/dashboard/tables.json", "/dashboard/stale.json"} {
		for who, want := range map[string]int{"nobody": 401, "monitor": 403, "read": 200} {
			var status int
			labtest.Eventually(t, func() error { // the node is not patient with its own API, since the page asks again
				if status, _ = get(t, admin, path, tokens[who]); status == http.StatusServiceUnavailable {
					return fmt.Errorf("%s is unavailable", path)
				}
				return nil
			})
			if status != want {
				t.Errorf("%s gets %d for %s", who, status, path)
			}
		}
	}

	local, err := c.At("a").ShowDashboard(t.Context(), "127.0.0.1:0")
	c.Must(err)
	root := local[:strings.LastIndex(local[:len(local)-1], "/")]
	for address, want := range map[string]int{
		local + "night.json": 200, root + "/night.json": 404, root + "//night.json": 404, root + "/guess/night.json": 404,
		local + "../debug/pprof/heap": 404, local + "%2e%2e/debug/pprof/heap": 404,
	} {
		if status, _ := get(t, admin, address, ""); status != want {
			t.Errorf("%s gives %d, want %d", address, status, want)
		}
	}
}

// A darkNight has one job finished, and then another that waits for site c.
type darkNight struct {
	*labtest.Cluster
	finished *api.Job
	revive   func()
}

func (n darkNight) doctorSays(t *testing.T, patterns ...string) {
	t.Helper()
	labtest.Eventually(t, func() error {
		printed, err := n.Braid(n.Context(), "a", "doctor")
		if sick := regexp.MustCompile("WARNING|FAILURE").MatchString(printed); sick != (err != nil) {
			return fmt.Errorf("doctor ended with %v after:\n%s", err, printed)
		}
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(printed) {
				return fmt.Errorf("doctor does not say %q:\n%s", pattern, printed)
			}
		}
		return nil
	})
}

func TestADarkSiteShowsEverywhere(t *testing.T) {
	n := darkNight{Cluster: labtest.Start(t, labtest.Sites(3, 1))}
	for i, site := range []piece.Site{"a", "b", "c"} {
		n.Load(site, "t", fmt.Sprintf("SELECT 3 * range + %d AS k, hash(range, %[1]d) AS v FROM range(80000)", i))
	}
	n.finished = n.Submit("b", "SELECT k, max(v) FROM t GROUP BY k")
	n.Check(n.finished)
	n.doctorSays(t, "reach +ok +all up: 3 nodes at 3 sites", "quorum +ok +3 of 3", "copies +ok", "clocks +ok", "jobs +ok")

	n.revive = n.Fault("kill: c")
	waiting := n.Submit("b", "SELECT sum(k) FROM t")
	n.doctorSays(t, "reach +FAILURE +site c is dark", "quorum +WARNING +the ledger can lose 0", "copies +WARNING +1 output is short of copies: without c, .* at only one site", "jobs +WARNING .*site c has been dark")
	t.Run("metrics", n.checkMetrics)
	t.Run("browser", func(t *testing.T) {
		p := profile(n.Cluster)
		b := open(t, "https://:"+p.Token+"@"+p.Addresses[0])
		b.shows(".site.dark .name", "^c$")
		b.shows(".verdict", "^Site c has been dark for")
		b.photograph("dark-site")
		b.gives(fmt.Sprintf("location.hash = %q", n.finished.Id), ".")
		b.shows(".verdict", "240,000 rows")
		b.shows(".range", `^Keys (from|below) \d+ .* were reduced at [abc], since .* The second copy is at [abc]`)
	})

	n.Fault("wipe: c/0")()
	n.revive()
	n.doctorSays(t, "reach +ok", "copies +FAILURE +no live node has 1 split of table t at c")
	n.Do("a", "cancel", waiting.Id)
}

func (n darkNight) checkMetrics(t *testing.T) {
	p := profile(n.Cluster)
	var metrics string
	labtest.Eventually(t, func() error {
		_, metrics = get(t, p, "/metrics/cluster", p.Token)
		for _, want := range []string{`braid_site_up{site="c"} 0`, `braid_site_lost_splits{site="b"} 0`, "braid_ledger_voters_serving 2", "braid_job_held{", `braid_jobs{state="finished"} 1`, `braid_link_up{from="a",to="b"} 1`} {
			if !strings.Contains(metrics, want) {
				return fmt.Errorf("no %s in:\n%s", want, metrics)
			}
		}
		return nil
	})
	alerts, err := os.ReadFile("../../../deploy/alerts.yaml")
	n.Must(err)
	for _, name := range regexp.MustCompile(`braid_\w+`).FindAllString(string(alerts), -1) {
		// Only such jobs have these. TestNamesHaveSeriesThatOutlastTheirJobs covers the last two.
		rare := []string{"braid_job_late_seconds", "braid_job_stalled", "braid_job_last_run_failed", "braid_job_last_success_timestamp_seconds"}
		if !strings.Contains(metrics, "# TYPE "+name+" ") && !slices.Contains(rare, name) {
			t.Errorf("an alert uses %s, which is not served", name)
		}
	}
}

func TestALateJobIsToldOfWhileItRuns(t *testing.T) {
	sites := labtest.Sites(2, 1)
	c := labtest.StartWith(t, cluster.Config{Sites: sites, Links: scenario.FullMesh(sites, 1, 20), Env: []string{"BRAID_LOG=json"}})
	for _, site := range sites {
		c.Load(site.Name, "t", fmt.Sprintf("SELECT md5(range || '%s') AS k FROM range(400000)", site.Name))
	}
	c.Do("a", "submit", "--name", "slow", "--deadline", "12s", "SELECT k FROM t ORDER BY k")
	waiting := c.Command(c.Context(), "b", "wait", "slow")
	warnings, err := waiting.StderrPipe()
	c.Must(err)
	c.Must(c.Within("b", waiting.Start))
	if line, _ := bufio.NewReader(warnings).ReadString('\n'); !strings.Contains(line, "expected to miss its deadline by") {
		t.Errorf("wait says %q", line)
	}
	own := c.At("a")
	labtest.Eventually(t, func() error {
		status, err := own.Status(c.Context(), "slow")
		if err == nil && (status.Late == nil || !strings.Contains(status.Pace, "the link from")) {
			err = fmt.Errorf("its status is %v", status)
		}
		return err
	})
	labtest.Eventually(t, func() error {
		for line := range strings.Lines(c.Nodes("a/0")[0].LogTail(1000)) {
			var entry struct{ Msg, Name, Self string }
			if json.Unmarshal([]byte(line), &entry) == nil && entry.Msg == "job is expected to miss its deadline" && entry.Name == "slow" && entry.Self == "a/0" {
				return nil
			}
		}
		return fmt.Errorf("the log does not tell of it")
	})
	c.Do("a", "cancel", "slow")
	_ = waiting.Wait() // it fails, as the job did not finish
}

func TestTheExampleAlertsFire(t *testing.T) {
	labtest.Tool(t, "promtool")
	for _, args := range []string{"test rules ../../../deploy/alerts_test.yaml", "check config --syntax-only ../../../deploy/prometheus.yaml"} {
		if printed, err := exec.Command("promtool", strings.Fields(args)...).CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, printed)
		}
	}
}
