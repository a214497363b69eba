package origin

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
)

// An identityWorld is one server on loopback that stands for every store, STS, token service and metadata service.
type identityWorld struct {
	*httptest.Server
	mu     sync.Mutex
	asked  []string // the requests for credentials
	signed []string // the credentials of the requests for objects
	denies bool
}

func startIdentities(t *testing.T) *identityWorld {
	w := new(identityWorld)
	w.Server = httptest.NewServer(w)
	t.Cleanup(w.Close)
	for _, pair := range os.Environ() {
		if name, _, _ := strings.Cut(pair, "="); regexp.MustCompile(`^(AWS|AZURE|GOOGLE|CLOUDSDK|IDENTITY|MSI|IMDS|BRAID_AMBIENT)_`).MatchString(name) {
			t.Setenv(name, "")
			os.Unsetenv(name)
		}
	}
	for name, value := range map[string]string{
		"HOME": t.TempDir(), "AWS_ENDPOINT_URL": w.URL, "STORAGE_EMULATOR_HOST": w.URL, "AZURE_STORAGE_SERVICE_ENDPOINT": w.URL, "AWS_REGION": "here",
		"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy",
		"AWS_CONTAINER_CREDENTIALS_FULL_URI": w.URL + "/identity/container", "GCE_METADATA_HOST": w.Listener.Addr().String(),
		"AZURE_TOKEN_CREDENTIALS": "ManagedIdentityCredential", "IDENTITY_ENDPOINT": w.URL + "/identity/azure", "IDENTITY_HEADER": "dummy",
	} {
		t.Setenv(name, value)
	}
	return w
}

func (w *identityWorld) ServeHTTP(to http.ResponseWriter, r *http.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if strings.Contains(r.URL.Path, "/logs/") {
		w.signed = append(w.signed, r.Header.Get("Authorization")+r.Header.Get("X-Amz-Security-Token"))
		to.WriteHeader(http.StatusNotFound)
		return
	}
	_ = r.ParseForm()
	w.asked = append(w.asked, r.URL.Path+" "+r.Form.Encode())
	const expired = "2000-01-01T00:00:00Z" // so that each request needs new keys
	switch action, token := r.Form.Get("Action"), fmt.Sprint("token", len(w.asked)); {
	case w.denies:
		to.WriteHeader(http.StatusForbidden)
	case action != "":
		fmt.Fprintf(to, `<%sResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><%[1]sResult><Credentials><AccessKeyId>a</AccessKeyId>`+
			`<SecretAccessKey>s</SecretAccessKey><SessionToken>%s</SessionToken><Expiration>%s</Expiration></Credentials></%[1]sResult></%[1]sResponse>`, action, token, expired)
	default:
		to.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(to).Encode(map[string]any{
			"AccessKeyId": "a", "SecretAccessKey": "s", "Token": token, "Expiration": expired, "access_token": token, "token_type": "Bearer", "expires_in": 3600,
		})
	}
}

// check looks at an object twice, and matches what the server has seen.
func (w *identityWorld) check(t *testing.T, bucket *Bucket, asked, signed string) {
	t.Helper()
	for range 2 {
		if _, err := bucket.stat(t.Context(), bucket.top+"/a"); !errors.Is(err, ErrChanged) {
			t.Fatal(err)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !regexp.MustCompile(asked).MatchString(strings.Join(w.asked, "|")) || !regexp.MustCompile(signed).MatchString(strings.Join(w.signed, "|")) {
		t.Errorf("it asked %q and sent %q, want them like %s and %s", w.asked, w.signed, asked, signed)
	}
}

func TestAStoreUsesOnlyTheCredentialsThatItNames(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 1024)
	must(t, err)
	for name, c := range map[string]struct {
		store         Store
		asked, signed string
	}{
		"S3 by default":    {Store{Prefix: "s3://logs"}, "^$", `^\|$`},
		"GCS by default":   {Store{Prefix: "gs://logs"}, "^$", `^\|$`},
		"Azure by default": {Store{Prefix: azureLogs}, "^$", `^\|$`},
		"a role":           {Store{Prefix: "s3://logs", RoleARN: "reader", ExternalID: "e", AccessKey: "a", SecretKey: "s"}, "Action=AssumeRole&.*ExternalId=e&RoleArn=reader", `token1\|.*token2$`},
		"a web identity":   {Store{Prefix: "s3://logs", RoleARN: "reader", TokenFile: localFiles(t, "jwt\n")[0]}, "RoleArn=reader.*WebIdentityToken=jwt$", `token1\|.*token2$`},
		"a pod's role":     {Store{Prefix: "s3://logs", Ambient: true}, "^/identity/container", `token1\|.*token2$`},
		"a Google machine": {Store{Prefix: "gs://logs", Ambient: true}, "service-accounts/default/token", `^Bearer token\d\|Bearer token\d$`},
		"a Google key":     {Store{Prefix: "gs://logs", KeyFile: localFiles(t, "")[0]}, `^/identity/google assertion=[^|]*$`, `^Bearer token1\|Bearer token1$`},
		"an Azure key":     {Store{Prefix: azureLogs, SecretKey: "ZHVtbXk="}, "^$", "^SharedKey freight:"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startIdentities(t)
			if c.store.Endpoint, c.store.Region = w.URL, "here"; c.store.RoleARN != "" {
				c.store.IdentityEndpoint = w.URL
			}
			if c.store.KeyFile != "" {
				account, _ := json.Marshal(map[string]string{"type": "service_account", "token_uri": w.URL + "/identity/google",
					"private_key": string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))})
				must(t, os.WriteFile(c.store.KeyFile, account, 0o600))
			}
			bucket, err := c.store.Open()
			must(t, err)
			w.check(t, bucket, c.asked, c.signed)
		})
	}
}

func TestAnAzureMachinesTokenGoesToItsStore(t *testing.T) {
	w := startIdentities(t)
	secure := httptest.NewTLSServer(w) // the library sends a token no other way
	defer secure.Close()
	client, err := Store{Endpoint: secure.URL, Ambient: true}.openAzure(azureLogs, secure.Client().Transport)
	must(t, err)
	w.check(t, &Bucket{client, azureLogs}, "^(/identity/azure [^|]*)?$", `^Bearer token1\|Bearer token1$`) // the process keeps the token, also under -count
}

func TestARoleThatIsDeniedSendsNoUnsignedRequest(t *testing.T) {
	w := startIdentities(t)
	w.denies = true
	store := Store{Prefix: "s3://logs", Endpoint: w.URL, Region: "here", IdentityEndpoint: w.URL, RoleARN: "reader", TokenFile: localFiles(t, "secret")[0]}
	_, err := placesOf(t, store).Stat(t.Context(), "s3://logs/a")
	if w.Close(); err == nil || strings.Contains(err.Error(), "secret") || len(w.asked) == 0 || len(w.signed) > 0 {
		t.Errorf("it gives %v, having asked %q and sent %q", err, w.asked, w.signed)
	}
}

func TestAUserAsksForTheMachinesIdentityOnlyOnRequest(t *testing.T) {
	for ambient, want := range map[string][2]string{"": {"^$", "Credential=dummy/"}, "true": {"^/identity/container", "token2$"}} {
		w := startIdentities(t)
		t.Setenv("BRAID_AMBIENT_CREDENTIALS", ambient)
		bucket, err := OpenAsUser("s3://logs")
		must(t, err)
		w.check(t, bucket, want[0], want[1])
	}
}

func TestAUsersEndpointMayBeInAWSsConfiguration(t *testing.T) {
	startIdentities(t)
	t.Setenv("AWS_ENDPOINT_URL", "")
	t.Setenv("AWS_CONFIG_FILE", localFiles(t, "[default]\nendpoint_url = http://127.0.0.1:1\n[profile depot]\nservices = own\nendpoint_url = http://127.0.0.1:3\n"+
		"[services own]\ns3 =\n  endpoint_url = http://127.0.0.1:2\n")[0])
	for profile, want := range map[string]string{"": "http://127.0.0.1:1", "depot": "http://127.0.0.1:2"} {
		t.Setenv("AWS_PROFILE", profile)
		if got, err := userS3Endpoint(); got != want {
			t.Errorf("the profile %q gives %q and %v, want %s", profile, got, err, want)
		}
	}
}

func TestCredentialsThatWouldBeIgnoredAreRefused(t *testing.T) {
	const nowhere = "http://127.0.0.1:9"
	for want, store := range map[string]Store{
		"ambient_credentials: leave out": {Prefix: "s3://logs", Endpoint: nowhere, Ambient: true, AccessKey: "a"},
		"give a role_arn too":            {Prefix: "s3://logs", Endpoint: nowhere, TokenFile: "/token"},
		"give an identity_endpoint":      {Prefix: "s3://logs", Endpoint: nowhere, TokenFile: "/token", RoleARN: "reader"},
		"takes only a key_file":          {Prefix: "gs://logs", Endpoint: nowhere, AccessKey: "a"},
		"takes only a secret_key":        {Prefix: azureLogs, Endpoint: nowhere, RoleARN: "reader"},
		"names no account":               {Prefix: "abfss://logs", Endpoint: nowhere},
		"not in Azure's public cloud":    {Prefix: "abfss://logs@freight.dfs.localhost"},
	} {
		if _, err := store.Open(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gives %v, want %q", store, err, want)
		}
	}
}
